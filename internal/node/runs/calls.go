package runs

import (
	"context"
	"maps"
	"slices"

	"halyard.example/kedge/internal/format/pb"
)

// reportedPins is how many pinned calls a run remembers. It reports each that is skipped for as long, since
// a leader may miss the flag, or end before the store knows.
const reportedPins = 16

// notePin notes that a rank made call seq with KEDGE_PIN, even if that call is settled already.
func (r *run) notePin(seq uint64, step int64) {
	if r.pins[seq] = step; len(r.pins) > reportedPins {
		delete(r.pins, slices.Min(slices.Collect(maps.Keys(r.pins))))
	}
}

// awaitDebt holds a pinned call until the leader has recorded that the job owes the pin, or skips it.
func (at *attempt) awaitDebt(ctx context.Context) {
	r := at.run
	settled := func() bool { return at.skip != nil || at.outcome != nil || slices.Contains(r.orders.OwedPins, at.seq) }
	if r.host.Await(ctx, settled) != nil {
		at.Fail("stalled", "a rank on node %s gave up waiting for the leader to record its pin; see `kedge status`", r.host.Name)
	}
	at.recorded = at.recorded || slices.Contains(r.orders.OwedPins, at.seq) && !slices.Contains(r.orders.UnrecordedPins, at.seq)
}

// PinRecorded implements snapshot.Rank.
func (k *rank) PinRecorded() bool {
	k.host.Lock()
	defer k.host.Unlock()
	return k.last != nil && k.last.recorded
}

// notePin follows join. A missed pin has the step of a rank that asked for it, since kedge_skip has none.
func (at *attempt) notePin(pin bool, step int64) {
	if pin && !at.pin && at.skip != nil {
		at.step = step
	}
	at.pin = at.pin || pin
}

func (r *run) missedPins() (missed []*pb.Outcome) {
	for _, seq := range slices.Sorted(maps.Keys(r.pins)) {
		if skip := r.outcome(seq).GetSkip(); skip != nil {
			missed = append(missed, &pb.Outcome{Seq: seq, Step: r.pins[seq], Skip: skip})
		}
	}
	return missed
}

// noteCall makes the run's call seq the node's last, unless the run has made a later one.
func (r *run) noteCall(seq uint64) {
	if last := r.host.lastCall; last.GetRun() != r.id || seq > last.Seq {
		r.host.lastCall = &pb.LastCall{Run: r.id, Seq: seq}
	}
}

// settleLastCall gives the node's last call its outcome, if it is this run's.
func (r *run) settleLastCall() {
	last := r.host.lastCall
	if last.GetRun() != r.id {
		return
	}
	outcome := r.outcome(last.Seq)
	if outcome == nil && r.refused != nil {
		outcome = &pb.Outcome{Seq: last.Seq, Skip: &pb.Skip{Cause: "replaced", Detail: r.refused.Error()}}
	}
	r.host.lastCall = &pb.LastCall{Run: r.id, Seq: last.Seq, Outcome: outcome}
}
