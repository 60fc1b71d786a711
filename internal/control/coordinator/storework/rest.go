package storework

import (
	"math"
	"slices"
	"time"

	"halyard.example/kedge/internal/control/coordinator/fleet"
	"halyard.example/kedge/internal/control/timing"
	"halyard.example/kedge/internal/format/pb"
)

// A drain takes time from the ranks of full nodes, so it rests while the job runs well and nothing depends on the store. Each rest
// follows a whole drain that this leader has measured. Any trouble ends it, and only the next such drain begins another.
type restState struct {
	resting  bool          // in this step
	since    time.Time     // when the last checkpoint to be drained was taken
	period   time.Duration // from then until the next drain; 0 if that may not wait
	refusals uint64        // of all nodes, as the rest began

	// These add up the bundles of the drain in hand.
	heldUp, streamed time.Duration
}

// calmEvents are those of a job with no trouble.
var calmEvents = []string{"saved", "drain", "durable"}

// wakeAtTrouble sees every entry.
func (w *Work) wakeAtTrouble(entry *pb.Entry) {
	if event := entry.GetEvent(); event != nil && !slices.Contains(calmEvents, event.Kind) {
		w.period = 0
	}
}

// planRest takes in the end of k's drain.
func (w *Work) planRest(k *pb.Checkpoint) {
	if w.period = 0; w.headStart || k.Record.Id < w.cat.Next.Floor {
		return // part of a drain is no measure, and an old checkpoint leaves the lag as it was
	}
	// Streams that work on the same beat hold the job up together, for as long as the slowest does.
	streams := max(1, w.streamed.Seconds()/max(w.lastDrain, time.Millisecond).Seconds())
	cost := time.Duration(float64(w.heldUp) / math.Sqrt(streams))
	age := max(w.lastDrain, w.term.Since(time.UnixMilli(k.Record.TakenUnixMs))) // another leader's clock may have dated it
	w.since, w.refusals = w.term.Now().Add(-age), w.countRefusals()
	// A young job is the likeliest to fail, so the period at most doubles the time for which this leader has seen it work.
	w.period = min(timing.DrainPeriod(cost, w.lastDrain, w.durableWithin()), w.since.Sub(w.term.Started()))
}

func (w *Work) durableWithin() time.Duration {
	return time.Duration(w.term.Settings().DurableWithinMs) * time.Millisecond
}

// restLeft returns how long the next drain may still wait. Each period of the rule's spacings must get a checkpoint.
func (w *Work) restLeft() time.Duration {
	period := w.cat.Rule().Within(w.period)
	if period <= 0 {
		return 0
	}
	return max(0, period-w.term.Since(w.since))
}

// mayRest reports whether the drain of next may wait.
func (w *Work) mayRest(next *pb.Checkpoint) bool {
	if w.restLeft() == 0 || !w.jobRunsWell() || w.storeIsNeeded(next) {
		w.period = 0
	}
	return w.period > 0
}

// jobRunsWell reports whether all ranks compute, with nodes that have room for them. Otherwise a drain is cheap, or frees room.
func (w *Work) jobRunsWell() bool {
	run := w.cat.Running()
	whole := run != nil && !run.Stop && w.runs.ConnectedRanks() >= run.Size
	squeezed := func(n *fleet.Node) bool {
		return n.MemoryRoom() > 0 && n.Up().GetReport().GetUsage().GetMemoryUsed() > n.MemoryRoom()
	}
	return whole && !w.cat.HasDonors() && w.countRefusals() == w.refusals && !slices.ContainsFunc(w.fleet.Live(), squeezed)
}

// storeIsNeeded reports whether more than the age of the newest durable checkpoint depends on a drain.
func (w *Work) storeIsNeeded(next *pb.Checkpoint) bool {
	needsStore := func(k *pb.Checkpoint) bool { return w.cat.Drainable(k) && (k.ViaStore() || w.cat.Pinned(k.Record.Id)) }
	if slices.ContainsFunc(w.cat.Checkpoints, needsStore) || len(w.cat.Policy().Owed(w.copies.Whole)) > 0 {
		return true
	}
	durable := w.cat.Find(w.cat.Next.Floor)
	return !next.Saved() || durable == nil || !w.copies.Whole(durable)
}

func (w *Work) countRefusals() (all uint64) {
	for _, n := range w.fleet.Live() {
		all += n.Up().GetReport().GetUsage().GetRefusals()
	}
	return all
}
