package catalog

import (
	"slices"

	"google.golang.org/protobuf/proto"

	"halyard.example/kedge/internal/format/ledger"
	"halyard.example/kedge/internal/format/pb"
)

// numberNextLedger fixes the contents of the next store log entry. Because that
// happens in the commit log, all leaders of an epoch write the same entries, and
// one that was deposed can do no harm.
func (c editor) numberNextLedger() {
	if !c.Active || !c.NextChanged || c.Pending != nil {
		return
	}
	c.pruneNotices()
	entry := proto.CloneOf(c.Next)
	entry.Number, entry.Roster, entry.LastDrain = c.Stored.Number+1, c.Members, c.LastDrain
	if entry.Handover != nil {
		entry.Handover.Kept = c.cat().History().OnNodesOnly()
	}
	for _, k := range c.Checkpoints {
		if k.InStore() {
			entry.Durable = append(entry.Durable, &pb.DurableEntry{
				Id: k.Record.Id, Dir: k.Dir, Lost: (k.Lost() || k.Health.NoManifest) && !Glanced(k), LostBundle: k.Health.LostBundle, Bad: slices.Clone(k.Health.Bad), PassedOver: k.PassedOver, StoredBytes: k.StoredBytes,
				Step: stepOf(c.Stored, k),
			})
		} else if k.Dir != "" {
			entry.Unfinished = append(entry.Unfinished, &pb.Unfinished{Id: k.Record.Id, Dir: k.Dir})
		}
	}
	kept := ledger.Dirs(entry)
	for _, dir := range ledger.Dirs(c.Stored) {
		if !slices.Contains(kept, dir) && !slices.Contains(c.Next.Tombstones, dir) {
			c.Next.Tombstones = append(c.Next.Tombstones, dir)
		}
	}
	entry.Tombstones = slices.Clone(c.Next.Tombstones)
	c.Pending, c.PendingVersion, c.NextChanged = entry, c.Version, false
}

// stepOf returns the step of k, which the store log may know even if k is unread, or else nil.
func stepOf(log *pb.Ledger, k *pb.Checkpoint) *int64 {
	if !Unread(k) {
		return proto.Int64(k.Record.Step)
	} else if i := slices.IndexFunc(log.Durable, func(d *pb.DurableEntry) bool { return d.Id == k.Record.Id }); i >= 0 {
		return log.Durable[i].Step
	}
	return nil
}

func (c editor) markStored() {
	c.Stored, c.StoredVersion, c.Pending = c.Pending, c.PendingVersion, nil
	if c.Unstored = Unknown(c.Stored, c.Unstored); c.Unstored.Len() == 0 {
		c.witnessed()
	}
	for _, d := range c.Stored.Durable {
		if k := c.cat().Find(d.Id); k != nil {
			advance(k, pb.Checkpoint_DURABLE)
		}
	}
}

// Flushed reports whether the store log has every change made up to version.
func (c Catalog) Flushed(version uint64) bool {
	return c.StoredVersion >= version || c.Pending == nil && !c.NextChanged
}

// JobStored reports whether the store knows if the job has saved. Until it
// does, a later epoch could give another answer, so none is given.
func (c Catalog) JobStored() bool {
	return c.Stored.Job == c.Next.Job && c.Stored.ResetAt == c.Next.ResetAt
}

// DirsInUse returns the store directories that this or a later epoch may need.
func (c Catalog) DirsInUse() map[string]bool {
	dirs := map[string]bool{}
	for _, k := range c.Checkpoints {
		dirs[k.Dir] = true
	}
	for _, dir := range slices.Concat(ledger.Dirs(c.Stored), ledger.Dirs(c.Pending)) {
		dirs[dir] = true
	}
	delete(dirs, "")
	return dirs
}
