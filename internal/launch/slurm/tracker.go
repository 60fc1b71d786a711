package slurm

import (
	"cmp"
	"context"
	"regexp"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"halyard.example/kedge/internal/base/tick"
	"halyard.example/kedge/internal/base/topology"
	"halyard.example/kedge/internal/control/rpc"
	"halyard.example/kedge/internal/launch/waits"
)

// Tracker follows what can change of a Slurm job that runs: its end, which an administrator or a preemption can move, and
// the nodes that Slurm gives up. It asks once a minute, however many are lost. A nil one has no end, and loses no node.
type Tracker struct {
	unix     atomic.Int64 // 0: no limit
	granted  atomic.Int64 // the same, as last read while the job ran; afterwards Slurm gives the time at which it was ended
	reserved atomic.Int64 // when its reservation ends it; 0: never
	stale    chan struct{}
	hosts    []string // that the job began with

	mu      sync.Mutex
	removed []string // in Slurm's order; it never gives one back
}

// Track follows the end of a job whose nodes are not Kedge's concern, until ctx ends. An error says why that is not known yet.
func Track(ctx context.Context) (*Tracker, error) {
	t := newTracker(ctx, nil, standing{})
	return t, t.read(ctx)
}

func newTracker(ctx context.Context, hosts []string, first standing) *Tracker {
	t := &Tracker{stale: make(chan struct{}, 1), hosts: hosts}
	t.note(first)
	if t.readReservation(ctx, first) != nil {
		t.Refresh()
	}
	go func() {
		for next := waits.LimitEvery; ; {
			select {
			case <-ctx.Done():
				return
			case <-t.stale:
			case <-tick.After(next):
			}
			// The last answer stands while the controller is away. What has called for a question may not wait a minute.
			if next = waits.LimitEvery; t.read(ctx) != nil {
				next = waits.LimitEvery / 4
			}
		}
	}()
	return t
}

func (t *Tracker) read(ctx context.Context) error {
	job, err := askStanding(ctx)
	t.note(job)
	return cmp.Or(err, t.readReservation(ctx, job))
}

func (t *Tracker) readReservation(ctx context.Context, job standing) error {
	if !job.running {
		return nil
	}
	end, err := reservationEnd(ctx, job.reservation)
	if err == nil {
		t.reserved.Store(end)
	}
	return err
}

func (t *Tracker) note(job standing) {
	if !job.listed {
		return
	}
	if t.unix.Store(job.endsAt); job.running {
		t.granted.Store(job.endsAt)
	}
	if len(job.hosts) > 0 && !job.ending { // Slurm then lists those that have yet to clean up
		has := topology.Positions(job.hosts)
		t.remove(func(host string) bool { _, ok := has[host]; return !ok })
	}
}

func (t *Tracker) remove(gone func(host string) bool) {
	t.mu.Lock()
	defer t.mu.Unlock()
	before := topology.Positions(t.removed)
	t.removed = slices.DeleteFunc(slices.Clone(t.hosts), func(host string) bool { _, was := before[host]; return !was && !gone(host) })
}

// nodeFailure matches what each srun with a task there prints when the controller takes nodes out of the job.
var nodeFailure = regexp.MustCompile(`^srun: error: Node failure on (\S+)`)

// Overhear takes a line from one of Kedge's own sruns, which costs no call.
func (t *Tracker) Overhear(line []byte) {
	if match := nodeFailure.FindSubmatch(line); t != nil && match != nil {
		failed, _ := topology.Expand(string(match[1])) // the next question makes up for a line that is garbled
		t.remove(func(host string) bool { return slices.Contains(failed, host) })
	}
}

// Removed returns the nodes that Slurm is known to have taken out of the job. No step can use one, even if its agent answers.
func (t *Tracker) Removed() []string {
	if t == nil {
		return nil
	}
	t.mu.Lock()
	defer t.mu.Unlock()
	return t.removed
}

func (t *Tracker) grantedEnd() int64 {
	if t == nil {
		return 0
	}
	return t.granted.Load()
}

// End is the earliest that Slurm will enforce, and zero if there is none.
func (t *Tracker) End() time.Time {
	if t == nil {
		return time.Time{}
	}
	own, reserved := t.unix.Load(), t.reserved.Load()
	if end := min(cmp.Or(own, reserved), cmp.Or(reserved, own)); end != 0 {
		return time.Unix(end, 0)
	}
	return time.Time{}
}

// Await returns once the end has passed, or ctx has ended.
func (t *Tracker) Await(ctx context.Context) {
	for ctx.Err() == nil && (t.End().IsZero() || time.Now().Before(t.End())) {
		rpc.Sleep(ctx, waits.LookEvery)
	}
}

// Reread waits up to limit for a new answer. If none comes, the question is asked again without a wait.
func (t *Tracker) Reread(ctx context.Context, limit time.Duration) {
	if t != nil {
		ctx, cancel := context.WithTimeout(ctx, limit)
		defer cancel()
		if t.read(ctx) != nil {
			t.Refresh()
		}
	}
}

// Refresh has the question asked again now, without waiting for the answer.
func (t *Tracker) Refresh() {
	if t == nil {
		return
	}
	select {
	case t.stale <- struct{}{}:
	default:
	}
}
