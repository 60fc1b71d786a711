// Package board is what the parts of an agent share: its orders, its lock and its scheduler.
package board

import (
	"context"
	"log/slog"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"halyard.example/kedge/internal/base/rlimit"
	"halyard.example/kedge/internal/format/pb"
	"halyard.example/kedge/internal/node/sched"
)

// Board has the lock that guards a node's orders, runs, drafts, holdings and tasks, so that a report
// shows them all as of one moment. The lock is never held across I/O.
type Board struct {
	sync.Mutex
	Orders *pb.Orders // the last

	Life  context.Context // the agent's
	Name  string
	Log   *slog.Logger
	Sched *sched.Scheduler
	Wake  sched.Signal // for the agent's own waiters

	StoreStamp atomic.Uint64 // for the ranks' outputs; 0 until the store has answered

	changed chan struct{}
}

// New returns the board of a node that has no orders yet.
func New(life context.Context, name string, log *slog.Logger) *Board {
	return &Board{Orders: &pb.Orders{}, Life: life, Name: name, Log: log, Sched: sched.New(), changed: make(chan struct{}, 1)}
}

// Notify says that the state has changed in a way that the leader should hear of.
func (b *Board) Notify() {
	b.Wake.Fire()
	select {
	case b.changed <- struct{}{}:
	default:
	}
}

// Changed implements cluster.Node.
func (b *Board) Changed() <-chan struct{} { return b.changed }

// Await is called with the lock held, and lets it go while it waits.
func (b *Board) Await(ctx context.Context, done func() bool) error { return b.Wake.Await(ctx, b, done) }

// AwaitFor is Await with a limit, after which it returns nil.
func (b *Board) AwaitFor(ctx context.Context, limit time.Duration, done func() bool) error {
	limited, cancel := context.WithTimeout(ctx, limit)
	defer cancel()
	if b.Await(limited, done) == nil {
		return nil
	}
	return context.Cause(ctx)
}

// Text makes an error fit for a report, which holds only valid UTF-8.
func Text(err error) string { return strings.ToValidUTF8(rlimit.Name(err).Error(), "?") }
