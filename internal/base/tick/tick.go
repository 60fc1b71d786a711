// Package tick keeps the job's beat, so that every node does its work in the same instant. A job
// that meets at barriers waits for whichever node is interrupted, so a thousand nodes that wake
// together cost it no more than one. Only that saving rests on the clocks: nothing but the length
// of a wait may depend on them, and no wait is much longer than its period.
package tick

import (
	"context"
	"runtime"
	"time"
)

const (
	// Chores is the period of work that only guards against rare accidents.
	Chores = 10 * time.Second
	// collectEvery is under the two minutes after which Go collects by itself, at another moment on each node.
	collectEvery = 10 * Chores
)

// Job is this process's idea of the job's clock.
var Job Clock

// Until is Job.Until.
func Until(period time.Duration) time.Duration { return Job.Until(period) }

// After is Job.After.
func After(period time.Duration) <-chan time.Time { return Job.After(period) }

// Start is for a process that runs beside a job. It makes waits end within microseconds of the beat, where
// Go's timers are a millisecond out. It also has the garbage collected on all nodes together, until ctx ends.
func Start(ctx context.Context) error {
	Job.Reset(0)
	a, err := newAlarms()
	if err != nil {
		return err
	}
	kernel.Store(a)
	go func() {
		for {
			select {
			case <-ctx.Done():
				return
			case <-After(collectEvery):
				runtime.GC()
			}
		}
	}()
	return nil
}
