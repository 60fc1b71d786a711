package keepers

import (
	"time"

	"halyard.example/kedge/internal/base/sizing"
	"halyard.example/kedge/internal/control/placement"
	"halyard.example/kedge/internal/format/pb"
)

const (
	// guessedRate is what a keeper takes in each second, if this epoch has timed no save. The cost hardly changes with a rate that is wrong by half.
	guessedRate = 1e9
	// A drain shows its own rate once it has run for so many heartbeats. Until then, the last one's stands in.
	sampleBeats = 4
)

// Price returns what shrinking now would gain, or nil if the allocation cannot shrink yet. The gain is 0 while the store's rate is not known.
func (ke *Keepers) Price() *pb.ShrinkPrice {
	if ke.cat.Drain.Id == 0 || !ke.cat.Drain.Final || ke.fleet.Keepers.Only() || !ke.mayJudge() || ke.obstacle() != "" {
		return nil
	}
	e := placement.Ending{Nodes: len(ke.fleet.Live()), Copies: ke.fleet.CopiesWanted(), Rate: guessedRate}
	var undrained, largest int64
	for _, k := range ke.needed() {
		left := ke.copies.HealthOf(k).Bytes()
		if e.Bytes += left; !ke.boundForStore(k) {
			continue
		}
		if k.Dir != "" {
			done, all := ke.work.DrainedBytes(k)
			left = all - done
		}
		undrained, largest = undrained+left, max(largest, k.Record.Bundles[0].Bytes)
	}
	// In a save, a node takes in its own bundle and its partner's.
	if took := ke.term.SaveTime(); took > 0 && largest > 0 {
		e.Rate = 2 * float64(largest) / took.Seconds()
	}
	if rate := ke.drainRate(); rate > 0 {
		e.Drain = time.Duration(min(float64(undrained)/rate, longestDrain.Seconds()) * float64(time.Second))
	}
	// What one node can write to the store is not known. With a keeper for each stream that fills the store, the drain is no slower than now.
	count := min(e.Nodes, max(e.Best(), ke.tasks.SlotsThatSuffice()))
	gain := (e.NodeSeconds(e.Nodes) - e.NodeSeconds(count)) / float64(e.Nodes)
	return &pb.ShrinkPrice{Keepers: uint32(count), Nodes: uint32(e.Nodes), GainMs: int64(1000 * gain), GatherMs: e.Gather(count).Milliseconds(), DrainMs: e.Drain.Milliseconds()}
}

// longestDrain bounds the estimate for a store that has all but stopped.
const longestDrain = 30 * 24 * time.Hour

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
