package sched

import (
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"halyard.example/kedge/internal/node/affinity"
)

// bursts sends chunks through a ring to a disk that takes perChunk for each. It returns
// the moments since the call at which chunks were handed out, and when the disk was done.
func bursts(t *testing.T, full bool, perChunk time.Duration) (moments []time.Duration, done time.Duration) {
	const size, chunks = 40, 2000
	s, start := New(), time.Now()
	if full {
		s.spread.Store(newSpread(affinity.Cores{0}))
	}
	ring, written := s.NewRing(func() int { return size }), make(chan func(), size)
	go func() {
		defer close(written)
		for range chunks {
			_, release, err := ring.Take(t.Context(), 1)
			assert.NoError(t, err)
			moments = append(moments, time.Since(start))
			written <- release
		}
	}()
	for release := range written {
		time.Sleep(perChunk)
		release()
	}
	return slices.Compact(moments), time.Since(start) - chunks*perChunk
}

func TestAFullNodeFillsItsRingOnSharedBeatsAndKeepsTheDiskBusy(t *testing.T) {
	for _, perChunk := range []time.Duration{300 * time.Microsecond, time.Millisecond, 7 * time.Millisecond, time.Second} {
		synctest.Test(t, func(t *testing.T) {
			moments, idle := bursts(t, true, perChunk)
			assert.Zero(t, idle)
			beat := leastBeat
			for beat < mostBeat && 2*beat < 20*perChunk {
				beat *= 2
			}
			for _, moment := range moments[10:] {
				require.Zero(t, moment%beat, "%v a chunk, at %v", perChunk, moment)
			}
		})
	}
}

func TestWithAFreeCoreARingIsFilledAsItEmpties(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		moments, idle := bursts(t, false, time.Millisecond)
		assert.Zero(t, idle)
		assert.Greater(t, len(moments), 1900)
	})
}
