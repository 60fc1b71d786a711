package cluster

import (
	"context"
	"fmt"
	"sync/atomic"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"halyard.example/kedge/internal/control/rpc"
	"halyard.example/kedge/internal/format/pb"
)

// electionWait is how long a voter holds a caller while it knows no better leader.
const electionWait = time.Second

var errNotLeader = status.Error(codes.Unavailable, "this agent is not the leader")

// service answers on the control port.
type service struct {
	rpc.UnimplementedClusterServer
	rpc.UnimplementedOperatorServer
	member *member
}

func (s *service) Raft(_ context.Context, packet *pb.RaftPacket) (*pb.RaftReply, error) {
	if e, _, _ := s.member.state(); e != nil && e.number == packet.Epoch {
		if group := e.seatFor(packet.To); group != nil {
			for _, message := range packet.Messages {
				group.Receive(packet.From, message)
			}
		}
	}
	return &pb.RaftReply{}, nil
}

// Do answers an empty command at once: clients find and watch the leader with it.
func (s *service) Do(ctx context.Context, command *pb.Command) (*pb.Answer, error) {
	e, _, _ := s.member.state()
	if e == nil {
		return nil, errNotLeader
	}
	if _, l := e.roles(); l != nil && command.Verb == pb.Command_VERB_UNSPECIFIED {
		return &pb.Answer{}, nil
	} else if l != nil {
		if answer := l.do(ctx, command); answer != nil {
			return answer, nil
		}
	}
	return nil, errNotLeader
}

func (s *service) Session(stream rpc.Cluster_SessionServer) error {
	first, err := stream.Recv()
	if err != nil {
		return err
	}
	received := time.Now() // the ages in its report are as of now
	if first.Hello.GetName() == "" || first.Hello.Domain == "" {
		return status.Error(codes.InvalidArgument, "a session starts with the node's name and domain")
	}
	if e, _, _ := s.member.state(); (e == nil || e.number < first.Epoch) && s.member.claiming() {
		return stream.Send(&pb.Down{Claiming: true})
	}
	l, address, err := s.awaitLeader(first)
	if l != nil {
		return l.serve(stream, first, received)
	} else if err != nil {
		return err
	}
	return stream.Send(&pb.Down{Redirect: address})
}

func (s *service) Leader(_ context.Context, up *pb.Up) (*pb.Down, error) {
	_, address, err := s.awaitLeader(up)
	return &pb.Down{Redirect: address}, err
}

// awaitLeader returns the leader's address, and the leader itself if it is here. Waiting
// out an election here spares thousands of nodes a handshake for each try.
func (s *service) awaitLeader(up *pb.Up) (*leader, string, error) {
	e, _, _ := s.member.state()
	if e == nil || e.number != up.Epoch {
		return nil, "", errNotLeader
	}
	for deadline := time.Now().Add(electionWait); ; {
		group, l := e.roles()
		if l != nil {
			return l, s.member.Hello.ControlAddress, nil
		} else if group == nil {
			return nil, "", errNotLeader
		}
		address, changed := group.Leader()
		if address == s.member.Hello.ControlAddress {
			address = "" // elected, and about to lead
		}
		wait := time.Until(deadline)
		if address != "" && address != up.Failed || wait <= 0 {
			return nil, address, nil
		}
		select {
		case <-changed:
		case <-time.After(min(wait, electionWait/10)):
		}
	}
}

// mailbox holds the latest orders for one session.
type mailbox struct {
	incarnation uint64
	stop        context.CancelCauseFunc
	down        atomic.Pointer[pb.Down]
	full        chan struct{}
	hungUp      atomic.Bool
}

// serve is the leader's end of a session.
func (l *leader) serve(stream rpc.Cluster_SessionServer, first *pb.Up, received time.Time) error {
	ctx, stop := context.WithCancelCause(l.ctx)
	defer stop(nil)
	id, box := l.serial.Add(1), &mailbox{incarnation: first.Hello.Incarnation, stop: stop, full: make(chan struct{}, 1)}
	if !l.admit(id, box, first, received) {
		return stream.Send(&pb.Down{Refused: fmt.Sprintf("another running agent is called %q; give each its own --name", first.Hello.Name)})
	}
	defer l.dismiss(id, box, first.Hello.Name)

	// Returning ends the stream, which frees both of these even if the node is frozen.
	pulse := startPulse(ctx, stop, l.timing)
	go func() {
		for {
			up, err := stream.Recv()
			if err != nil {
				// A node that lives has only lost patience. It has until the pulse stops to connect again.
				if box.hungUp.Store(true); died(ctx, first.Hello.ControlAddress) {
					stop(err)
				}
				return
			}
			if late := pulse.heard(); late > 0 {
				l.era.member.leeway.raise(leewayFactor * l.congestion.note(first.Hello.Domain, late))
			}
			if up.Report != nil {
				l.post(func(now time.Time) { l.coordinator.Report(id, up, now) })
			}
		}
	}()
	go func() {
		for told := time.Duration(0); ; {
			var down *pb.Down
			// Orders stand in for heartbeats, but must not keep a new leeway from the node.
			if pace, leeway := l.timing(); leeway > told+pace || box.down.Load() == nil {
				down, told = &pb.Down{Term: l.term.Number, HeartbeatMs: pace.Milliseconds(), LeewayMs: leeway.Milliseconds()}, leeway
			} else {
				down = box.down.Swap(nil)
			}
			if stream.Send(down) != nil {
				return // Recv fails too
			} else if box.down.Load() != nil {
				continue
			}
			select {
			case <-ctx.Done():
				return
			case <-box.full:
			case <-pulse.beats:
			}
		}
	}()
	<-ctx.Done()
	return status.Error(codes.Unavailable, context.Cause(ctx).Error())
}

// admit refuses a name while another process that has it is still heard from.
func (l *leader) admit(id uint64, box *mailbox, first *pb.Up, received time.Time) bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	if old := l.names[first.Hello.Name]; old != nil && old.incarnation != box.incarnation && !old.hungUp.Load() {
		return false
	} else if old != nil {
		old.stop(nil)
	}
	l.sessions[id], l.names[first.Hello.Name] = box, box
	l.postLocked(func(time.Time) { l.coordinator.Connect(id, first, received) })
	return true
}

func (l *leader) dismiss(id uint64, box *mailbox, name string) {
	l.mu.Lock()
	defer l.mu.Unlock()
	delete(l.sessions, id)
	if l.names[name] == box {
		delete(l.names, name)
	}
	l.postLocked(func(now time.Time) { l.coordinator.Disconnect(id, now) })
}
