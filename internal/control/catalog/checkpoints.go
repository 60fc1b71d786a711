package catalog

import (
	"slices"

	"halyard.example/kedge/internal/format/ledger"
	"halyard.example/kedge/internal/format/pb"
)

// commit gives a record the next ID. Nobody is told until it is saved.
func (c Catalog) commit(op *pb.Entry_Commit) {
	c.LastId++
	k := &pb.Checkpoint{Record: op.Record, Version: c.Version}
	k.Record.Id = c.LastId
	k.Record.Gaps = c.gapsFor(k.Record, op.Branches)
	if source := c.Find(op.CopyOf); source == nil {
		c.Run.SettledSeq, c.Run.Branches = k.Record.Seq, false
	} else if source.Manifest {
		k.Dir, k.InStore, k.StoredBytes = source.Dir, slices.Clone(source.InStore), source.StoredBytes
	}
	c.Checkpoints = append(c.Checkpoints, k)
}

func (c Catalog) save(k *pb.Checkpoint) {
	k.Saved = true
	record := k.Record
	c.nameJob(record)
	if record.Pin {
		c.pin(record.Id)
	}
	c.descendFrom(record)
	if c.Run != nil && c.Run.Origin == record.Run {
		c.Run.Chosen = 0
		c.setOutcome(&pb.Outcome{Seq: record.Seq, Step: record.Step, Id: record.Id})
	}
}

func (c Catalog) nameJob(record *pb.Record) {
	if c.Next.Job == "" {
		c.Next.Job, c.Next.Size, c.NextChanged = record.Job, record.Size, true
	}
}

// Adoptable reports whether a record from a node's disk is news to this epoch.
func (c Catalog) Adoptable(record *pb.Record) bool {
	id, next := record.Id, c.Next
	fits := next.Job == "" || next.Job == record.Job && next.Size == record.Size
	return fits && EpochOf(id) < c.Epoch() && id > next.ResetAt && c.Find(id) == nil && !slices.Contains(c.Collected, id)
}

// adopt takes in a record of an earlier epoch. It may never have been reported
// saved, so its own gaps do not count yet.
func (c Catalog) adopt(record *pb.Record) {
	i, _ := c.position(record.Id)
	c.Checkpoints = slices.Insert(c.Checkpoints, i, &pb.Checkpoint{Record: record, Saved: true, PassedOver: InGap(c.Next.Gaps, record.Id)})
	c.nameJob(record)
	c.attribute(record)
	if record.Pin && !slices.Contains(c.Next.Unpinned, record.Id) {
		c.pin(record.Id)
	}
}

func (c Catalog) startDrain(drain *pb.Drain) {
	c.Drain = drain
	if k := c.Find(drain.Id); k != nil && k.Dir == "" {
		c.Serial++
		k.Dir, k.InStore = ledger.Dir(drain.Id, c.Serial), make([]bool, len(k.Record.Bundles))
	}
}

// collect forgets a checkpoint. If it was durable, the next store log entry is its tombstone.
func (c Catalog) collect(id uint64) {
	i, _ := c.position(id)
	c.NextChanged = c.NextChanged || c.Checkpoints[i].Manifest
	c.Checkpoints = slices.Delete(c.Checkpoints, i, i+1)
	if EpochOf(id) < c.Epoch() {
		c.Collected = append(c.Collected, id)
	}
}
