package catalog

import (
	"slices"

	"halyard.example/kedge/internal/format/pb"
)

// The store log names a drain's directory before its manifest is written. A later
// epoch can therefore tell an interrupted drain from a log that is out of date, and go on with it.
// Next.Unfinished holds the directories of earlier epochs that no checkpoint here has yet.

// Announced reports whether the store log names k's directory, so that its manifest may be written.
func (c Catalog) Announced(k *pb.Checkpoint) bool {
	return slices.ContainsFunc(c.Stored.Unfinished, func(u *pb.Unfinished) bool { return u.Id == k.Record.Id && u.Dir == k.Dir })
}

// Unlogged reports whether k is an earlier epoch's, is whole in the store, and would be the newest that is durable if the store log listed it.
// The log may be older than an entry that did, so k stays until it is listed or a newer one is.
func (c Catalog) Unlogged(k *pb.Checkpoint) bool {
	id := k.Record.Id
	return c.Inherited(id) && id > c.Next.Floor && Filled(k) && c.Drainable(k)
}

// inheritDir gives an adopted checkpoint the directory that it was being drained to, if any.
func (c editor) inheritDir(k *pb.Checkpoint) {
	if i := slices.IndexFunc(c.Next.Unfinished, func(u *pb.Unfinished) bool { return u.Id == k.Record.Id }); i >= 0 {
		k.Dir, k.Written, k.Health.Unsearched = c.Next.Unfinished[i].Dir, make([]bool, len(k.Record.Bundles)), true
		c.Next.Unfinished = slices.Delete(c.Next.Unfinished, i, i+1)
	}
}

// resume takes in the bundles that an inherited directory has. The store does not tell their sizes, so they count as uncompressed.
func (c editor) resume(op *pb.Upkeep_Resumed) {
	k := c.cat().Find(op.Id)
	k.Health.Unsearched = false
	for _, position := range op.Positions {
		k.Written[position] = true
		k.StoredBytes += k.Record.Bundles[position].Bytes
	}
}

// giveUpUnfinished drops the directories whose checkpoints no node has brought, once the job has gone on without them. A pin's stays.
func (c editor) giveUpUnfinished() {
	before := len(c.Next.Unfinished)
	c.Next.Unfinished = slices.DeleteFunc(c.Next.Unfinished, func(u *pb.Unfinished) bool { return !c.cat().Pinned(u.Id) })
	c.NextChanged = c.NextChanged || len(c.Next.Unfinished) < before
}
