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
	gone                // it has surely lost its seat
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

func (m *member) seatFate(ctx context.Context, epoch uint64, address string) fate {
	down := &pb.Down{}
	link, err := rpc.Open(ctx, address, m.TLS, rpc.Session)
	if err == nil {
		defer link.CloseWith(ctx)()
		err = cmp.Or(link.Send(&pb.Up{Epoch: epoch}), link.Receive(down))
	}
	var dial *net.OpError
	switch {
	case down.Seatless, errors.Is(err, syscall.ECONNREFUSED), errors.Is(err, mtls.ErrStranger):
		return gone
	// A voter that has shaken hands may only be waiting for an election's result.
	case link == nil && ctx.Err() != nil && (!errors.As(err, &dial) || dial.Op != "dial"):
		return mute
	}
	return unknown
}
