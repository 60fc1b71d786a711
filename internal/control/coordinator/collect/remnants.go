package collect

import (
	"slices"

	"halyard.example/kedge/internal/control/coordinator/copies"
	"halyard.example/kedge/internal/control/coordinator/fleet"
	"halyard.example/kedge/internal/format/pb"
)

// A checkpoint whose holders have stayed away is whole again if they return. So what is left of it goes only once a
// call has really found no room, and after the copies that the store has.

// remnant reports whether k has lost some of its holders before its drain, and the job has a newer checkpoint.
func (co *Collector) remnant(k *pb.Checkpoint) bool {
	if k.InStore() || !co.copies.Lost(k) || co.Pinned(k.Record.Id) || co.leftBehind(k) {
		return false
	}
	newest, _ := co.cat.Choose(co.copies.Whole)
	return k.Record.Id < newest.GetRecord().GetId()
}

// shedOldestRemnant gives up one that has a bundle in the way, and reports whether there was any.
func (co *Collector) shedOldestRemnant(local map[uint64]bool, inTheWay func(*pb.Bundle) bool) bool {
	for _, k := range co.cat.Checkpoints {
		if local[k.Record.Id] && co.remnant(k) && slices.ContainsFunc(k.Record.Bundles, inTheWay) {
			co.shedRemnant(k, local)
			return true
		}
	}
	return false
}

func (co *Collector) shedRemnant(k *pb.Checkpoint, local map[uint64]bool) {
	co.shedCopies(k, local)
	co.term.Event(&pb.Event{Kind: "lost", Id: k.Record.Id, Step: k.Record.Step, Detail: "the nodes need the room, so they drop what is left of this checkpoint, whose other holders are gone"})
}

// cramps reports whether the job has left most of k's holders behind, and one of the few others has no room for the next checkpoint.
// That cannot wait for a refusal, by which time that node's share has gone to fill another.
func (co *Collector) cramps(k *pb.Checkpoint) bool {
	if co.cat.Running() == nil || co.copies.HealthOf(k).Held() == 0 {
		return false
	}
	gone, left, full := map[string]bool{}, map[string]bool{}, false
	for _, b := range k.Record.Bundles {
		for _, name := range b.Holders {
			if co.fleet.Named(name) == nil {
				gone[name] = true
			} else {
				left[name] = true
			}
		}
		full = full || slices.ContainsFunc(co.copies.OwnHolders(b), func(h copies.Held) bool { return !fleet.Roomy(h.Node, b) })
	}
	return full && len(gone) > len(left)
}
