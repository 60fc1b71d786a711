package ensemble

import (
	"context"
	"io"
	"maps"
	"net"
	"os"
	"slices"
	"time"

	"halyard.example/kedge/internal/base/errcode"
)

// While the place is out of reach, a member borrows a spare that was free at its last look, and claims it later.
// The spare itself then keeps two members apart.

// TakeSeat makes the caller the one agent that an ensemble has on a spare, until it closes the result or ends.
func TakeSeat(ensemble, node string) (io.Closer, error) {
	held, err := net.ListenPacket("unixgram", "@kedge-spare-"+Digest(ensemble, node, os.Geteuid()))
	if err != nil {
		return nil, errcode.New(errcode.Denied, "another member of the ensemble may have taken the spare %s: %w", node, err)
	}
	return held, nil
}

// Follower reads a member's log for a goroutine of its own.
type Follower struct {
	log     log
	store   string
	renewed time.Time
}

// Follower returns one that has read nothing yet.
func (m *Member) Follower() *Follower {
	return &Follower{log{m.log.place, m.log.allocation, newState()}, m.store, time.Time{}}
}

// Stock is the log as a Follower last read it. It never changes.
type Stock struct {
	state state
	store string
}

// Stock reads the log to its end, and keeps it from a purge.
func (f *Follower) Stock(ctx context.Context) (*Stock, error) {
	if err := f.log.catchUp(ctx); err != nil {
		return nil, err
	}
	_ = f.renew(ctx) // it is tried again, and a place that takes no writes can still be read
	s := f.log.state
	return &Stock{state{
		terms: s.terms, seats: maps.Clone(s.seats), owners: maps.Clone(s.owners), homes: maps.Clone(s.homes), domains: maps.Clone(s.domains), suspect: maps.Clone(s.suspect),
	}, f.store}, nil
}

// Pick returns so many more nodes as a claim would have, or none. The member has had the taken ones, whatever the log said, and cannot use the unfit among them.
func (s *Stock) Pick(lacking int, taken, unfit []string) []string {
	if s == nil {
		return nil
	}
	held := len(Without(s.state.nodesOf(s.store), taken)) + len(taken)
	return s.state.pick(s.store, Need{Total: held + lacking, Unfit: unfit, Borrowed: taken})
}

// Settle claims those of the borrowed nodes that are still free. It returns the others, which the log has given to another member meanwhile.
func (m *Member) Settle(ctx context.Context, borrowed []string) (contested []string, err error) {
	e := entry{Kind: claims}
	err = m.addIf(ctx, &e, func() bool {
		e.Nodes = slices.DeleteFunc(slices.Clone(borrowed), func(node string) bool { return m.log.owners[node] != "" })
		return len(e.Nodes) > 0
	})
	return Without(borrowed, m.log.nodesOf(m.store)), err
}
