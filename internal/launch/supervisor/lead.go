package supervisor

import (
	"cmp"
	"time"

	"halyard.example/kedge/internal/format/pb"
	"halyard.example/kedge/internal/launch/facts"
	"halyard.example/kedge/internal/launch/waits"
)

// The lead before a deadline is the sum of all that is left to do. See journal/the-lead-before-a-deadline.md.

// workLeft is what a stop would leave to do, and how long each part takes. A new leader has timed none of them, so the figures are kept here.
type workLeft struct {
	saveTakes time.Duration // 0 until one has been measured
	openSaves int

	drainTakes time.Duration // 0 until one has been measured
	unstalled  time.Duration // the same without its stall
	growth     float64       // of the newest checkpoint over the one that was measured
	pace       drainPace     // of the one under way
	projected  bool          // its time is known
	traffic    traffic
	storeError string // in the last status
	pins       int    // that have yet to drain
	owed       int    // other checkpoints that the last drain waits for
	onDisks    bool   // a save does not wait for the store
}

func (s *stopper) takeStock(status *pb.Status, run *pb.RunStatus) {
	s.noteStoreError(status.GetStoreError())
	if status == nil {
		return
	}
	s.traffic.follow(status)
	s.measure(status.Drain)
	s.saveTakes, s.openSaves = cmp.Or(time.Duration(run.GetSaveMs())*time.Millisecond, s.saveTakes), int(run.GetOpenAttempts())
	s.pins, s.owed = len(facts.UndrainedPins(status)), facts.CountOwed(status)
	if s.sameNodes && facts.Tells(status) {
		s.onDisks = facts.SavesOnDisks(status)
	}
	measured := facts.NewestDurable(status).GetBytes()
	if s.projected {
		measured = status.Drain.GetBytes()
	}
	if s.growth = 1; measured > 0 {
		s.growth = float64(facts.Newest(status).GetBytes()) / float64(measured)
	}
}

// skipsDrain reports whether the job may compute to the end. One pin drains no sooner if the job stops,
// but a second would have to take turns with the job's new checkpoints.
func (s *stopper) skipsDrain() bool { return s.onDisks && s.pins+s.owed < 2 }

// due reports whether the deadline calls for a stop by then.
func (s *stopper) due(at time.Time, step time.Duration) bool {
	return !s.deadline.IsZero() && !at.Before(s.deadline.Add(-s.drainLead()-min(step, s.wait)-s.endLead()))
}

func (s *stopper) noteStoreError(text string) {
	s.pace.failed = s.pace.failed || text != "" && s.storeError == ""
	s.storeError = text
}

// measure takes the longer of the last whole drain and the one under way, as each would have been with the store to itself.
func (s *stopper) measure(d *pb.DrainStatus) {
	last, lastStall := s.traffic.lastAlone(d), time.Duration(d.GetLastStallMs())*time.Millisecond
	projected, unstalled := s.pace.project(d)
	projected, unstalled = s.traffic.alone(max(s.traffic.once(projected), unstalled)), s.traffic.alone(unstalled)
	if s.projected = projected > 0; max(last, projected) > 0 {
		s.drainTakes = max(last, projected)
		s.unstalled = max(last-lastStall, unstalled, time.Millisecond)
	}
	// A store that takes the bytes at once and then syncs them shows no rate, but the drain takes at least as long as it has so far.
	age := s.traffic.alone(s.traffic.once(time.Duration(d.GetAgeMs()) * time.Millisecond))
	if d.GetBytesDone() > d.GetBytes()/10 && age > cmp.Or(s.drainTakes, s.deadline.Sub(s.started)/10) {
		s.drainTakes = age
	}
}

func (s *stopper) margin() time.Duration { return min(waits.MaxMargin, s.deadline.Sub(s.started)/10) }

// endLead is the time for the saves that are open, the last one, and the job's end. The margin covers those of most jobs.
func (s *stopper) endLead() time.Duration {
	return max(s.margin(), s.margin()/2+time.Duration(s.openSaves+1)*s.saveTakes*3/2)
}

// storeLead is how long before the deadline the drains of the pins, of what the store is owed, and of the last checkpoint
// have to start. Other jobs share the store, so it allows half as much again as was measured.
func (s *stopper) storeLead() time.Duration {
	if s.skipsDrain() {
		return s.margin() / 4 // for the last copies to reach the disks
	}
	unmeasured := s.deadline.Sub(s.started) / 10
	allow := func(measured time.Duration) time.Duration { return cmp.Or(measured*3/2, unmeasured) }
	// A stall makes one drain long and leaves many waiting, so it counts once.
	forPins := time.Duration(s.pins) * allow(s.unstalled)
	if s.unstalled == 0 { // they are draining, so a measure will come
		forPins = min(forPins, max(4*unmeasured, time.Duration(s.pins)*s.drainTakes*3/2))
	}
	// The time of a small drain is mostly fixed costs, so it says no more of a far larger one than no measure does.
	grown := time.Duration(min(float64(s.drainTakes)*s.growth, float64(unmeasured)))
	lead := allow(max(s.drainTakes, grown)) + forPins + time.Duration(s.owed)*s.unstalled*3/2
	if s.drainTakes > 0 {
		lead += s.margin() / 2
	}
	return lead
}
