package catalog

import (
	"slices"

	"halyard.example/kedge/internal/format/pb"
)

// Diskless nodes have no room for two copies of a checkpoint that stays only for its drain. It is thinned: to the job it is
// as good as deleted, but one copy stays for as long as the drain goes on. If that ends well, the checkpoint comes back as durable.

// Thinning returns the entry that thins the checkpoint in the drain, or nil unless the drain alone keeps it.
func (c Policy) Thinning(r Retention) *pb.Entry {
	k := c.cat().Find(c.Drain.Id)
	if k == nil || k.Stage != pb.Checkpoint_SAVED || k.SingleCopy() || k.ViaStore() || k == c.cat().RollbackSource() ||
		!slices.Contains(r.reasons, reasons{id: k.Record.Id, draining: true}) {
		return nil
	}
	// A rollback has its source's bundles.
	if slices.ContainsFunc(c.Checkpoints, func(other *pb.Checkpoint) bool {
		return other != k && r.Local[other.Record.Id] && SameData(k, other)
	}) {
		return nil
	}
	return Upkeep(&pb.Upkeep{Op: &pb.Upkeep_Thin{Thin: k.Record.Id}})
}

// Unthinning returns the entry that takes back a thinned checkpoint, if a restore has fallen back to one or Kedge has pinned it. It is then repaired like any other.
func (c Policy) Unthinning() *pb.Entry {
	for _, k := range c.Checkpoints {
		if id := k.Record.Id; k.SingleCopy() && (c.cat().Pinned(id) || id == c.Run.GetChosen()) {
			return Upkeep(&pb.Upkeep{Op: &pb.Upkeep_Unthin{Unthin: id}})
		}
	}
	return nil
}

// Lasting returns the checkpoints that the store lacks, and that will need all their copies even after the next save.
func (c Policy) Lasting(r Retention) (lasting []*pb.Checkpoint) {
	saved := 0
	for _, why := range r.reasons {
		k := c.cat().Find(why.id)
		if why.lastSaved && k.Saved() {
			saved++
		}
		if k.Saved() && r.Local[why.id] && !Secure(k) && !k.SingleCopy() && (why.pinned || why.owed || why.lastSaved && saved < r.limits.Saved && alive(k)) {
			lasting = append(lasting, k)
		}
	}
	return lasting
}
