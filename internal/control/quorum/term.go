package quorum

import (
	"context"
	"slices"
	"sync/atomic"

	"go.etcd.io/raft/v3"

	"halyard.example/kedge/internal/format/pb"
)

// Term is one spell of leadership.
type Term struct {
	Number  uint64
	Yielded bool // by the leader before

	group    *Group
	ctx      context.Context
	end      context.CancelFunc
	applied  chan struct{}
	voters   atomic.Pointer[[]*pb.Voter]
	wanted   atomic.Pointer[[]*pb.Voter]
	allHeard atomic.Bool
	// reseating is set from proposing a change of seats until it is applied.
	reseating bool
	// yielding is closed if a handover comes to nothing.
	yielding chan struct{}
}

func (g *Group) lead(ctx context.Context, number uint64) {
	t := &Term{Number: number, Yielded: number == g.yieldedTerm+1 && g.yieldedTerm != 0, group: g, applied: make(chan struct{}, 1)}
	t.ctx, t.end = context.WithCancel(ctx)
	g.term = t
	g.publishVoters()
	g.config.Lead(t.ctx, t)
}

// Commit returns once data is committed. Calls must not overlap.
func (t *Term) Commit(data []byte) error {
	g := t.group
	propose := func() {
		if g.term == t && g.node.Propose(data) != nil {
			t.end() // Raft has already stepped down
		}
	}
	select {
	case g.inbox <- propose:
	case <-t.ctx.Done():
	}
	select {
	case <-t.applied:
		return nil
	case <-t.ctx.Done():
		return ErrDeposed
	}
}

// Vouch is Group.Vouch for the leader, which must hear every voter.
func (t *Term) Vouch(allHeard bool) {
	if t.allHeard.Swap(allHeard) != allHeard {
		t.group.wake()
	}
}

// Voters returns those who vote now, the leader first. The slice changes only when they do.
func (t *Term) Voters() []*pb.Voter { return *t.voters.Load() }

// Want names the processes that should vote, the leader among them, without IDs.
// The group gets there one change at a time. Nil leaves it as it is.
func (t *Term) Want(voters []*pb.Voter) {
	if old := t.wanted.Swap(&voters); old == nil || !slices.Equal(*old, voters) {
		t.group.wake()
	}
}

// Yield hands the leadership to another voter, and returns ErrDeposed if that worked.
// It must not overlap a Commit.
func (t *Term) Yield(to *pb.Voter) error {
	g, failed := t.group, make(chan struct{})
	transfer := func() {
		if g.term == t {
			t.yielding = failed
			g.node.TransferLeader(to.Id)
		}
	}
	select {
	case g.inbox <- transfer:
	case <-t.ctx.Done():
	}
	select {
	case <-failed:
		return nil
	case <-t.ctx.Done():
		return ErrDeposed
	}
}

func (g *Group) checkYield() {
	if t := g.term; t != nil && t.yielding != nil && g.node.BasicStatus().LeadTransferee == raft.None {
		close(t.yielding)
		t.yielding = nil
	}
}
