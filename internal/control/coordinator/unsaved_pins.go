package coordinator

import (
	"slices"
	"time"

	"halyard.example/kedge/internal/format/pb"
	"halyard.example/kedge/internal/format/ranks"
)

// unsavedPins returns the current run's pinned calls that would end with it. It counts a call that so many ranks have made.
func (c *Coordinator) unsavedPins(callers int) (pins []*pb.Outcome) {
	run := c.cat.Running()
	if run == nil {
		return nil
	}
	for _, k := range c.cat.Checkpoints {
		if r := k.Record; !k.Saved && r.Pin && r.Run == run.Origin {
			pins = append(pins, &pb.Outcome{Seq: r.Seq, Step: r.Step})
		}
	}
	for _, a := range c.attempts {
		if a.pin && a.skip == nil && a.captured >= callers && c.cat.Outcome(a.seq) == nil {
			pins = append(pins, &pb.Outcome{Seq: a.seq, Step: a.step})
		}
	}
	return pins
}

// savingPin reports whether a pin that was taken before the time asked is still getting on.
func (c *Coordinator) savingPin(asked time.Time) bool {
	return c.still(c.saves, asked) < c.attemptDeadline() &&
		slices.ContainsFunc(c.unsavedPins(int(c.cat.Run.GetSize())), func(o *pb.Outcome) bool { return !c.timelines[o.Seq].after(asked) })
}

// missUnsavedPins comes before whatever ends the current run.
func (c *Coordinator) missUnsavedPins() {
	present := 0 // a node that has died cannot say that its ranks made the call
	for _, p := range c.parts {
		present += ranks.Count(p.Ranks)
	}
	for _, o := range c.unsavedPins(present) {
		o.Skip = &pb.Skip{Cause: "replaced", Detail: "its run was ended before the checkpoint was saved"}
		c.missPin(o)
	}
}
