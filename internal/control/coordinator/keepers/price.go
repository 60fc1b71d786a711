package keepers

import (
	"slices"
	"time"

	"halyard.example/kedge/internal/base/sizing"
	"halyard.example/kedge/internal/control/coordinator/fleet"
	"halyard.example/kedge/internal/control/placement"
	"halyard.example/kedge/internal/format/pb"
)

const (
	// guessedRate is what a keeper takes in each second, if this epoch has timed no save. The cost hardly changes with a rate that is wrong by half.
	guessedRate = 1e9
	// A keeper is taken to fetch bundlesPerSave in the time of a save. That is hopeful, since keepers can be added later at no cost, but not taken away.
	bundlesPerSave = 4
	// A drain or a gathering shows its own rate once it has run for so many heartbeats.
	sampleBeats = 4
)

// Price returns what shrinking now would gain, or nil if it is too early to say. The gain is 0 while the store's rate is not known.
func (ke *Keepers) Price() *pb.ShrinkPrice {
	if ke.cat.Drain.Id == 0 || !ke.cat.Drain.Final || ke.fleet.Keepers.Only() || !ke.mayJudge() {
		return nil
	} else if why := ke.obstacle(); why != "" {
		return &pb.ShrinkPrice{Obstacle: why}
	}
	e := placement.Ending{Nodes: len(ke.fleet.Live()), Copies: ke.fleet.CopiesWanted(), Rate: guessedRate, Drain: ke.drainLeft()}
	var largest int64
	for _, k := range ke.needed() {
		e.Bytes, largest = e.Bytes+ke.copies.HealthOf(k).Bytes(), max(largest, k.Record.LargestBundleBytes())
	}
	if took := ke.term.SaveTime(); took > 0 && largest > 0 {
		e.Rate = bundlesPerSave * float64(largest) / took.Seconds()
	}
	// What one node can write to the store is not known. With a keeper for each stream that fills the store, the drain is no slower than now.
	count := min(e.Nodes, max(e.Best(), ke.tasks.SlotsThatSuffice()))
	gain := (e.NodeSeconds(e.Nodes) - e.NodeSeconds(count)) / float64(e.Nodes)
	return &pb.ShrinkPrice{Keepers: uint32(count), Nodes: uint32(e.Nodes), GainMs: int64(1000 * gain), GatherMs: e.Gather(count).Milliseconds(), DrainMs: e.Drain.Milliseconds()}
}

// longestDrain bounds the estimate for a store that has all but stopped.
const longestDrain = 30 * 24 * time.Hour

// drainLeft returns how long the store will need for all that the end waits for, or 0 if that is not known.
func (ke *Keepers) drainLeft() time.Duration {
	rate, undrained := ke.drainRate(), int64(0)
	if rate == 0 {
		return 0
	}
	for _, k := range ke.needed() {
		switch {
		case !ke.boundForStore(k):
		case k.Dir == "":
			undrained += ke.copies.HealthOf(k).Bytes()
		default:
			done, all := ke.work.DrainedBytes(k)
			undrained += all - done
		}
	}
	return time.Duration(min(float64(undrained)/rate, longestDrain.Seconds()) * float64(time.Second))
}

// drainRate returns the checkpoints' bytes that the store takes in a second, or 0.
func (ke *Keepers) drainRate() float64 {
	drain := ke.work.DrainStatus()
	age := ke.term.Since(time.UnixMilli(ke.cat.Drain.StartedUnixMs))
	sampled := age >= sampleBeats*ke.fleet.Pace().Heartbeat
	switch took := drain.LastTookMs - drain.LastStallMs; {
	case sampled && drain.BytesPerS > 0:
		return float64(drain.BytesPerS)
	case took > 0:
		return 1000 * float64(drain.Bytes) / float64(took)
	case sampled: // no stream has ended its first write, so the rate is at most this
		return float64(max(1, drain.SlotsBusy)) * sizing.LeastWindow / age.Seconds()
	}
	return 0
}

// sample is how far one choice of keepers had come at some time.
type sample struct {
	of    *pb.Keepers
	at    time.Time
	moved int64
}

// Keepers are added only if that saves one part in leastSaving of the node-hours that are left.
const leastSaving = 50

// wantedNow returns the number of keepers that costs the least, by the rate at which they have lately gathered.
func (ke *Keepers) wantedNow(chosen *pb.Keepers) uint32 {
	last := ke.sample
	if !chosen.Grows || last.of == chosen && ke.term.Since(last.at) < sampleBeats*ke.fleet.Pace().Heartbeat {
		return chosen.Wanted
	}
	// Once a keeper has begun all of its bundles, the rate falls for want of work, and none is left for a newcomer.
	ending := slices.ContainsFunc(ke.fleet.Live(), func(n *fleet.Node) bool { return len(ke.plan.queues[n]) == 0 && !ke.doubted(n) })
	if ke.sample = (sample{chosen, ke.term.Now(), ke.moved()}); last.of != chosen || ke.sample.moved <= last.moved || ending {
		return chosen.Wanted
	}
	done, all := ke.progress()
	count, leavers := len(chosen.Names), len(ke.fleet.Keepers.Leavers())
	e := placement.Ending{Nodes: count + leavers, Copies: 1, Rate: float64(ke.sample.moved-last.moved) / ke.term.Since(last.at).Seconds() / float64(count), Drain: ke.drainLeft()}
	e.Bytes = (all - done) / int64(max(1, leavers)) * int64(e.Nodes) // of which the keepers have their share
	best := min(e.Best(), int(chosen.Most))
	if best <= count || e.NodeSeconds(count)-e.NodeSeconds(best) <= e.NodeSeconds(count)/leastSaving {
		return chosen.Wanted
	}
	return uint32(best)
}
