package attempts

import (
	"fmt"
	"slices"

	"halyard.example/kedge/internal/format/pb"
)

// branchesFrom returns the checkpoint that a descends from, if that is a restored one, and so may not be the newest.
// A command has restored nothing itself, so its ranks must all name what the one before it did.
func branchesFrom(run *pb.Run, a *Attempt) (id uint64, branches bool) {
	namesAnother := func(p Piece) bool { return p.Bundle != nil && p.Replaces != run.HandedOn }
	if !run.Branches && run.HandedOn != 0 && !slices.ContainsFunc(a.pieces, namesAnother) {
		return run.HandedOn, true
	}
	return run.Restored, run.Branches
}

// discontinued returns a skip if a would push out saved work that it does not continue, unless every rank has allowed that.
func (at *Attempts) discontinued(run *pb.Run, a *Attempt) *pb.Skip {
	// The user's word has to cover the work that the run found. It cannot name what the run has saved since.
	var own *pb.Record
	found := uint64(1)
	if k := at.cat.Find(run.Restored); k == nil || k.Record.Run != run.Origin {
		found = max(found, run.Restored)
	}
	for _, k := range at.cat.Checkpoints {
		if k.Record.Run == run.Origin {
			own = k.Record
		} else if k.Saved() {
			found = max(found, k.Record.Id)
		}
	}
	var why string
	switch _, branches := branchesFrom(run, a); {
	case run.Branches && a.step < run.Verdict.Step:
		why = fmt.Sprintf("this run restored step %d, but its checkpoint is of step %d. Go on from the step that the restore gives", run.Verdict.Step, a.step)
	case !run.Branches && own != nil && a.step < own.Step:
		why = fmt.Sprintf("this run has gone back from step %d to step %d. Give each checkpoint a step that is no lower than the last", own.Step, a.step)
	case run.Continues || run.Verdict != nil || own != nil || branches:
		return nil
	default:
		why = "this run has not restored it. Restore it on every rank before the first checkpoint, or use another store"
	}
	for _, p := range a.pieces {
		// Until its bundle is sealed, a node may not have heard from all of its ranks.
		if p.Bundle != nil && p.Replaces < found {
			work, newest := "saved work", at.runs.NewestSaved()
			if own.GetId() > newest.GetId() {
				newest = own
			}
			if newest != nil {
				work = fmt.Sprintf("checkpoint %d (step %d)", newest.Id, newest.Step)
			}
			return &pb.Skip{Cause: "unrestored", Detail: fmt.Sprintf(
				"the checkpoint would push out %s of job %q, and %s; if you mean to replace that work, launch with KEDGE_REPLACE=%d",
				work, run.Job, why, max(newest.GetId(), found))}
		}
	}
	return nil
}
