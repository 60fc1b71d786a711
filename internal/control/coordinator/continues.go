package coordinator

import (
	"fmt"
	"slices"

	"halyard.example/kedge/internal/format/pb"
)

// discontinued returns a skip if a would push out saved work that its run does not
// continue, unless every rank has allowed that. Only a run's first save is in question.
func (c *Coordinator) discontinued(run *pb.Run, a *attempt) *pb.Skip {
	var why string
	switch {
	case run.Branches && a.step < run.Verdict.Step:
		why = fmt.Sprintf("this run restored step %d, but its checkpoint is of step %d. Go on from the step that kedge_restore gives", run.Verdict.Step, a.step)
	case run.Continues || run.Verdict != nil || slices.ContainsFunc(c.cat.Checkpoints, func(k *pb.Checkpoint) bool { return k.Record.Run == run.Origin }):
		return nil
	default:
		why = "this run has not restored it. Call kedge_restore on every rank before the first checkpoint, or use another store"
	}
	newest := c.newestSaved()
	for _, p := range a.pieces {
		// Until its bundle is sealed, a node may not have heard from all of its ranks.
		if p.Bundle != nil && p.Replaces < max(newest.GetId(), 1) {
			work := "saved work"
			if newest != nil {
				work = fmt.Sprintf("checkpoint %d (step %d)", newest.Id, newest.Step)
			}
			return &pb.Skip{Cause: "unrestored", Detail: fmt.Sprintf(
				"the checkpoint would push out %s of job %q, and %s; if you mean to replace that work, launch with KEDGE_REPLACE=%d",
				work, run.Job, why, max(newest.GetId(), 1))}
		}
	}
	return nil
}

// newestSaved returns the record of the newest saved checkpoint, or nil. A lost one may yet be found again.
func (c *Coordinator) newestSaved() (record *pb.Record) {
	for _, k := range c.cat.Checkpoints {
		if k.Saved {
			record = k.Record
		}
	}
	return record
}
