package cluster

import (
	"cmp"
	"context"
	"slices"
	"sync/atomic"
	"time"

	"halyard.example/kedge/internal/control/rpc"
	"halyard.example/kedge/internal/control/storejob"
	"halyard.example/kedge/internal/control/timing"
	"halyard.example/kedge/internal/format/ledger"
	"halyard.example/kedge/internal/format/pb"
)

// handover passes the lead only to a voter that has just renewed the lease. Only
// the leader writes the store log, so one that has lost the store stops every drain.
type handover struct {
	renewal  atomic.Pointer[storejob.Renew] // the latest
	renewed  atomic.Pointer[storejob.Renew] // the latest that succeeded
	asking   atomic.Bool
	approved atomic.Pointer[pb.Voter]
}

// watchRenewal offers the lead to other members for as long as neither job nor a later renewal has succeeded.
func (l *leader) watchRenewal(job *storejob.Renew) {
	if before := l.renewal.Swap(job); before != nil && before != l.renewed.Load() {
		return // that one is watched
	}
	go func(last *storejob.Renew) {
		for rpc.Sleep(l.ctx, timing.Stranded) && l.renewed.Load() == last {
			l.offer(slices.Concat(l.term.Voters()[1:], l.someNonVoters())...)
		}
	}(l.renewed.Load())
}

// offer approves the first of the voters that can write the store. In an outage of the store, none can.
func (l *leader) offer(voters ...*pb.Voter) {
	job := l.renewal.Load()
	if job == nil || l.asking.Swap(true) {
		return
	}
	defer l.asking.Store(false)
	for _, v := range voters {
		if l.era.member.askToRenew(l.ctx, v.Address, &pb.Renewal{Stored: job.Stored, Lease: job.Lease}) {
			l.approve(v)
			return
		}
	}
}

// approve gives v the lead or, if it has no seat, one from which it can take the next offer.
func (l *leader) approve(v *pb.Voter) {
	if v.Id != 0 {
		l.approved.Store(v)
		signal(l.wake)
	} else {
		l.post(func(time.Time) { l.coordinator.Elect(v.Name) })
	}
}

// someNonVoters draws a few, since each may take long to refuse.
func (l *leader) someNonVoters() (members []*pb.Voter) {
	const few = 3
	voters := l.term.Voters()
	l.mu.Lock()
	defer l.mu.Unlock()
	for name, a := range l.names { // a map's order is random
		if len(members) < few && a.hello.Allocation == l.era.member.Hello.Allocation && !slices.ContainsFunc(voters, func(v *pb.Voter) bool { return v.Name == name }) {
			members = append(members, &pb.Voter{Name: name, Address: a.hello.ControlAddress})
		}
	}
	return members
}

func (m *member) askToRenew(ctx context.Context, address string, renewal *pb.Renewal) bool {
	ctx, cancel := context.WithTimeout(ctx, timing.Stranded)
	defer cancel()
	link, err := rpc.Open(ctx, address, m.TLS, rpc.Renewal)
	if err != nil {
		return false
	}
	defer link.CloseWith(ctx)()
	return cmp.Or(link.Send(renewal), link.Receive(&pb.Renewal{})) == nil
}

// renew answers only if it has renewed the lease.
func (s *service) renew(link *rpc.Link) {
	ctx, cancel := context.WithTimeout(context.Background(), timing.Stranded)
	defer cancel()
	if r := (&pb.Renewal{}); link.Receive(r) == nil && r.Stored != nil && ledger.Renew(ctx, s.member.Store, r.Stored, r.Lease) == nil {
		_ = link.Send(&pb.Renewal{}) // the leader takes silence for a failure
	}
}
