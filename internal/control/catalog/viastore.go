package catalog

import (
	"slices"

	"halyard.example/kedge/internal/format/pb"
)

// viaStore lets a commit drain before it is saved. Only its manifest saves a lone one.
func (c editor) viaStore(op *pb.Entry_ViaStore) {
	k := c.cat().Find(op.Id)
	switch {
	case op.Lone: // a rollback that an epoch finds in the store was adopted as saved
		k.Route, k.Stage = pb.Checkpoint_BY_STORE, pb.Checkpoint_COMMITTED
	case op.Off:
		k.Route = pb.Checkpoint_BY_NODES
	default:
		k.Route = pb.Checkpoint_BY_EITHER
	}
}

// abandon takes back a lone commit or a rollback. Nobody has heard of it, so its call is a skip.
func (c editor) abandon(op *pb.Entry_Abandon) {
	i, _ := c.cat().position(op.Id)
	if IsRollback(c.Checkpoints[i]) {
		c.collect(op.Id)
		return
	}
	record := c.Checkpoints[i].Record
	c.Checkpoints = slices.Delete(c.Checkpoints, i, i+1)
	if record.Pin {
		c.unpin(op.Id) // a later commit may carry word of the pin
	}
	run := c.Run
	// If it was the first since a restore, the next commit is.
	run.Branches = run.Branches || run.Verdict != nil && run.Chosen != 0 && i == len(c.Checkpoints)
	run.SkippedSeq = max(run.SkippedSeq, record.Seq)
	c.setOutcome(&pb.Outcome{Seq: record.Seq, Step: record.Step, Skip: op.Skip})
}

// AwaitsLedger reports whether k was saved by the store, and may not be called saved until the store log lists it.
// One that was passed over on the way is not drained any more, so nothing may wait for that.
func AwaitsLedger(k *pb.Checkpoint) bool {
	return k.ViaStore() && k.Saved() && !k.Durable() && (k.InStore() || !k.PassedOver)
}
