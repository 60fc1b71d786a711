package attempts

import (
	"slices"

	"halyard.example/kedge/internal/control/coordinator/fleet"
	"halyard.example/kedge/internal/format/pb"
)

// StepSaves marks commits saved, in order, once their records are kept in two
// domains, and beside their first bundles. Record holders get a record only after it is confirmed, so an epoch that was
// replaced leaves nothing for a later one to adopt.
func (at *Attempts) StepSaves() {
	for _, k := range at.cat.Checkpoints {
		if k.Saved() {
			continue
		}
		if k.Version > at.confirmer.Confirmed() || !at.confirmer.Recorded(k) || !at.confirmer.Vouched(k) {
			if slices.ContainsFunc(at.fleet.Live(), func(n *fleet.Node) bool { return at.roles.HoldsRecords(n) && n.Up().Unsynced }) {
				at.roles.PlaceAgain()
			}
			at.routeViaStore(k)
			return
		}
		if k.ViaStore() {
			at.term.Log(&pb.Entry{Op: &pb.Entry_ViaStore_{ViaStore: &pb.Entry_ViaStore{Id: k.Record.Id, Off: true}}})
		}
		at.term.Log(&pb.Entry{Op: &pb.Entry_Save{Save: k.Record.Id}})
		at.announceSave(k)
	}
}

// AnnounceStored tells of the checkpoints that were saved by becoming durable.
func (at *Attempts) AnnounceStored() {
	at.unannounced = slices.DeleteFunc(at.unannounced, func(k *pb.Checkpoint) bool {
		if k.Durable() {
			at.announceSave(k)
		}
		return k.Durable()
	})
}

// inheritAnnouncements takes over those for which the last leader had no leave yet.
func (at *Attempts) inheritAnnouncements() {
	told := at.term.LastSave().GetId()
	for _, k := range at.cat.Checkpoints {
		id := k.Record.Id
		if _, ok := at.confirmer.Reportable(id); !ok && k.Saved() && id > told && !at.cat.Inherited(id) {
			at.announceSave(k)
		}
	}
}

func (at *Attempts) announceSave(k *pb.Checkpoint) {
	if k.Record.Run != 0 {
		event := &pb.Event{Id: k.Record.Id, Step: k.Record.Step}
		for _, b := range k.Record.Bundles {
			event.Bytes += b.Bytes
		}
		if t := at.timelines[k.Record.Seq]; t != nil && k.Record.Run == at.cat.Run.Origin {
			event.TookMs, event.PauseUs, event.SlowdownUs = at.term.Since(t.called).Milliseconds(), t.pauseUs, t.slowdownUs
		}
		at.confirmer.Announce(pb.Checkpoint_SAVED, event)
	}
}
