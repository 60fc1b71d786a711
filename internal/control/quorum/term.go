package quorum

import (
	"context"
	"sync/atomic"

	"halyard.example/kedge/internal/format/pb"
)

// Term is one spell of leadership.
type Term struct {
	Number uint64

	group   *Group
	ctx     context.Context
	end     context.CancelFunc
	applied chan struct{}
	voters  atomic.Pointer[[]*pb.Voter]
	wanted  atomic.Pointer[[]*pb.Voter]
	// reseating is set from proposing a change of seats until it is applied.
	reseating bool
}

func (g *Group) lead(ctx context.Context, number uint64) {
	t := &Term{Number: number, group: g, applied: make(chan struct{}, 1)}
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

// Voters returns those who vote now, the leader first. The slice changes only when they do.
func (t *Term) Voters() []*pb.Voter { return *t.voters.Load() }

// Want names the processes that should vote, the leader among them, without IDs.
// The group gets there one change at a time. Nil leaves it as it is.
func (t *Term) Want(voters []*pb.Voter) { t.wanted.Store(&voters) }
