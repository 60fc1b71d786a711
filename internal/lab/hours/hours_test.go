//go:build faketime

package hours

import (
	"context"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"halyard.example/kedge/internal/run"
)

// at does something once, before a step of the first launch.
func (w *world) at(step int64, do func(context.Context)) {
	w.beforeStep = func(ctx context.Context, launch int, next int64) {
		if launch == 1 && next == step {
			do(ctx)
		}
	}
}

func TestNodeLoss(t *testing.T) {
	w := newWorld(t, 4)
	w.at(4, func(context.Context) { time.AfterFunc(time.Minute, func() { w.kill(w.nodes[1]) }) })
	w.finish(4, run.Config{})
	require.Equal(t, []int64{0, 3}, w.resumed)
}

func TestColdRestore(t *testing.T) {
	w := newWorld(t, 4)
	w.finish(1, run.Config{})
	w.allocate("second")
	w.finish(2, run.Config{HangAfter: stepTime + time.Minute})
	require.Len(t, w.launches, 2)
	require.Equal(t, []int64{0, 1}, w.resumed)
}

func TestHangBehindADrain(t *testing.T) {
	w := newWorld(t, 4)
	var hung time.Time
	w.at(3, func(ctx context.Context) { hung = time.Now(); <-ctx.Done() })
	w.finish(3, run.Config{HangAfter: 2 * stepTime})
	require.Equal(t, []int64{0, 2}, w.resumed)
	require.InDelta(t, 2*stepTime.Seconds(), w.launches[1].Sub(hung).Seconds(), 30)
}

// A copy takes 200 s, which is longer than --attempt-deadline.
func TestSlowLinks(t *testing.T) {
	w := newWorld(t, 4)
	for _, n := range w.nodes {
		n.in.rate.Store(nodeBytes / 200)
	}
	w.finish(3, run.Config{})
	require.NotZero(t, w.roomBeat.Load(), "a required call that waited for the buffer would time out")
	require.Len(t, w.launches, 1)
}

// A copy takes 500 s, so the second call comes in the middle of the first. It must neither slow that down, nor be skipped for its wait.
func TestOverlappingSaves(t *testing.T) {
	w := newWorld(t, 4)
	for _, n := range w.nodes {
		n.in.rate.Store(nodeBytes / 500)
	}
	w.at(3, func(context.Context) { time.Sleep(2 * stepTime) })
	w.finish(3, run.Config{})
	took, _ := w.savedIn.Load(int64(1))
	require.Less(t, took, 570*time.Second)
	_, saved := w.savedIn.Load(int64(2))
	require.True(t, saved)
}

// One node takes 1,000 s over a copy.
func TestSlowPartner(t *testing.T) {
	w := newWorld(t, 4)
	w.nodes[1].in.rate.Store(nodeBytes / 1000)
	w.finish(3, run.Config{})
	require.Len(t, w.launches, 1)
}

func sickDisk(t *testing.T, delay time.Duration) {
	w := newWorld(t, 4)
	w.at(2, func(context.Context) { w.nodes[1].delay.Store(int64(delay)) })
	w.finish(5, run.Config{})
	require.Contains(t, strings.Join(w.log, "\n"), "without the disk of first1")
}

func TestHungDisk(t *testing.T) { sickDisk(t, 1000*time.Hour) }

// A write is a rank's 312 MB, so this disk takes 5 MB/s.
func TestSlowDisk(t *testing.T) { sickDisk(t, time.Minute) }

// A save takes as long as a drain, which is longer than every wait of the supervisor's.
func TestOneRackLong(t *testing.T) {
	w := newWorld(t, 1)
	w.slowEnd = true
	w.finish(1, run.Config{})
}

// The job takes no notice of the advice to stop.
func TestDeadlineLong(t *testing.T) {
	w := newWorld(t, 4)
	deadline := time.Now().Add(90 * time.Minute)
	result := w.run(100, run.Config{Deadline: deadline})
	require.Equal(t, run.Stopped, result.Outcome)
	require.GreaterOrEqual(t, result.Durable.Step, int64(6))
	require.True(t, time.Now().Before(deadline), "the last drain ended %v late", time.Since(deadline))
}
