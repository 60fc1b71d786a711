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
		word := &pb.Replaced{Epoch: e, Allocation: entry.Allocation}
		go m.insist(ctx, func(try context.Context) bool {
			lease, err := ledger.ReadLease(try, m.Store, &pb.Ledger{Epoch: e.Number})
			for _, address := range slices.DeleteFunc(lease.GetAddresses(), func(a string) bool { return a == "" }) {
				go m.insist(ctx, func(try context.Context) bool { return m.tell(try, address, word) })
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

// tell reports false if an agent that has not heard may still be at address.
func (m *member) tell(ctx context.Context, address string, word *pb.Replaced) bool {
	link, err := rpc.Open(ctx, address, m.TLS, rpc.Replaced)
	if err == nil {
		defer link.CloseWith(ctx)()
		if link.Send(word) == nil {
			_ = link.Receive(word) // it hangs up once it has heard
		}
	} else if dial, ok := errors.AsType[*net.OpError](err); ok && dial.Op == "dial" {
		return errors.Is(err, syscall.ECONNREFUSED)
	}
	return ctx.Err() == nil
}

// replaced ends this agent if it is still in an epoch that another allocation has followed, as the store would have told it.
func (s *service) replaced(link *rpc.Link) {
	word, own := &pb.Replaced{}, s.member.Hello.Allocation
	if link.Receive(word) != nil || word.Allocation == own {
		return
	}
	if e, _ := s.member.state(); e != nil && e.number == word.Epoch.GetNumber() && e.nonce == word.Epoch.GetNonce() {
		s.stop(errcode.New(errcode.Denied, "%w by allocation %q, which has taken the job over from %q: nothing that is saved here could be restored",
			epoch.ErrNotOurs, word.Allocation, own))
	}
}
