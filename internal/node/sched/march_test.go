package sched

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"halyard.example/kedge/internal/base/tick"
)

func TestAMarchFitsTheSaveAndTheInterval(t *testing.T) {
	const ms, second, streams = time.Millisecond, time.Second, 14
	for name, c := range map[string]struct {
		interval, burst, age, beat time.Duration
		bytes                      int64
	}{
		"a large save takes the longest beat at once": {300 * second, 300 * ms, 300 * ms, second / 4, 1100e6},
		"a small one stays quick":                     {300 * second, 5 * ms, 20 * ms, second / 256, 10e6},
		"unless it drags on":                          {300 * second, 5 * ms, 2 * second, second / 4, 10e6},
		"a huge one needs more beats":                 {300 * second, 3 * second, 5 * second, second / 32, 11e9},
		"so do frequent ones":                         {12 * second, 300 * ms, second, second / 8, 1100e6},
		"the march ends before the next call":         {12 * second, 300 * ms, 10 * second, 0, 1100e6},
		"and long before a late one":                  {time.Hour, 300 * ms, longestMarch, 0, 1100e6},
		"very frequent ones have none":                {8 * second, 300 * ms, second, 0, 1100e6},
		"there is none straight after a wait":         {0, 300 * ms, 300 * ms, 0, 1100e6},
	} {
		var m march
		called := time.Now()
		m.reset(called.Add(-c.interval))
		require.Zero(t, m.beat(called), name)
		m.begin(called)
		m.plan(called.Add(c.burst), MarchBeats(2*c.bytes, c.bytes, streams))
		require.Equal(t, c.beat, m.beat(called.Add(c.age)), name)
	}
}

func TestASparseStateNeedsAsManyBeatsForItsChunks(t *testing.T) {
	require.Equal(t, MarchBeats(20e9, 10e9, 14), MarchBeats(20e9, 10e6, 14))
}

func TestAReceiverKeepsTheBeatOfALargerSender(t *testing.T) {
	large, small := marching(), marching()
	large.Packed(1<<40, 1<<40)
	small.Packed(1<<20, 1<<20)
	require.Less(t, large.March(), small.March())
	small.Heed((&Worker{crew: &large.Sending}).Allows())
	require.Equal(t, large.March(), small.March())
	small.Heed((&Worker{crew: &New().Sending}).Allows())
	require.Zero(t, small.March(), "for a sender that has no march")
}

// marching returns the scheduler of a full node, a second after a call.
func marching() *Scheduler {
	s := New()
	s.spread.Store(&[]core{})
	s.crowded.Store(true)
	s.march.begin(time.Now().Add(-time.Second))
	return s
}

// These check only that no wait is too short, which holds under any load.
func TestNoWorkerOfAMarchHasABeatOfItsOwn(t *testing.T) {
	w, began := &Worker{crew: &marching().Sending}, time.Now()
	for range 3 {
		w.Sleep(t.Context(), glance)
	}
	require.Greater(t, time.Since(began), LongestMarchBeat)
}

func TestWorkThatOutlastsABeatWaitsForTheNext(t *testing.T) {
	s := marching()
	for {
		time.Sleep(tick.Until(LongestMarchBeat) + 2*MarchOpen)
		next := time.Now().Add(tick.Until(LongestMarchBeat))
		if !isOver(LongestMarchBeat, time.Until(next)) {
			continue // the sleep was late by a beat
		}
		s.KeepStep()
		require.Less(t, time.Until(next), 2*time.Millisecond)
		return
	}
}

func TestThereIsNoMarchWhileARankWaits(t *testing.T) {
	s := marching()
	require.Equal(t, MarchStreams*s.Width(1<<30), s.Streams(1<<30))
	s.crowded.Store(false)
	require.Zero(t, s.March())
	require.Equal(t, s.Width(1<<30), s.Streams(1<<30))
}
