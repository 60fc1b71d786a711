package pb

import (
	"cmp"
	"slices"
)

// Holds reports whether the gap passes the checkpoint over.
func (x *Gap) Holds(id uint64) bool { return x.After < id && id < x.Before }

// Rejoined returns a test for the checkpoints that were passed over, and from which the job descends again. It does once it
// has gone forward to one of them: the gap that a rollback made is void if that rollback was left in turn.
func (x *Ledger) Rejoined() func(id uint64) bool {
	var standing, void []*Gap
	var ancestors []uint64
	for _, g := range slices.SortedFunc(slices.Values(x.GetGaps()), func(a, b *Gap) int { return cmp.Compare(b.Before, a.Before) }) {
		if len(standing) > 0 && g.Before > standing[len(standing)-1].After {
			void = append(void, g)
			if to := standing[len(standing)-1].After; to == g.After || slices.Contains(g.Ancestors, to) {
				ancestors = append(ancestors, g.Ancestors...)
			}
		} else {
			standing, ancestors = append(standing, g), append(ancestors, g.Ancestors...)
		}
	}
	return func(id uint64) bool {
		holds := func(g *Gap) bool { return g.Holds(id) }
		return (slices.ContainsFunc(void, holds) || slices.Contains(ancestors, id)) && !slices.ContainsFunc(standing, holds)
	}
}

// Descent says which checkpoints a job descends from, through its resets, its rollbacks and KEDGE_REPLACE.
type Descent struct {
	log          *Ledger
	rejoined     func(id uint64) bool
	replacements []*Replacement
	points       []point
}

// point says that the job has no step beyond this one from before id.
type point struct {
	id   uint64
	step int64
}

// Descent returns that of the job whose log this is. head is the record of its newest checkpoint, or nil.
func (x *Ledger) Descent(head *Record) *Descent {
	d := &Descent{log: x, rejoined: x.Rejoined(), replacements: head.GetReplacements()}
	for _, r := range d.replacements {
		d.points = append(d.points, point{r.Id, r.Step})
	}
	if head != nil {
		d.Add(head.Id, head.Step, head.Versions)
	}
	return d
}

// Add takes in a checkpoint that the job descends from. Its step may show a replacement that no record at hand tells of.
func (d *Descent) Add(id uint64, step int64, versions *Versions) {
	if versions.countAsOne() {
		d.points = append(d.points, point{id, step})
	}
}

// countAsOne is false for a VeloC program with several names, whose steps may fall with no replacement.
func (x *Versions) countAsOne() bool { return len(x.GetNames()) <= 1 }

// Descends reports whether the job's state has come by way of a checkpoint.
func (d *Descent) Descends(id uint64, step int64) bool {
	return d.Covers(id, step) && !d.Replaced(id, step)
}

// Covers reports whether the job still has the steps up to a checkpoint. Unlike the checkpoint, they outlast a replacement at that step or later.
func (d *Descent) Covers(id uint64, step int64) bool {
	passedOver := slices.ContainsFunc(d.log.GetGaps(), func(g *Gap) bool { return g.Holds(id) }) && !d.rejoined(id)
	return id > d.log.GetResetAt() && !passedOver && !d.wentBack(id, step)
}

// Replaced is the part of Descends that a checkpoint's mark in a list does not give.
func (d *Descent) Replaced(id uint64, step int64) bool {
	return d.wentBack(id, step) || slices.ContainsFunc(d.replacements, func(r *Replacement) bool { return id < r.Unrestored || id < r.Id && step >= r.Step })
}

func (d *Descent) wentBack(id uint64, step int64) bool {
	return slices.ContainsFunc(d.points, func(p point) bool { return id < p.id && step > p.step })
}

// keptReplacements bounds a record whose program goes back by itself again and again.
const keptReplacements = 64

// Follow gives a record that is about to be committed under id its parent's replacements, and its own if it is one.
// continues says that its run has restored a checkpoint, or saved one.
func (x *Record) Follow(parent *Record, id uint64, continues bool) {
	x.Replacements = parent.Replacements
	if x.Step >= parent.Step || !x.Versions.countAsOne() {
		return
	}
	own := &Replacement{Id: id, Step: x.Step, Unrestored: id}
	if continues {
		own.Unrestored = 0
		for _, r := range parent.Replacements {
			own.Unrestored = r.Unrestored
		}
	}
	all := append(slices.DeleteFunc(slices.Clone(parent.Replacements), func(r *Replacement) bool { return r.Step >= x.Step }), own)
	x.Replacements = all[max(0, len(all)-keptReplacements):]
}
