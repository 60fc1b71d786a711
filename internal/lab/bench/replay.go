package bench

import (
	"slices"
	"sort"
	"time"

	"halyard.example/kedge/internal/control/timing"
)

// packedShare of Kedge's checkpoints go to the store, which takes an uncompressed one in 6.7. An ocean packs to half.
func packedShare(data string) float64 {
	if data == "noise" {
		return 1 / 6.7
	}
	return 2 / 6.7
}

// intervalFor gives Halyard's ratio: 312 MB a rank every 5 minutes.
func intervalFor(shardBytes int64) time.Duration {
	return time.Duration(float64(shardBytes) / 312e6 * float64(5*time.Minute))
}

// stepper steps from the start of a span until one ends at or after its end. It returns how long that took, and how many there were.
type stepper func(Span) (took time.Duration, steps int)

// wall is what the job really did. Unless a span follows a pause, it starts with the next whole step.
func (r *Record) wall(s Span) (time.Duration, int) {
	first, _ := slices.BinarySearch(r.StepEnds, s.From)
	if s != r.First.Span && !slices.ContainsFunc(r.Saves, func(save Save) bool { return s == save.Span }) {
		s.From, first = r.StepEnds[first], first+1
	}
	last, _ := slices.BinarySearch(r.StepEnds, max(s.To, s.From+1))
	last = min(last, len(r.StepEnds)-1)
	return r.StepEnds[last] - s.From, last - first + 1
}

// replay is what the job would have done if its ranks had met after each period of work, and only these takers had held them up.
func replay(ranks []Gaps, period time.Duration, takers []Taker) stepper {
	return func(s Span) (time.Duration, int) {
		ahead := make([]Gaps, len(ranks))
		for i, gaps := range ranks {
			ahead[i] = gaps[sort.Search(len(gaps), func(i int) bool { return gaps[i].To > s.From }):]
		}
		at, steps := s.From, 0
		for ; at < s.To; steps++ {
			slowest := at
			for i := range ahead {
				for len(ahead[i]) > 0 && ahead[i][0].To <= at {
					ahead[i] = ahead[i][1:]
				}
				end := at + period
				for _, g := range ahead[i] {
					if g.From >= end {
						break
					} else if slices.Contains(takers, g.Taker) {
						end += g.To - max(g.From, at)
					}
				}
				slowest = max(slowest, end)
			}
			at = slowest
		}
		return at - s.From, steps
	}
}

// costs splits the runtime that checkpoints take from the job that a trial stands for.
func (r *Record) costs(step stepper) map[string]float64 {
	pace := func(s Span) float64 {
		took, steps := step(s)
		return took.Seconds() / float64(steps)
	}
	alone, idle, draining := pace(r.Alone), pace(r.Idle), pace(r.Drain)
	slowdown := func(s Save) float64 {
		took, steps := step(s.Span)
		return took.Seconds() - float64(steps)*draining
	}
	first := slowdown(r.First)
	costs := map[string]float64{figureAlone: 1000 * alone, figureIdle: 100 * (1 - alone/idle), figureDrain: 100 * (1 - idle/draining), figureFirst: 1000 * first}
	if len(r.Saves) == 0 {
		return costs
	}
	pause, later := mean(r.Saves, func(s Save) float64 { return s.Pause.Seconds() }), mean(r.Saves, slowdown)
	checkpoint := pause + r.PackedShare*first + (1-r.PackedShare)*later
	costs[figureSave], costs[figureCheckpoint] = 1000*later, 1000*checkpoint
	lost := func(pace float64) float64 {
		return 1 - r.Interval.Seconds()/(r.Interval.Seconds()*pace/alone+checkpoint)
	}
	if costs[figureLost] = 100 * lost(draining); r.Rests {
		share, undone := r.rest(draining/idle - 1)
		costs[figureResting] = 100 * (lost(idle+share*(draining-idle)) + undone)
	}
	return costs
}

// rest returns the share of the time for which a drain runs that slows the job by so much, with the default settings.
// It also returns the share that outages then undo, beyond what they would with no rest.
func (r *Record) rest(slowdown float64) (share, undone float64) {
	took := time.Duration(float64(r.Interval) / r.PackedShare)
	period := max(took, timing.DrainPeriod(time.Duration(slowdown*float64(took)), took, timing.DurableWithin))
	return took.Seconds() / period.Seconds(), (period - took).Seconds() / 2 / timing.BetweenOutages.Seconds()
}

// seconds shows when the time was lost.
func (r *Record) seconds(step stepper) (parts [][]float64) {
	spans := []Span{r.Alone, r.Idle, r.First.Span, r.Drain}
	for _, s := range r.Saves {
		spans = append(spans, s.Span)
	}
	for _, s := range spans {
		var paces []float64
		for at := s.From; at+time.Second <= s.To; at += time.Second {
			took, steps := step(Span{at, at + time.Second})
			paces = append(paces, 1000*took.Seconds()/float64(steps))
		}
		parts = append(parts, paces)
	}
	return parts
}

func mean(saves []Save, of func(Save) float64) (mean float64) {
	for _, s := range saves {
		mean += of(s) / float64(len(saves))
	}
	return mean
}
