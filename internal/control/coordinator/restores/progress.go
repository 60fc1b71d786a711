package restores

import (
	"halyard.example/kedge/internal/control/catalog"
	"halyard.example/kedge/internal/format/pb"
)

// followRestore notes the progress of a round. Ranks may also wait for what other nodes fetch from the store.
func (rs *Restores) followRestore(r *round, t *tally) {
	total := int64(t.entered) + int64(t.restored) + t.tiers.Memory + t.tiers.Disk + t.tiers.Peer + t.tiers.Store
	before := r.read.Bytes()
	r.read.Reach(total, rs.term.Now())
	rs.restores.Add(r.read.Bytes()-before, rs.term.Now())
	// A rank waits for the reading ahead that has begun on its shard, whose bytes its own round does not count.
	coming := t.arriving
	for _, task := range rs.tasks.All() {
		if task.Kind == pb.Task_STAGE {
			coming += task.Done()
		}
	}
	rs.restores.Add(coming-r.coming, rs.term.Now())
	r.coming = coming
	for _, f := range r.resharding.fetches {
		if f.task != nil && f.task.Done() > 0 && f.task.Moved().After(rs.restores.At()) {
			rs.restores.Add(1, f.task.Moved())
		}
	}
}

// Awaited reports whether ranks wait for Kedge to restore. A restore whose bytes stand still waits for a rank.
func (rs *Restores) Awaited() bool {
	for number, r := range rs.rounds {
		choice := rs.cat.Round(number).GetChoice()
		if choice == nil || isPending(choice) && !rs.confirmer.MayTell(choice) || rs.reading(choice, r) && rs.term.Since(rs.restores.At()) <= rs.fleet.Pace().Report() {
			return true
		}
	}
	return false
}

// First returns the checkpoint that ranks are reading to begin the run from, and how many bytes they have. Until the first has asked, it is nil.
func (rs *Restores) First() (k *pb.Checkpoint, bytes int64) {
	if rs.cat.Running() == nil || rs.cat.Run.Restored != 0 {
		return nil, 0
	}
	for number, r := range rs.rounds {
		if choice := rs.cat.Round(number).GetChoice(); isPending(choice) && catalog.CallsBefore(number) == 0 && r.read.Bytes() > bytes {
			k, bytes = rs.cat.Find(choice.Id), r.read.Bytes()
		}
	}
	return k, bytes
}

// Joined reports whether every rank of the run has asked for its state.
func (rs *Restores) Joined() bool {
	for _, r := range rs.rounds {
		if r.joined {
			return true
		}
	}
	return false
}

// reading reports whether ranks may be reading what a round has chosen.
func (rs *Restores) reading(choice *pb.Choice, r *round) bool {
	return isPending(choice) && rs.term.Still(rs.restores, r.chosen) < rs.term.AttemptDeadline()
}

// isPending reports whether a round has chosen a checkpoint that its ranks have yet to restore.
func isPending(choice *pb.Choice) bool {
	return choice.GetId() != 0 && !choice.Restored && choice.Error == ""
}
