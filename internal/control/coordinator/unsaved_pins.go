package coordinator

import (
	"slices"
	"time"

	"halyard.example/kedge/internal/format/pb"
)

// unsavedPins returns the pinned calls that every rank of the current run has made, and that would end with the run.
func (c *Coordinator) unsavedPins() (pins []*pb.Outcome) {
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
		if a.pin && a.skip == nil && a.captured == int(run.Size) && c.cat.Outcome(a.seq) == nil {
			pins = append(pins, &pb.Outcome{Seq: a.seq, Step: a.step})
		}
	}
	return pins
}

// savingPin reports whether a pin that was taken before the time asked is still getting on.
func (c *Coordinator) savingPin(asked time.Time) bool {
	return c.still(c.saves, asked) < c.attemptDeadline() &&
		slices.ContainsFunc(c.unsavedPins(), func(o *pb.Outcome) bool { return !c.timelines[o.Seq].after(asked) })
}

// missUnsavedPins comes before whatever ends the current run.
func (c *Coordinator) missUnsavedPins() {
	for _, o := range c.unsavedPins() {
		o.Skip = &pb.Skip{Cause: "replaced", Detail: "its run was ended before the checkpoint was saved"}
		c.missPin(o)
	}
}
