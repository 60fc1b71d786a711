package commands

import (
	"slices"
	"time"

	"halyard.example/kedge/internal/base/errcode"
	"halyard.example/kedge/internal/control/coordinator/term"
	"halyard.example/kedge/internal/control/timing"
	"halyard.example/kedge/internal/format/pb"
)

// verify first looks for what was lost, and then reads every copy of the rest.
func (d *Desk) verify(r *request) (poll, error) {
	id, asked := r.command.Id, d.term.Now()
	if _, err := d.cat.Named(r.command, d.reach()); id != 0 && err != nil {
		return nil, err
	}
	var read time.Time
	return func() *pb.Answer {
		if r.verification == nil {
			checkpoints := slices.DeleteFunc(slices.Clone(d.cat.Checkpoints), func(k *pb.Checkpoint) bool {
				return !d.confirmer.Visible(k) || id != 0 && k.Record.Id != id
			})
			if d.inspector.Searching(checkpoints, asked) {
				return nil
			} else if d.cat.Find(id).Lost() {
				return failure(errcode.New(errcode.Lost, "checkpoint %d is lost; `kedge list` shows the others", id))
			}
			r.verification = d.inspector.NewVerification(slices.DeleteFunc(checkpoints, (*pb.Checkpoint).Lost))
		}
		if !d.inspector.Step(r.verification) || slices.ContainsFunc(d.cat.Checkpoints, d.cat.AwaitsMendingEntry) {
			return nil
		}
		// What it has found is told even if nothing can record it.
		if read = term.Earliest(read, d.term.Now()); !d.confirmer.FlawsRecorded() && d.term.Since(read) < timing.StoreRead {
			return nil
		}
		all := slices.DeleteFunc(d.reporter.List(), func(info *pb.CheckpointInfo) bool { return id != 0 && info.Id != id })
		return &pb.Answer{Findings: r.verification.Findings(), Checkpoints: all}
	}, nil
}
