package tasks

import (
	"slices"
	"time"

	"halyard.example/kedge/internal/format/bundle"
	"halyard.example/kedge/internal/format/pb"
)

// A drain of one bundle is hedged when another holder would finish it hedgeGain times sooner.
const hedgeGain = 2

// firstWrite is about how much of a bundle goes to the store in one write. A stream that has shown nothing may have done nearly that.
const firstWrite = 2 * bundle.ChunkBytes

// Streams remembers the latest drains of single bundles, to tell what a hedge would gain.
type Streams struct {
	rates []float64 // bytes a second
	ends  []time.Time
	// Of the same, mostly the latest: what the store took of them, and how long they lasted.
	stored, seconds float64
}

const remembered = 32

// Finished takes in a drain that has ended well.
func (s *Streams) Finished(t *Task, now time.Time) {
	from := max(0, len(s.rates)-remembered+1)
	s.rates = append(s.rates[from:], t.rateOf(t.Bundle().Bytes+1, now))
	s.ends = append(s.ends[from:], now)
	const kept = 1 - 1.0/remembered
	s.stored, s.seconds = s.stored*kept+float64(t.stored), s.seconds*kept+t.age(now).Seconds()
}

func (t *Task) rateOf(bytes int64, now time.Time) float64 {
	return float64(bytes) / max(t.age(now), time.Millisecond).Seconds()
}

// Lagging reports whether a fresh start elsewhere would clearly beat t. If most streams beside t are as slow,
// it is the store that has slowed, and a hedge would only halve their rate. A stream shows no progress while it is younger than unheard.
// A drain that shows none for deadline is left for another.
func (s *Streams) Lagging(t *Task, tasks []*Task, now time.Time, unheard, deadline time.Duration) bool {
	if len(s.rates) == 0 || t.Held() || s.feedsTheStore(t, now) {
		return false
	}
	age, size := t.age(now), float64(t.Bundle().Bytes)
	done := max(t.done, 1)
	if t.done == 0 && age < deadline/4 { // which leaves a hedge the time to end
		done = min(t.Bundle().Bytes+1, firstWrite)
	}
	left := (size - float64(done)) / t.rateOf(done, now)
	beatenAt := func(rate float64) bool {
		fresh := size / rate
		return (age-unheard).Seconds() >= fresh/4 && (left > hedgeGain*fresh || age.Seconds() > hedgeGain*hedgeGain*fresh+1)
	}
	if !beatenAt(median(s.rates)) {
		return false
	}
	beside := s.ratesBeside(t, tasks, now)
	return len(beside) == 0 || beatenAt(median(beside))
}

// HeldBackByGateway reports whether the other streams at t's gateway are nearly as slow, while some use another.
// Its node is then not at fault, and the gateway needs the stream to work off its share.
func HeldBackByGateway(t *Task, tasks []*Task, now time.Time) bool {
	var rates []float64
	elsewhere := false
	for _, other := range tasks {
		if other.Kind != pb.Task_DRAIN || other.ended || other.Held() || other.Node == t.Node {
			continue
		} else if other.gateway != t.gateway {
			elsewhere = true
		} else {
			rates = append(rates, other.rateOf(other.done, now))
		}
	}
	return elsewhere && len(rates) > 0 && hedgeGain*t.rateOf(t.done, now) > median(rates)
}

// feedsTheStore reports whether the store gets nearly as much from t as from a usual stream. A bundle that packs
// worse than the rest then only seems slow, and would be as slow from any holder.
func (s *Streams) feedsTheStore(t *Task, now time.Time) bool {
	return t.stored > 0 && hedgeGain*t.rateOf(t.stored, now)*s.seconds > s.stored
}

// median returns the higher of two middle ones.
func median(rates []float64) float64 { return slices.Sorted(slices.Values(rates))[len(rates)/2] }

// ratesBeside returns the rates of the streams that have ended since t began, and of other nodes' that still run.
func (s *Streams) ratesBeside(t *Task, tasks []*Task, now time.Time) (rates []float64) {
	for i, end := range s.ends {
		if end.After(t.started) {
			rates = append(rates, s.rates[i])
		}
	}
	for _, other := range tasks {
		if other.Kind == pb.Task_DRAIN && !other.ended && !other.Held() && other.Node != t.Node {
			rates = append(rates, other.rateOf(max(other.done, 1), now))
		}
	}
	return rates
}
