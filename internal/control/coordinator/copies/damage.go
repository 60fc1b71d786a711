package copies

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"halyard.example/kedge/internal/control/catalog"
	"halyard.example/kedge/internal/control/coordinator/fleet"
	"halyard.example/kedge/internal/format/pb"
)

// damageLog is how far a node's reports of damage have been taken in.
type damageLog struct{ seen uint64 }

// DamageSeen returns the serial of n's last report of damage that has been taken in.
func (c *Copies) DamageSeen(n *fleet.Node) uint64 { return fleet.Notes[damageLog](n).seen }

// NoteRestarted takes in that n counts those anew.
func (c *Copies) NoteRestarted(n *fleet.Node) { fleet.Notes[damageLog](n).seen = 0 }

// TakeDamage takes in what the nodes have found.
func (c *Copies) TakeDamage() {
	for _, n := range c.fleet.Heard() {
		for _, d := range n.Up().Report.GetDamage() {
			log := fleet.Notes[damageLog](n)
			// A node lists the damage of its own copy until that is mended, so it may be older than the session or the commit.
			if d.Serial > log.seen || d.Node == n.Name() && c.IsNeeded(d.Bundle) {
				c.NoteDamage(Place{Bundle: d.Bundle, Node: d.Node}, d.Detail)
			}
			if d.Serial > log.seen {
				log.seen = d.Serial
				n.Touch()
			}
		}
	}
}

// DamagedCopies returns those on nodes, in a fixed order.
func (c *Copies) DamagedCopies() []Place {
	return slices.SortedFunc(maps.Keys(c.damaged), func(a, b Place) int { return cmp.Or(cmp.Compare(a.Bundle, b.Bundle), strings.Compare(b.Node, a.Node)) })
}

// CountDamaged counts them.
func (c *Copies) CountDamaged() int { return len(c.damaged) }

// DismissDamage is for a copy that needs no mending.
func (c *Copies) DismissDamage(at Place) { delete(c.damaged, at) }

// NoteReplaced takes in that a node has fetched a good copy.
func (c *Copies) NoteReplaced(at Place) {
	delete(c.damaged, at)
	c.stale = true
}

// NoteVerified takes in that one copy of a bundle is good: a node's, or else the store's.
func (c *Copies) NoteVerified(k *pb.Checkpoint, position int, onNode bool) {
	bundle := k.Record.Bundles[position].Id
	if dirs := c.rotten[bundle]; len(dirs) > 0 {
		c.rotten[bundle] = slices.DeleteFunc(dirs, func(dir string) bool { return onNode || dir == k.Dir })
		c.stale = true
	}
	if k.Lost() && k.Health.LostBundle == bundle {
		c.NoteFound(k.Record)
	}
	if !onNode {
		c.NoteMended(k, position)
	}
}

// IsDamaged reports whether a node's copy is known to be bad, or the store's if node is empty.
func (c *Copies) IsDamaged(bundle uint64, node string) bool {
	if node == "" {
		return slices.ContainsFunc(c.cat.Checkpoints, func(k *pb.Checkpoint) bool {
			return len(k.Health.Bad) > 0 && catalog.IsBad(k, PositionOf(k, bundle))
		})
	}
	_, found := c.damaged[Place{Bundle: bundle, Node: node}]
	return found
}

// NoteDamage marks a copy for mending.
func (c *Copies) NoteDamage(at Place, detail string) {
	if at.Node == "" {
		// A rollback and its source may have a file each, and a report of damage does not say which.
		for _, k := range c.cat.Checkpoints {
			if i := PositionOf(k, at.Bundle); i >= 0 && Written(k, i) {
				c.NoteFlaws(k, []uint32{uint32(i)}, false, detail)
			}
		}
		return
	}
	if _, known := c.damaged[at]; known {
		return
	} else if k, _ := c.FindBundle(at.Bundle); k == nil {
		return
	}
	c.damaged[at], c.stale = detail, true
	c.term.Event(&pb.Event{Kind: "damage", Node: at.Node, Detail: fmt.Sprintf("bundle %016x: %s", at.Bundle, detail)})
}

// NoteRotten takes in that a reader of a checkpoint, which started at began, found no
// good copy of a chunk. It is believed only if the reader knew of every holder. While a node
// is away the bundle is merely unreachable, for that node may have a good copy.
func (c *Copies) NoteRotten(read *pb.Checkpoint, bundle uint64, began time.Time) {
	for _, h := range c.copies[bundle] {
		if h.Node.Changed().After(began) && !c.IsDamaged(bundle, h.Node.Name()) {
			return
		}
	}
	dir := "" // the store's copy is to blame only if the reader was told of it
	if i := PositionOf(read, bundle); i >= 0 && Written(read, i) {
		dir = read.Dir
	}
	if !slices.Contains(c.rotten[bundle], dir) {
		c.rotten[bundle], c.stale = append(c.rotten[bundle], dir), true
	}
	if c.fleet.AnyAbsent() {
		return
	}
	for _, k := range c.cat.Checkpoints {
		i := PositionOf(k, bundle)
		if i < 0 || k.Lost() || !c.IsRotten(k, i) {
			continue
		}
		// A pin does not keep its holders in the roster, and one that was forgotten may yet return.
		forgotten := slices.ContainsFunc(k.Record.Bundles[i].Holders, func(name string) bool { return c.fleet.Named(name) == nil })
		if !forgotten || k.Durable() || !c.cat.Pinned(k.Record.Id) {
			c.loseBy(k, bundle, fmt.Sprintf("no copy of bundle %016x verifies", bundle))
		}
	}
}

// IsRotten reports whether no source of a bundle of k is good. A rollback shares
// its source's bundles, but each may have files of its own in the store.
func (c *Copies) IsRotten(k *pb.Checkpoint, position int) bool {
	dirs := c.rotten[k.Record.Bundles[position].Id]
	return len(dirs) > 0 && (!Written(k, position) || slices.Contains(dirs, k.Dir))
}

// loseBy marks k lost for want of a bundle, where a search will look for it.
func (c *Copies) loseBy(k *pb.Checkpoint, bundle uint64, why string) {
	c.term.Log(catalog.Upkeep(&pb.Upkeep{Op: &pb.Upkeep_Lose_{Lose: &pb.Upkeep_Lose{Id: k.Record.Id, Bundle: bundle}}}))
	c.term.Event(&pb.Event{Kind: "lost", Id: k.Record.Id, Step: k.Record.Step, Detail: why})
}

// NoteFound logs that a lost checkpoint is back.
func (c *Copies) NoteFound(record *pb.Record) {
	c.term.Log(catalog.Upkeep(&pb.Upkeep{Op: &pb.Upkeep_Regained{Regained: record}}))
	c.term.Event(&pb.Event{Kind: "found", Id: record.Id, Step: record.Step})
	c.term.StepAgain()
}

// NoteFlaws logs that files of k are missing from the store, or damaged there.
func (c *Copies) NoteFlaws(k *pb.Checkpoint, positions []uint32, manifest bool, detail string) {
	positions = slices.DeleteFunc(positions, func(p uint32) bool { return catalog.IsBad(k, int(p)) })
	if manifest = manifest && !k.Health.NoManifest; len(positions) == 0 && !manifest {
		return
	}
	c.flawed = c.term.Now()
	c.term.Log(catalog.Flawed(&pb.Upkeep_Files{Id: k.Record.Id, Positions: positions, Manifest: manifest}))
	c.term.Event(&pb.Event{Kind: "damage", Id: k.Record.Id, Step: k.Record.Step, Detail: describeFiles(k, positions) + ": " + detail})
}

func describeFiles(k *pb.Checkpoint, positions []uint32) string {
	switch {
	case len(positions) == 0:
		return "the manifest"
	case len(positions) == 1 && k.Summarized():
		return "a bundle"
	case len(positions) == 1:
		return fmt.Sprintf("bundle %016x", k.Record.Bundles[positions[0]].Id)
	}
	return fmt.Sprint(len(positions), " bundles")
}

// NoteMended takes in that the store's file of a bundle of k is good.
func (c *Copies) NoteMended(k *pb.Checkpoint, position int) {
	if catalog.IsBad(k, position) && c.cat.Find(k.Record.Id) == k {
		c.term.Log(catalog.Mended(&pb.Upkeep_Files{Id: k.Record.Id, Positions: []uint32{uint32(position)}}))
	}
}
