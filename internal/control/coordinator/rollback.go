package coordinator

import (
	"slices"

	"halyard.example/kedge/internal/base/errcode"
	"halyard.example/kedge/internal/control/catalog"
	"halyard.example/kedge/internal/format/pb"
)

// onceRolledBack answers when the store log has the rollback with this ID.
func (c *Coordinator) onceRolledBack(id uint64) poll {
	var stored poll
	return func() *pb.Answer {
		switch {
		case stored != nil:
		case c.cat.RolledBack(id):
			stored = c.onceStored(id)
		case c.cat.Find(id) != nil:
			return nil
		default:
			return failure(errcode.New(errcode.Lost, "the rollback did not take effect, since another command replaced it or its checkpoint went out of reach; see `kedge list`"))
		}
		return stored()
	}
}

// awaitsJudgement reports whether a run has asked to begin, and is not yet known to be either current or replaced.
func (c *Coordinator) awaitsJudgement(run string) bool {
	if run == "" || run == c.cat.Running().GetId() || c.cat.Ended(run) {
		return false
	}
	return slices.ContainsFunc(c.live, func(n *node) bool {
		r := n.run(run)
		return r.GetActive() && c.refusal(r.Id, r.Job, r.Size) == nil
	})
}

// stepRollbacks takes back a rollback that cannot be saved, for which every restore would wait in vain.
// One that needs only a manifest gets it at once, since the drain in hand may take an hour.
func (c *Coordinator) stepRollbacks() {
	for _, k := range slices.Clone(c.cat.Checkpoints) {
		switch {
		case !catalog.IsRollback(k) || k.InStore():
		case !k.Saved() && k.PassedOver, !k.Saved() && !c.mayComplete(k) && (k.Lost() || !c.worthWaiting(k, k, c.lastLoss)):
			c.log(&pb.Entry{Op: &pb.Entry_Abandon_{Abandon: &pb.Entry_Abandon{Id: k.Record.Id}}})
			c.again = true
		case c.cat.Drainable(k) && c.cat.Announced(k) && catalog.Filled(k):
			c.writeManifest(k)
		}
	}
}

// mayComplete reports whether the bytes of a rollback are in reach. Until the store has them, they are its source's.
func (c *Coordinator) mayComplete(k *pb.Checkpoint) bool {
	if source := c.cat.RollbackSource(); k.Dir == "" {
		return source != nil && c.whole(source)
	}
	return c.whole(k)
}
