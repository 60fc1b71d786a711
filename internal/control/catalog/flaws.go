package catalog

import (
	"slices"

	"halyard.example/kedge/internal/format/pb"
)

// Durable says that the store once had a checkpoint. Evidence against that is kept, and logged,
// until the files have been written again or have verified. Nothing that a node brings can remove it.

// Secure reports whether the store has all of k, as far as anyone knows. Only then may
// k be called durable, and the nodes' copies of it be given up.
func Secure(k *pb.Checkpoint) bool {
	return k.Durable() && !k.Lost() && !k.Health.NoManifest && !k.Health.Unsearched && len(k.Health.Bad) == 0
}

// AwaitsMendingEntry reports whether k is secure, but the store log says otherwise, or is about to. Without agents, it would count as lost.
func (c Catalog) AwaitsMendingEntry(k *pb.Checkpoint) bool {
	flawed := func(d *pb.DurableEntry) bool { return d.Id == k.Record.Id && (d.Lost || len(d.Bad) > 0) }
	return Secure(k) && (slices.ContainsFunc(c.Stored.Durable, flawed) || slices.ContainsFunc(c.Pending.GetDurable(), flawed))
}

// Glanced reports whether k is unread after only a short try, and may just be slow. Nothing can use it yet, but the store log does not call it lost.
func Glanced(k *pb.Checkpoint) bool { return k != nil && Unread(k) && k.Health.Unsearched }

// Filled reports whether k's directory has a good file for each bundle, so that a manifest may list them.
func Filled(k *pb.Checkpoint) bool {
	return k.Dir != "" && !k.Health.Unsearched && len(k.Health.Bad) == 0 && !slices.Contains(k.Written, false)
}

// IsBad reports whether the store's file of one of k's bundles was found missing or damaged.
func IsBad(k *pb.Checkpoint, position int) bool {
	_, bad := slices.BinarySearch(k.Health.Bad, uint32(position))
	return bad
}

// Flawed returns the entry that says that files are missing or damaged.
func Flawed(files *pb.Upkeep_Files) *pb.Entry {
	return Upkeep(&pb.Upkeep{Op: &pb.Upkeep_Flawed{Flawed: files}})
}

// Mended returns the entry that takes that back.
func Mended(files *pb.Upkeep_Files) *pb.Entry {
	return Upkeep(&pb.Upkeep{Op: &pb.Upkeep_Mended{Mended: files}})
}

// markFiles also marks the checkpoints that share the directory, and so the bundles' files.
func (c editor) markFiles(files *pb.Upkeep_Files, bad bool) {
	marked := c.cat().Find(files.Id)
	if files.Manifest {
		marked.Health.NoManifest = bad
	}
	for _, k := range c.Checkpoints {
		if k.Dir != marked.Dir {
			continue
		}
		if k.Health.Bad = slices.DeleteFunc(k.Health.Bad, func(p uint32) bool { return slices.Contains(files.Positions, p) }); bad {
			k.Health.Bad = append(k.Health.Bad, files.Positions...)
			slices.Sort(k.Health.Bad)
		}
		c.NextChanged = c.NextChanged || k.InStore()
	}
}

// regain undoes lose. What the store has of a durable checkpoint must then be looked at.
func (c editor) regain(record *pb.Record) {
	k := c.cat().Find(record.Id)
	if Unread(k) {
		k.Record, k.Written = record, slices.Repeat([]bool{true}, len(record.Bundles))
	}
	setVersions(k, record.Versions)
	if i := slices.IndexFunc(record.Bundles, func(b *pb.Bundle) bool { return b.Id == k.Health.LostBundle }); i >= 0 && k.Dir != "" && k.Written[i] {
		c.markFiles(&pb.Upkeep_Files{Id: record.Id, Positions: []uint32{uint32(i)}}, true)
	}
	k.Health.Lost, k.Health.LostBundle, k.Health.Unsearched, c.NextChanged = false, 0, k.Health.Unsearched || k.InStore(), c.NextChanged || k.InStore()
}

// found takes in that all of a checkpoint has verified in the store.
func (c editor) found(record *pb.Record) {
	c.regain(record)
	k := c.cat().Find(record.Id)
	k.Health.Unsearched = false
	c.markFiles(&pb.Upkeep_Files{Id: record.Id, Positions: slices.Clone(k.Health.Bad), Manifest: true}, false)
}

// UnloggedFlaws returns the durable checkpoints with bad files that a later epoch may not find in the store log.
func (c History) UnloggedFlaws() (flaws []*pb.DurableEntry) {
	for _, k := range c.Checkpoints {
		logs := func(entry *pb.Ledger) bool {
			return slices.ContainsFunc(entry.Durable, func(d *pb.DurableEntry) bool { return d.Id == k.Record.Id && slices.Equal(d.Bad, k.Health.Bad) })
		}
		if len(k.Health.Bad) > 0 && k.InStore() && (!logs(c.Stored) || c.Pending != nil && !logs(c.Pending)) {
			flaws = append(flaws, &pb.DurableEntry{Id: k.Record.Id, Dir: k.Dir, Bad: slices.Clone(k.Health.Bad)})
		}
	}
	return flaws
}
