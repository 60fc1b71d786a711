package bench

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"
)

const ms = time.Millisecond

// planted gives each of 10 ranks a gap of 1 ms in each second of a span, at the same moment or 100 ms after the last rank's.
func planted(s Span, apart time.Duration, taker Taker) []Gaps {
	ranks := make([]Gaps, 10)
	for i := range ranks {
		for at := s.From + time.Duration(i)*apart; at < s.To; at += time.Second {
			ranks[i] = append(ranks[i], Gap{Span{at, at + ms}, taker})
		}
	}
	return ranks
}

func TestReplayFindsPlantedNoise(t *testing.T) {
	span := func(from, to time.Duration) Span { return Span{from * time.Second, to * time.Second} }
	r := &Record{Interval: 100 * time.Second, PackedShare: 0.5, Alone: span(0, 10), Idle: span(10, 20), First: Save{Span: span(20, 30)},
		Drain: span(30, 40), Saves: []Save{{Span: span(40, 50), Pause: 100 * ms}}}
	for _, c := range []struct {
		apart time.Duration
		taker Taker
		drain float64
	}{{0, Library, 0.1}, {100 * ms, Library, 1}, {100 * ms, Network, 0}} {
		costs := r.costs(replay(planted(span(20, 50), c.apart, c.taker), ms, []Taker{Library}))
		require.InDelta(t, 0, costs[figureIdle], 1e-9)
		require.InDelta(t, c.drain, costs[figureDrain], 1e-3)
		require.InDelta(t, 100, costs[figureCheckpoint], 1, "the drain's share of a save is not the save's")
		require.InDelta(t, c.drain+0.1, costs[figureLost], 0.005)
	}
}

func TestReplayAgreesWithTickingEveryRank(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		const length = 60
		period := rapid.IntRange(1, 7).Draw(t, "period")
		off := rapid.SliceOfN(rapid.SliceOfN(rapid.Bool(), length, length), 1, 4).Draw(t, "off")
		ranks := make([]Gaps, len(off))
		for i := range off {
			for at := range time.Duration(length) {
				if last := len(ranks[i]) - 1; off[i][at] && last >= 0 && ranks[i][last].To == at {
					ranks[i][last].To++
				} else if off[i][at] {
					ranks[i] = append(ranks[i], Gap{Span{at, at + 1}, Kernel})
				}
			}
		}
		at, steps := 5, 0
		for ; at < length; steps++ {
			for worked, done := make([]int, len(off)), 0; done < len(off); at++ {
				for i := range off {
					if at >= length || !off[i][at] {
						if worked[i]++; worked[i] == period {
							done++
						}
					}
				}
			}
		}
		took, replayed := replay(ranks, time.Duration(period), []Taker{Kernel})(Span{5, length})
		require.Equal(t, []int{at - 5, steps}, []int{int(took), replayed})
	})
}

func TestAGapIsSharedAmongThoseWhoRanInIt(t *testing.T) {
	turns := []turn{{at: 5, pid: 4}, {at: 12, pid: 1}, {at: 14, pid: 1}, {at: 16, pid: 3}, {at: 51, pid: 2}}
	require.Equal(t, Gaps{{Span{10, 16}, Library}, {Span{16, 20}, Network}, {Span{30, 40}, Unseen}, {Span{50, 60}, Kernel}},
		shareOut([]time.Duration{10, 20, 30, 40, 50, 60}, turns, func(pid int) Taker { return Taker(pid) }))
}

func TestTimesFollowADriftingClock(t *testing.T) {
	convert := between(offset{at: 1000, ahead: 50}, offset{at: 3000, ahead: 70})
	require.Equal(t, time.Duration(2060), convert(2000))
}

func TestMasksHaveACommaEvery32Cores(t *testing.T) {
	require.Equal(t, "0", mask(nil))
	require.Equal(t, "1,00000002,00000001", mask([]int{0, 33, 64}))
}
