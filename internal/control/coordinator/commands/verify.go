package commands

import (
	"slices"
	"time"

	"halyard.example/kedge/internal/base/errcode"
	"halyard.example/kedge/internal/control/coordinator/copies"
	"halyard.example/kedge/internal/control/coordinator/term"
	"halyard.example/kedge/internal/control/timing"
	"halyard.example/kedge/internal/format/pb"
)

// verifyTries bounds how often a verify begins anew with the checkpoints that have come, if all that it meant to read have gone.
const verifyTries = 3

// verify first looks for what was lost, and then reads every copy of the rest. It vouches only for those that it has read whole.
func (d *Desk) verify(r *request) (poll, error) {
	id, asked := r.command.Id, d.term.Now()
	if _, err := d.cat.Named(r.command, d.reach()); id != 0 && err != nil {
		return nil, err
	}
	if r.command.Last && len(d.toVerify(r.command)) == 0 {
		return answer(&pb.Answer{}), nil
	}
	var read time.Time
	var all *series
	tries := 0
	return func() *pb.Answer {
		if all == nil {
			if d.inspector.Searching(d.toVerify(r.command), asked) {
				return nil
			} else if d.cat.Find(id).Lost() {
				return failure(errcode.New(errcode.Lost, "checkpoint %d is lost; `kedge list` shows the others", id))
			}
			all = &series{desk: d, request: r, subjects: map[uint64]*subject{}}
		}
		for {
			if !all.step() {
				return nil
			}
			next := all.drainedSince()
			if len(next) == 0 && tries < verifyTries && !all.anyRead() {
				next, tries = slices.DeleteFunc(d.toVerify(r.command), (*pb.Checkpoint).Lost), tries+1
			}
			if len(next) == 0 && r.verification != nil {
				break
			}
			all.begin(next)
		}
		if slices.ContainsFunc(d.cat.Checkpoints, d.cat.AwaitsMendingEntry) {
			return nil
		}
		// What it has found is told even if nothing can record it.
		if read = term.Earliest(read, d.term.Now()); !d.confirmer.FlawsRecorded() && d.term.Since(read) < timing.StoreRead {
			return nil
		}
		return all.answer(slices.DeleteFunc(d.reporter.List(), func(info *pb.CheckpointInfo) bool { return id != 0 && info.Id != id }))
	}, nil
}

// toVerify returns the checkpoints that a command means.
func (d *Desk) toVerify(command *pb.Command) []*pb.Checkpoint {
	return slices.DeleteFunc(slices.Clone(d.cat.Checkpoints), func(k *pb.Checkpoint) bool {
		return !d.confirmer.Visible(k) || command.Id != 0 && k.Record.Id != command.Id || command.Last && !d.leavesWithAgents(k)
	})
}

// leavesWithAgents reports whether k is to be read back before the nodes drop it, and some of its last copies are in a diskless agent's memory.
func (d *Desk) leavesWithAgents(k *pb.Checkpoint) bool {
	return k.Durable() && d.collector.ReadsBack(k.Record.Id) && slices.ContainsFunc(k.Record.Bundles, func(b *pb.Bundle) bool {
		holders := d.copies.Holders(b)
		return len(holders) > 0 && !slices.ContainsFunc(holders, func(h copies.Held) bool { return !h.Node.Hello().Diskless })
	})
}
