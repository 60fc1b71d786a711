package cluster

import (
	"cmp"
	"context"
	"errors"
	"net"
	"syscall"
	"time"

	"halyard.example/kedge/internal/base/mtls"
	"halyard.example/kedge/internal/control/rpc"
	"halyard.example/kedge/internal/control/timing"
	"halyard.example/kedge/internal/format/pb"
)

// died reports whether the process at address, whose connection has just ended, is dead. A
// dying process closes its sockets one by one, so its port gets a moment to follow.
func died(ctx context.Context, address string) bool {
	dialer := net.Dialer{Timeout: timing.Glance}
	for wait := time.Millisecond; wait < time.Second && rpc.Sleep(ctx, wait); wait *= 3 {
		conn, err := dialer.DialContext(ctx, "tcp", address)
		if err == nil {
			conn.Close()
		} else if errors.Is(err, syscall.ECONNREFUSED) {
			return true
		}
	}
	return false
}

// fate is what can be told of a voter from outside.
type fate int

const (
	unknown fate = iota // it has its seat, or the network does not lead to it
	mute                // its host answers and it does not
	gone                // it has lost its seat, unless a firewall answers for it
)

// quorumFate returns the worst that is true of half an epoch's voters. If they are gone,
// it can have no leader again. If they are mute, it is at least not this node that is cut off.
func (m *member) quorumFate(ctx context.Context, epoch uint64, voters []string) fate {
	ctx, cancel := context.WithTimeout(ctx, timing.Glance)
	defer cancel()
	answers := make(chan fate, len(voters))
	for _, address := range voters {
		go func() { answers <- m.seatFate(ctx, epoch, address) }()
	}
	var count [gone + 1]int
	for i := 0; i < len(voters) && 2*count[gone] < len(voters); i++ {
		count[<-answers]++
	}
	switch {
	case 2*count[gone] >= len(voters):
		return gone
	case 2*(count[gone]+count[mute]) >= len(voters):
		return mute
	}
	return unknown
}

// leaderAnswers reports whether one of the voters says that it leads the epoch. One of another release cannot be asked, so it counts while it lives.
func (m *member) leaderAnswers(ctx context.Context, epoch uint64, voters []string) bool {
	ctx, cancel := context.WithTimeout(ctx, timing.Hold+m.pace().Patience())
	defer cancel()
	answers := make(chan bool, len(voters))
	for _, address := range voters {
		go func() {
			down, _, err := m.probe(ctx, epoch, address)
			answers <- down.Redirect == address || errors.Is(err, rpc.ErrOtherRelease)
		}()
	}
	for range voters {
		if <-answers {
			return true
		}
	}
	return false
}

// probe asks an agent where the epoch's leader is.
func (m *member) probe(ctx context.Context, epoch uint64, address string) (down *pb.Down, greeted bool, err error) {
	down = &pb.Down{}
	link, err := rpc.Open(ctx, address, m.TLS, rpc.Session)
	if err != nil {
		return down, false, err
	}
	defer link.CloseWith(ctx)()
	return down, true, cmp.Or(link.Send(&pb.Up{Epoch: epoch}), link.Receive(down))
}

func (m *member) seatFate(ctx context.Context, epoch uint64, address string) fate {
	down, greeted, err := m.probe(ctx, epoch, address)
	var dial *net.OpError
	switch {
	case down.Seatless, errors.Is(err, syscall.ECONNREFUSED), errors.Is(err, mtls.ErrStranger):
		return gone
	// A voter that has shaken hands may only be waiting for an election's result.
	case !greeted && ctx.Err() != nil && (!errors.As(err, &dial) || dial.Op != "dial"):
		return mute
	}
	return unknown
}
