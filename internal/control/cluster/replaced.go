package cluster

import (
	"context"
	"errors"
	"net"
	"slices"
	"syscall"

	"halyard.example/kedge/internal/base/errcode"
	"halyard.example/kedge/internal/control/epoch"
	"halyard.example/kedge/internal/control/rpc"
	"halyard.example/kedge/internal/control/timing"
	"halyard.example/kedge/internal/format/ledger"
	"halyard.example/kedge/internal/format/pb"
)

// An allocation that has lost the store cannot tell an outage from being replaced, and saves on. So each leader tells the
// voters of the last few epochs, until they answer or are gone. Claims that came to nothing may lie between, hence more than one.
const toldEpochs = 8

// tellReplaced does that for the epochs before entry's, until ctx ends.
func (m *member) tellReplaced(ctx context.Context, entry *pb.Ledger) {
	for _, e := range entry.Epochs[max(0, len(entry.Epochs)-1-toldEpochs):] {
		if e.Nonce == 0 || e.Number >= entry.Epoch {
			continue
		}
		word := &pb.Replaced{Epoch: e, Allocation: entry.Allocation, Donors: slices.Concat(entry.Handover.GetDonors(), entry.MissedDonors)}
		go m.insist(ctx, func(try context.Context) bool {
			lease, err := ledger.ReadLease(try, m.Store, &pb.Ledger{Epoch: e.Number})
			for _, address := range slices.DeleteFunc(lease.GetAddresses(), func(a string) bool { return a == "" }) {
				go m.tellVoter(ctx, address, word, lease.Allocation != "" && lease.Allocation != entry.Allocation)
			}
			return err == nil
		})
	}
}

// insist calls try until it is done. The rests end on the beat, since a host that is down stays so for the whole job.
func (m *member) insist(ctx context.Context, try func(context.Context) (done bool)) {
	for done := false; !done; {
		select {
		case <-ctx.Done():
			return
		case <-m.Clock.After(m.pace().Heartbeat):
		}
		limited, cancel := context.WithTimeout(ctx, timing.StoreRead)
		done = try(limited)
		cancel()
	}
}

// tellVoter tries until the voter has heard, or its port refuses. One of another allocation then gets datagrams for as long as ctx lasts.
func (m *member) tellVoter(ctx context.Context, address string, word *pb.Replaced, rival bool) {
	var refused bool
	m.insist(ctx, func(try context.Context) (over bool) {
		over, refused = m.tell(try, address, word)
		return over
	})
	if refused && rival {
		m.insist(ctx, func(try context.Context) bool {
			_ = knock(try, m.TLS, address, word) // the next may get through
			return false
		})
	}
}

// tell reports whether there is no use in connecting to address again, and whether that is because it refuses.
func (m *member) tell(ctx context.Context, address string, word *pb.Replaced) (over, refused bool) {
	link, err := rpc.Open(ctx, address, m.TLS, rpc.Replaced)
	if err == nil {
		defer link.CloseWith(ctx)()
		if link.Send(word) == nil {
			_ = link.Receive(&pb.Replaced{}) // it hangs up once it has heard
		}
	} else if dial, ok := errors.AsType[*net.OpError](err); ok && dial.Op == "dial" {
		refused = errors.Is(err, syscall.ECONNREFUSED)
		return refused, refused
	}
	return ctx.Err() == nil, false
}

// awaitKnocks takes datagrams on the control port's number, until ctx ends.
func (s *service) awaitKnocks(ctx context.Context) {
	m := s.member
	conn, err := new(net.ListenConfig).ListenPacket(ctx, "udp", m.Listener.Addr().String())
	if err != nil {
		m.Log.Info("only a connection or the store can tell this agent that its allocation is replaced", "error", err)
		return
	}
	hearKnocks(ctx, m.TLS, conn, s.hearReplaced)
}

func (s *service) replaced(link *rpc.Link) {
	if word := new(pb.Replaced); link.Receive(word) == nil {
		s.hearReplaced(word)
	}
}

// hearReplaced ends this agent if it is still in an epoch that another allocation has followed, as the store would have told it.
func (s *service) hearReplaced(word *pb.Replaced) {
	own := s.member.Hello.Allocation
	if word.Allocation == own {
		return
	}
	switch e, _ := s.member.state(); {
	case e == nil || e.number != word.Epoch.GetNumber() || e.nonce != word.Epoch.GetNonce():
	case e.waiting || slices.Contains(word.Donors, own):
		e.end() // it has a part in the next
	default:
		s.stop(errcode.New(errcode.Denied, "%w by allocation %q, which has taken the job over from %q: nothing that is saved here could be restored",
			epoch.ErrNotOurs, word.Allocation, own))
	}
}
