package arrays

import (
	"cmp"
	"slices"

	"halyard.example/kedge/internal/format/bundle"
)

// A cell of a new block comes from the first of these that has it:
//
//  1. A saved block that lay exactly where the new one does, halo and all.
//  2. A saved block's interior.
//
// and, for a cell of the new block's halo,
//
//  3. The halo beyond the array's edge of the block that has the nearest cell within it. This is where a wall's values are.
//  4. Any other saved halo, as over land that no block has. The lowest rank's is taken.
//
// Interiors are apart, so each bundle's can be copied as it comes. Halos overlap, so all must be seen first.

// place is where a saved region lies.
type place struct {
	rank   uint32
	offset int64
}

// neighbour is a saved block that has cells of a target's halo.
type neighbour struct {
	place
	*Block
}

// piece is cells that a target takes from a saved block's halo.
type piece struct {
	target *Target
	cells  Box
}

// HasHalos reports whether the bundles must be shown to Survey before any is shown to Reads.
func (p *Plan) HasHalos() bool {
	for _, w := range p.arrays {
		if slices.ContainsFunc(w.targets, func(t *Target) bool { return len(t.halo) > 0 }) {
			return true
		}
	}
	return false
}

// Survey notes the blocks of a bundle that have cells of the targets' halos. Several may be shown at a time.
func (p *Plan) Survey(x *bundle.Index) error {
	return p.eachBlock(x, func(s *bundle.Shard, w *wanted, b *Block) {
		if b.Same {
			return
		}
		w.tree.find(&b.Extent, func(i int) {
			if t := w.targets[i]; slices.ContainsFunc(t.halo, func(box Box) bool { return box.meets(&b.Extent) }) {
				p.bytes += neighbourBytes
				t.neighbours = append(t.neighbours, neighbour{place{s.Rank, b.Offset}, b})
			}
		})
	})
}

// Settle chooses among the halos, once every bundle has been surveyed.
func (p *Plan) Settle() {
	for _, w := range p.arrays {
		for _, t := range w.targets {
			p.settle(t)
			t.neighbours = nil
		}
	}
}

func (p *Plan) settle(t *Target) {
	slices.SortFunc(t.neighbours, func(a, b neighbour) int {
		return cmp.Or(cmp.Compare(a.rank, b.rank), cmp.Compare(a.offset, b.offset))
	})
	for _, n := range t.neighbours {
		if t.unmoved = n.Interior == t.interior && n.Extent == t.Window.Box && n.Interior.Cells() > 0; t.unmoved {
			p.pieces[n.place] = append(p.pieces[n.place], piece{t, n.Extent})
			return
		}
	}
	lacking := t.halo
	for _, n := range t.neighbours {
		lacking, _ = without(lacking, n.Interior)
	}
	for _, cells := range []func(*Block) Box{(*Block).withWalls, func(b *Block) Box { return b.Extent }} {
		for _, n := range t.neighbours {
			var taken []Box
			lacking, taken = without(lacking, cells(n.Block))
			for _, box := range taken {
				p.pieces[n.place] = append(p.pieces[n.place], piece{t, box})
			}
		}
	}
}

// withWalls returns the interior, with the halo on each side where it reaches the array's edge.
func (b *Block) withWalls() Box {
	box := b.Interior
	for d := range box.Dims {
		if b.Interior.Cells() > 0 && box.Lo[d] == 0 {
			box.Lo[d] = b.Extent.Lo[d]
		}
		if b.Interior.Cells() > 0 && box.Hi[d] == b.Shape[d] {
			box.Hi[d] = b.Extent.Hi[d]
		}
	}
	return box
}

// without divides boxes into their cells outside a hole, and those within it.
func without(boxes []Box, hole Box) (outside, within []Box) {
	for _, b := range boxes {
		if !b.meets(&hole) {
			outside = append(outside, b)
			continue
		}
		for d := range b.Dims {
			if slab := b; b.Lo[d] < hole.Lo[d] {
				slab.Hi[d], b.Lo[d] = hole.Lo[d], hole.Lo[d]
				outside = append(outside, slab)
			}
			if slab := b; b.Hi[d] > hole.Hi[d] {
				slab.Lo[d], b.Hi[d] = hole.Hi[d], hole.Hi[d]
				outside = append(outside, slab)
			}
		}
		within = append(within, b)
	}
	return outside, within
}
