package cluster

import (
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

// quorumGone reports whether so many of an epoch's voters have surely lost their seats that it can have
// no leader again. The lease then need not be waited out. A voter that is silent may yet be there.
func (m *member) quorumGone(ctx context.Context, epoch uint64, voters []string) bool {
	ctx, cancel := context.WithTimeout(ctx, timing.Glance)
	defer cancel()
	answers := make(chan bool, len(voters))
	for _, address := range voters {
		go func() { answers <- m.seatGone(ctx, epoch, address) }()
	}
	gone := 0
	for i := 0; i < len(voters) && 2*gone < len(voters); i++ {
		if <-answers {
			gone++
		}
	}
	return 2*gone >= len(voters)
}

func (m *member) seatGone(ctx context.Context, epoch uint64, address string) bool {
	link, err := rpc.Open(ctx, address, m.TLS, rpc.Session)
	if err != nil {
		return errors.Is(err, syscall.ECONNREFUSED) || errors.Is(err, mtls.ErrStranger)
	}
	defer link.CloseWith(ctx)()
	down := &pb.Down{}
	return link.Send(&pb.Up{Epoch: epoch}) == nil && link.Receive(down) == nil && down.Seatless
}
