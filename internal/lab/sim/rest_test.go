package sim

import (
	"runtime"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"
)

// resting is for a job whose nodes are full.
type resting struct {
	drainCost time.Duration // of each bundle, to the ranks
	rests     int           // steps in which the drain did
}

func newRestingWorld(seed uint64, log func(string)) *world {
	w := newWorld(seed, log, func(w *world) {
		w.drainCost, w.taskTicks, w.storeSpeed, w.settings.DurableWithinMs = time.Second, 2, 30, 4000
	})
	w.play()
	return w
}

// checkRest follows each step. It judges by the entries that have been committed.
func checkRest(w *world, l *leader) {
	if !l.c.DrainRests() || len(l.held.Entries) > 0 || l.group.leader != l {
		return
	}
	w.rests++
	cat, limit := l.group.cat, time.Duration(w.settings.DurableWithinMs)*time.Millisecond
	if f := w.fact(cat.Next.Floor); f == nil || w.now.Sub(f.call.at) > limit+time.Second {
		w.violate("the drain rests, though no checkpoint of the last %v is durable", limit)
	}
	for _, k := range cat.Checkpoints {
		if cat.Drainable(k) && (cat.Pinned(k.Record.Id) || !k.Saved()) {
			w.violate("the drain rests, though checkpoint %d needs the store", k.Record.Id)
		}
	}
}

func TestADrainThatRests(t *testing.T) {
	if *seed != 0 {
		require.Empty(t, newRestingWorld(*seed, func(line string) { t.Log(line) }).violation)
		return
	}
	var rests atomic.Int64
	var all errgroup.Group
	all.SetLimit(runtime.GOMAXPROCS(0))
	for s := *from; s < *from+*seeds; s++ {
		all.Go(func() error {
			w := newRestingWorld(s, nil)
			if rests.Add(int64(w.rests)); w.violation != "" {
				t.Errorf("seed %d %s", s, w.violation)
			}
			return nil
		})
	}
	require.NoError(t, all.Wait())
	t.Log(rests.Load(), "steps at rest")
	require.Greater(t, rests.Load(), int64(*seeds), "the drain must often rest")
}

// In the first, the operator picks a side of a fork that is not whole. In the second, `kedge clean` comes just after a backup is put back.
func TestRareSeedsWithADrainThatRests(t *testing.T) {
	for _, s := range []uint64{609, 1367} {
		require.Empty(t, newRestingWorld(s, nil).violation, "seed %d", s)
	}
}
