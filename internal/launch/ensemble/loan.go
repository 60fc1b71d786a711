package ensemble

import (
	"context"
	"io"
	"net"
	"os"
	"slices"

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
	log   log
	store string
}

// Follower returns one that has read nothing yet.
func (m *Member) Follower() *Follower {
	return &Follower{log{m.log.place, m.log.allocation, newState()}, m.store}
}

// Spares returns the free nodes, with the one first that the member would claim next.
func (f *Follower) Spares(ctx context.Context) ([]string, error) {
	if err := f.log.catchUp(ctx); err != nil {
		return nil, err
	}
	best := f.log.pick(f.store, Need{Total: len(f.log.nodesOf(f.store)) + 1})
	rest := slices.DeleteFunc(Without(f.log.nodesOf(""), best), func(node string) bool { return f.log.suspect[node] })
	return append(best, rest...), nil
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
