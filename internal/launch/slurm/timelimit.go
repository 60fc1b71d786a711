package slurm

import (
	"context"
	"errors"
	"strconv"
	"strings"
	"sync/atomic"
	"time"

	"halyard.example/kedge/internal/base/tick"
	"halyard.example/kedge/internal/control/rpc"
	"halyard.example/kedge/internal/launch/supervisor"
	"halyard.example/kedge/internal/launch/waits"
)

// TimeLimit follows the end of the Slurm job, which an administrator or a
// preemption can move. A nil one has no end.
type TimeLimit struct {
	unix    atomic.Int64 // 0: no limit
	granted atomic.Int64 // the same, as last read while the job ran; afterwards Slurm gives the time at which it was ended
	stale   chan struct{}
}

var errUnlisted = errors.New("squeue does not list this job, so its time limit is not known yet; --deadline can give one")

// FollowTimeLimit reads this job's, and goes on doing so until ctx ends.
func FollowTimeLimit(ctx context.Context, emit func(supervisor.Event)) (*TimeLimit, error) {
	l := &TimeLimit{stale: make(chan struct{}, 1)}
	if err := l.read(ctx); errors.Is(err, errUnlisted) {
		emit(supervisor.Event{Kind: "halt", Text: err.Error()})
	} else if err != nil {
		return nil, err
	}
	go func() {
		for {
			select {
			case <-ctx.Done():
				return
			case <-l.stale:
			case <-tick.After(waits.LimitEvery):
			}
			_ = l.read(ctx) // the last answer stands while the controller is away
		}
	}()
	return l, nil
}

func (l *TimeLimit) read(ctx context.Context) error {
	out, err := command(ctx, "squeue", "--noheader", "--format=%e %T", "--jobs="+jobID())
	if err != nil {
		return err
	}
	if strings.TrimSpace(out) == "" {
		return errUnlisted
	}
	var first int64
	for field := range strings.FieldsSeq(out) { // one for each component
		if unix, _ := strconv.ParseInt(field, 10, 64); first == 0 || 0 < unix && unix < first { // or "NONE", or a state
			first = unix
		}
	}
	if l.unix.Store(first); strings.Contains(out, "RUNNING") {
		l.granted.Store(first)
	}
	return nil
}

// End is zero if there is none.
func (l *TimeLimit) End() time.Time {
	if l == nil || l.unix.Load() == 0 {
		return time.Time{}
	}
	return time.Unix(l.unix.Load(), 0)
}

// Await returns once the end has passed, or ctx has ended.
func (l *TimeLimit) Await(ctx context.Context) {
	for ctx.Err() == nil && (l.End().IsZero() || time.Now().Before(l.End())) {
		rpc.Sleep(ctx, waits.LookEvery)
	}
}

// Reread waits a little for the end to be read again. The last answer stands if none comes.
func (l *TimeLimit) Reread(ctx context.Context) {
	if l != nil {
		ctx, cancel := context.WithTimeout(ctx, waits.SlurmEvery)
		defer cancel()
		_ = l.read(ctx)
	}
}

// Refresh has the end read again now, without waiting for it.
func (l *TimeLimit) Refresh() {
	if l == nil {
		return
	}
	select {
	case l.stale <- struct{}{}:
	default:
	}
}
