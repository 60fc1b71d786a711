package cluster

import (
	"time"

	"halyard.example/kedge/internal/control/rpc"
	"halyard.example/kedge/internal/control/timing"
	"halyard.example/kedge/internal/control/usher"
	"halyard.example/kedge/internal/format/pb"
)

// service answers on the control port.
type service struct {
	member *member
	desk   *usher.Desk
	stop   func(error) // ends the member
}

// serve answers a link. Only a leader takes commands and watchers.
func (s *service) serve(kind rpc.Kind, link *rpc.Link) {
	switch kind {
	case rpc.Session:
		s.session(link)
	case rpc.Raft:
		s.raft(link)
	case rpc.Renewal:
		s.renew(link)
	case rpc.Usher:
		s.desk.Serve(link)
	case rpc.Replaced:
		s.replaced(link)
	case rpc.OldSession:
		s.refuseAgent(link)
	case rpc.OldCommands:
		refuseCommands(link)
	case rpc.News:
		if l := s.leader(); l != nil {
			l.inform(link)
		}
	case rpc.Commands:
		if l := s.leader(); l != nil {
			l.takeCommands(link)
		}
	}
}

func (s *service) raft(link *rpc.Link) {
	for packet := new(pb.RaftPacket); link.Receive(packet) == nil; packet = new(pb.RaftPacket) {
		if e, _ := s.member.state(); e != nil && e.number == packet.Epoch {
			e.clock.hear(packet.UnixMs, time.Now())
			if group := e.seatFor(packet.To); group != nil {
				for _, message := range packet.Messages {
					group.Receive(packet.From, message)
				}
			}
		}
	}
}

// leader returns this member's leadership, or nil.
func (s *service) leader() (l *leader) {
	if e, _ := s.member.state(); e != nil {
		_, l = e.roles()
	}
	return l
}

// session says where the leader is, as often as it is asked, and serves the node if it is here.
func (s *service) session(link *rpc.Link) {
	for up := new(pb.Up); link.Receive(up) == nil; up = new(pb.Up) {
		received := time.Now() // the ages in its report are as of now
		if up.Hello != nil && (up.Hello.Name == "" || up.Hello.Domain == "") {
			return
		} else if up.Standby {
			link.Doze()
			link.Then(func() { s.session(link) })
			return
		} else if up.Hello == nil && len(up.Inherited) > 0 {
			continue // the rest of a greeting that has had its answer
		}
		down := &pb.Down{}
		claiming := s.member.claimant.Load() // read first, as it is cleared only once the era is there
		if e, _ := s.member.state(); claiming && (e == nil || e.number < up.Epoch) {
			down.Claiming = true
		} else if l, address, seated := s.awaitLeader(up); l != nil && up.Hello != nil {
			l.attend(link, up, received)
			return
		} else {
			down.Redirect, down.Seatless = address, !seated
		}
		if link.Send(down) != nil {
			return
		}
	}
}

// awaitLeader returns the leader's address, and the leader itself if it is here. Waiting
// out an election here saves thousands of nodes a handshake for each try.
func (s *service) awaitLeader(up *pb.Up) (l *leader, address string, seated bool) {
	e, _ := s.member.state()
	if e == nil || e.number != up.Epoch {
		return nil, "", false
	}
	for deadline := time.Now().Add(timing.Hold); ; {
		group, l := e.roles()
		if l != nil {
			return l, s.member.Hello.ControlAddress, true
		} else if group == nil {
			return nil, "", false
		}
		address, changed := group.Leader()
		wait := time.Until(deadline)
		if address == s.member.Hello.ControlAddress {
			address, wait = "", min(wait, timing.Soon) // elected, and about to lead
		}
		if address != "" && address != up.Failed || wait <= 0 {
			return nil, address, true
		}
		select {
		case <-changed:
		case <-time.After(wait):
		}
	}
}
