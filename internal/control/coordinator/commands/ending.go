package commands

import (
	"slices"

	"halyard.example/kedge/internal/base/errcode"
	"halyard.example/kedge/internal/control/catalog"
	"halyard.example/kedge/internal/format/pb"
)

// The agents end soon after the last drain's last look at the pins. The log puts that look and each pin in order, so a pin is either drained or refused.

// thenEnd takes in the success of the last drain, in the step that answers it.
func (d *Desk) thenEnd(r *request, drain poll) poll {
	return func() *pb.Answer {
		answer := drain()
		if answer == nil || answer.Error != "" || !r.command.Last || d.ending {
			return answer
		}
		if d.ending = true; slices.ContainsFunc(d.cat.Checkpoints, func(k *pb.Checkpoint) bool { return !k.Durable() }) {
			d.term.Event(&pb.Event{Kind: "ending", Detail: "the last drain is over, so only durable checkpoints can be pinned until the next run"})
		}
		return answer
	}
}

// heedEnding takes that from the log, so that the next leader knows of it too. e may be nil.
func (d *Desk) heedEnding(e *pb.Event) {
	d.ending = e.GetKind() == "ending" || d.ending && e.GetKind() != "run"
}

// refuseLatePins fails if a command would pin a checkpoint that no drain is going to bring to the store.
func (d *Desk) refuseLatePins(change *catalog.Change) error {
	if !d.ending {
		return nil
	}
	for _, entry := range change.Entries {
		ids := []uint64{entry.GetPin()}
		for _, hold := range entry.GetCommit().GetRecord().GetHolds() {
			if hold.By == change.ID {
				ids = append(ids, hold.Id)
			}
		}
		for _, id := range ids {
			if k := d.cat.Find(id); k != nil && !catalog.Secure(k) && !d.cat.Pinned(id) {
				return errcode.New(errcode.Unreachable, "nothing was changed, since checkpoint %d (step %d) is not in the store, and the job's agents have made their last drain and are about to end; "+
					"once they have, give this command to agents on the same nodes, as with `kedge run -- kedge ...`", id, k.Record.Step)
			}
		}
	}
	return nil
}
