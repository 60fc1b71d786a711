package holdings

import (
	"context"
	"runtime"
	"time"

	"golang.org/x/sync/semaphore"

	"halyard.example/kedge/internal/format/bundle"
	"halyard.example/kedge/internal/node/sched"
)

const (
	// A place is asked for no more chunks at once than leastTurns, and two for each core.
	leastTurns = 6
	allTurns   = 1 << 20
	// longestTurn keeps a frozen peer or a hung disk from holding up the reads that do not need it.
	longestTurn = time.Second
)

// Turns bounds the chunks that are on their way from one place, and so the rooms that they take.
type Turns struct {
	shares *semaphore.Weighted
	sched  *sched.Scheduler
}

// NewTurns returns turns that are all free.
func NewTurns(s *sched.Scheduler) Turns { return Turns{semaphore.NewWeighted(allTurns), s} }

// Limit has each use of read wait for a turn, which lasts until its release, or longestTurn.
func (t Turns) Limit(read Read) Read {
	return func(ctx context.Context, x *bundle.Index, ref bundle.Ref) (bundle.Packed, func(), error) {
		share := allTurns / int64(min(t.sched.Need(x.Bytes()).Reads(), leastTurns+2*runtime.NumCPU()))
		if t.shares.Acquire(ctx, share) != nil {
			return bundle.Packed{}, nil, context.Cause(ctx)
		}
		overdue := time.AfterFunc(longestTurn, func() { t.shares.Release(share) })
		end := func() {
			if overdue.Stop() {
				t.shares.Release(share)
			}
		}
		p, release, err := read(ctx, x, ref)
		if err != nil {
			end()
			return p, nil, err
		}
		return p, func() {
			release()
			end()
		}, nil
	}
}
