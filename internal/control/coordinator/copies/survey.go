package copies

import (
	"cmp"
	"maps"
	"slices"

	"halyard.example/kedge/internal/control/catalog"
	"halyard.example/kedge/internal/format/pb"
)

// survey is how all checkpoints stand. Only those that a change bears on are looked at again, so a save costs the same however many are kept.
type survey struct {
	listed    listing
	findings  map[uint64]*finding // by checkpoint
	committed map[uint64][]use    // by bundle, the newest checkpoint's last
	surplusAt map[Place]int       // how many checkpoints find that copy one too many
	lastAt    map[Place]int       // and how many find it their last
	homeAt    map[Place]int       // and how many want its node to inherit it
	care      map[uint64]Care     // by checkpoint
	basis     basis
	examined  int

	relist bool            // checkpoints have come or gone
	stale  bool            // all findings are out of date
	due    map[uint64]bool // those of these checkpoints are
}

// finding is how one checkpoint stands.
type finding struct {
	Health
	surplus, last, atHome []Place
}

// use is a bundle as one checkpoint has it. A rollback shares its source's.
type use struct {
	id     uint64
	bundle *pb.Bundle
}

// basis is what all findings rest on, and can change with no word to this package.
type basis struct {
	members, damaged, zoning int
	noRoom, donors           bool
}

// listing is the records of some checkpoints, as they were when last compared with the catalog.
type listing map[uint64]*pb.Record

// update makes it those that pass the test, and says which records go and come. A record is never edited, only replaced.
func (l listing) update(cat catalog.Catalog, test func(id uint64) bool, goes, comes func(*pb.Record)) {
	maps.DeleteFunc(l, func(id uint64, record *pb.Record) bool {
		gone := cat.Find(id).GetRecord() != record || !test(id)
		if gone {
			goes(record)
		}
		return gone
	})
	for _, k := range cat.Checkpoints {
		if id := k.Record.Id; l[id] == nil && test(id) {
			l[id] = k.Record
			comes(k.Record)
		}
	}
}

// follow takes in an entry that is about to be applied.
func (c *Copies) follow(entry *pb.Entry) {
	switch op := entry.Op.(type) {
	case *pb.Entry_ResetJob:
		c.KeepAll()
		c.relist = true
	case *pb.Entry_Commit_, *pb.Entry_Collect, *pb.Entry_Abandon_:
		c.relist = true
	case *pb.Entry_Adopt, *pb.Entry_Begin_, *pb.Entry_EndRun:
		c.relist, c.stale = true, true
	case *pb.Entry_Manifest, *pb.Entry_Stored:
		for _, k := range c.cat.Checkpoints {
			if catalog.IsRollback(k) || k.SingleCopy() { // the one may get its source's files, and the other counts again once it is durable
				c.due[k.Record.Id] = true
			}
		}
	case *pb.Entry_Upkeep:
		switch upkeep := op.Upkeep.Op.(type) {
		case *pb.Upkeep_Patrolled, *pb.Upkeep_Swept_:
		case *pb.Upkeep_Summarize:
			c.relist = true
		case *pb.Upkeep_Thin:
			c.due[upkeep.Thin] = true
		default:
			c.relist, c.stale = true, true
		}
	case *pb.Entry_Drained_:
		id := op.Drained.Id
		c.movedBundles[c.cat.Find(id).Record.Bundles[op.Drained.Position].Id] = true
		if f := c.findings[id]; f != nil && f.unreachable+len(f.short) > 0 { // a file can only make things better
			c.due[id] = true
		}
	}
}

func (c *Copies) noteMoved(bundle uint64) {
	if c.relist || c.committed[bundle] != nil {
		c.movedBundles[bundle] = true
	}
	c.lookAgainAt(bundle)
}

func (c *Copies) lookAgainAt(bundle uint64) {
	for _, u := range c.committed[bundle] {
		c.due[u.id] = true
	}
}

// Invalidate takes in a change to what counts as enough copies.
func (c *Copies) Invalidate() { c.stale = true }

// Survey brings the findings up to date.
func (c *Copies) Survey() {
	if c.relist {
		c.relist = false
		c.listed.update(c.cat, func(uint64) bool { return true }, c.unlist, c.list)
		c.lookAgainAtPared()
	}
	if now := (basis{len(c.fleet.All()), len(c.damaged), c.roles.Zoning(), c.roles.NoRoomForPartners(), c.cat.HasDonors()}); c.stale || now != c.basis {
		c.stale, c.basis = false, now
		for id := range c.listed {
			c.due[id] = true
		}
	}
	if len(c.due) == 0 {
		return
	}
	for _, id := range slices.Sorted(maps.Keys(c.due)) {
		if c.dropFinding(id); c.listed[id] == nil {
			continue
		}
		c.findings[id] = c.examine(c.cat.Find(id))
		c.mark(c.surplusAt, c.findings[id].surplus)
		c.mark(c.lastAt, c.findings[id].last)
		c.mark(c.homeAt, c.findings[id].atHome)
	}
	clear(c.due)
}

func (c *Copies) dropFinding(id uint64) {
	if f := c.findings[id]; f != nil {
		c.unmark(c.surplusAt, f.surplus)
		c.unmark(c.lastAt, f.last)
		c.unmark(c.homeAt, f.atHome)
		delete(c.findings, id)
	}
}

func (c *Copies) mark(counts map[Place]int, places []Place) {
	for _, at := range places {
		counts[at]++
		n := c.fleet.Named(at.Node)
		n.TouchCopy(at.Bundle)
		n.Touch()
	}
}

func (c *Copies) unmark(counts map[Place]int, places []Place) {
	for _, at := range places {
		countDown(counts, at)
		if n := c.fleet.Named(at.Node); n != nil {
			n.Touch()
		}
	}
}

func countDown[K comparable](counts map[K]int, key K) {
	if counts[key]--; counts[key] == 0 {
		delete(counts, key)
	}
}

func (c *Copies) list(record *pb.Record) {
	if record.Summary != nil {
		c.Summaries.listed[callOf(record)]++
		c.TouchCopies(record)
	}
	c.due[record.Id] = true
	for _, b := range record.Bundles {
		c.lookAgainAt(b.Id)
		uses := append(c.committed[b.Id], use{record.Id, b})
		slices.SortStableFunc(uses, func(x, y use) int { return cmp.Compare(x.id, y.id) })
		c.committed[b.Id] = uses
	}
}

func (c *Copies) unlist(record *pb.Record) {
	if record.Summary != nil {
		countDown(c.Summaries.listed, callOf(record))
	}
	delete(c.seemedLost, record.Id)
	c.due[record.Id] = true
	for _, b := range record.Bundles {
		c.lookAgainAt(b.Id)
		if c.committed[b.Id] = slices.DeleteFunc(c.committed[b.Id], func(u use) bool { return u.id == record.Id }); len(c.committed[b.Id]) == 0 {
			delete(c.committed, b.Id)
		}
	}
	c.TouchCopies(record)
}

// TouchCopies says that what is to become of a checkpoint's copies may have changed.
func (c *Copies) TouchCopies(record *pb.Record) {
	if record.Summary != nil {
		c.Summaries.touch(record)
	}
	for _, b := range record.Bundles {
		for _, h := range c.copies[b.Id] {
			h.Node.TouchCopy(b.Id)
		}
	}
}

// CommittedBundle returns the bundle with this ID, if a checkpoint has it.
func (c *Copies) CommittedBundle(id uint64) *pb.Bundle {
	c.Survey()
	return c.newestUse(id)
}

func (c *Copies) newestUse(bundle uint64) *pb.Bundle {
	if uses := c.committed[bundle]; len(uses) > 0 {
		return uses[len(uses)-1].bundle
	}
	return nil
}
