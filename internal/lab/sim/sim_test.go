package sim

import (
	"flag"
	"runtime"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"
)

var (
	seeds = flag.Uint64("seeds", 40, "how many seeds to run")
	from  = flag.Uint64("from", 1, "the first of them")
	seed  = flag.Uint64("seed", 0, "replay one seed and print its story")
)

func TestPromisesHoldUnderFaults(t *testing.T) {
	if *seed != 0 {
		w := newWorld(*seed, func(line string) { t.Log(line) })
		w.play()
		require.Empty(t, w.violation)
		return
	}
	var epochs, commits, restores atomic.Int64
	var all errgroup.Group
	all.SetLimit(runtime.GOMAXPROCS(0))
	for s := *from; s < *from+*seeds; s++ {
		all.Go(func() error {
			w := newWorld(s, nil)
			if w.play(); w.violation != "" {
				t.Errorf("seed %d %s", s, w.violation)
			}
			epochs.Add(int64(len(w.groups)))
			commits.Add(int64(len(w.facts)))
			restores.Add(int64(w.restores))
			return nil
		})
	}
	require.NoError(t, all.Wait())
	t.Logf("%d seeds: %d epochs, %d commits, %d shards restored", *seeds, epochs.Load(), commits.Load(), restores.Load())
	require.Greater(t, restores.Load(), int64(*seeds), "the faults must lead to restores")
}

func TestASeedReplays(t *testing.T) {
	for s := range uint64(3) {
		first, second := newWorld(s, nil), newWorld(s, nil)
		first.play()
		second.play()
		require.Equal(t, first.hash, second.hash, "seed %d", s)
	}
}
