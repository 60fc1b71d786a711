package arrays

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync"

	"halyard.example/kedge/internal/base/errcode"
	"halyard.example/kedge/internal/format/bundle"
	"halyard.example/kedge/internal/format/part"
	"halyard.example/kedge/internal/format/pb"
)

// Target is a window on a saved array, to be filled.
type Target struct {
	Array  string
	Window *Window
	// Memory is what the window's offset counts in. It may be set after the planning.
	Memory *[]byte

	floats  string
	sources []Box // the cells that are filled

	// For a block. See halo.go.
	interior   Box
	halo       []Box
	neighbours []neighbour
	unmoved    bool // one saved block fills it all
}

// Plan finds the cells of some targets in the bundles that it is shown.
type Plan struct {
	arrays map[string]*wanted
	pieces map[place][]piece
	mu     sync.Mutex // guards the targets

	// Bounded makes it fail with ErrTooLarge in place of taking over mostPlanBytes.
	Bounded bool
	bytes   int
}

// These are about what a plan keeps on the heap.
const mostPlanBytes, moveBytes, neighbourBytes = 96 << 20, 320, 32

// ErrTooLarge says that the targets must be planned a few at a time. Each may meet every saved block, as columns do rows.
var ErrTooLarge = errors.New("the plan is too large")

type wanted struct {
	saved   *pb.Array
	targets []*Target
	tree    *tree
	floats  string // of any target that says
}

// NewPlan takes targets whose arrays the saved atlas has.
func NewPlan(saved *pb.Atlas, targets []*Target) *Plan {
	p := &Plan{arrays: map[string]*wanted{}, pieces: map[place][]piece{}}
	for _, t := range targets {
		if p.arrays[t.Array] == nil {
			p.arrays[t.Array] = &wanted{saved: Find(saved, t.Array)}
		}
		p.arrays[t.Array].targets = append(p.arrays[t.Array].targets, t)
	}
	for _, w := range p.arrays {
		boxes := make([]Box, len(w.targets))
		for i, t := range w.targets {
			boxes[i], w.floats = t.Window.Box, cmp.Or(w.floats, t.floats)
		}
		w.tree = newTree(boxes)
	}
	return p
}

// Copies is what is wanted of one chunk.
type Copies struct {
	Start, End int64 // of the chunk, in its shard
	Moves      []*part.Move
	targets    []*Target // of each move
}

// Memory returns the destination of a move.
func (c *Copies) Memory(move int) []byte { return *c.targets[move].Memory }

// Take copies from the verified chunk.
func (c *Copies) Take(chunk []byte) {
	for i, m := range c.Moves {
		m.Copy(c.Memory(i), chunk, c.Start)
	}
}

// Reads is what is wanted of one bundle.
type Reads map[bundle.Ref]*Copies

// Refs lists the chunks in order.
func (r Reads) Refs() []bundle.Ref { return slices.SortedFunc(maps.Keys(r), bundle.Ref.Compare) }

// Add plans a move out of a shard.
func (r Reads) Add(s *bundle.Shard, m *part.Move, t *Target) {
	if m == nil {
		return
	}
	for chunk, last := m.From/bundle.ChunkBytes, m.End(); chunk*bundle.ChunkBytes < last; chunk++ {
		start, length := bundle.Extent(s.Bytes, uint32(chunk))
		if end := start + int64(length); m.Within(start, end) > 0 {
			ref := bundle.Ref{Rank: s.Rank, Chunk: uint32(chunk)}
			if r[ref] == nil {
				r[ref] = &Copies{Start: start, End: end}
			}
			r[ref].Moves, r[ref].targets = append(r[ref].Moves, m), append(r[ref].targets, t)
		}
	}
}

// Reads returns what to take from a bundle. Each is shown once, and several may be at a time.
func (p *Plan) Reads(x *bundle.Index) (Reads, error) {
	reads := Reads{}
	return reads, p.eachBlock(x, func(s *bundle.Shard, w *wanted, b *Block) {
		add := func(t *Target, cells Box) {
			p.bytes += moveBytes
			t.sources = append(t.sources, cells.Shared(&t.Window.Box))
			reads.Add(s, b.move(&cells, t.Window), t)
		}
		if b.Same {
			w.takeSame(b, func(m *part.Move, t *Target) { reads.Add(s, m, t) })
			return
		}
		w.tree.find(&b.Interior, func(i int) {
			if t := w.targets[i]; !t.unmoved {
				add(t, b.Interior)
			}
		})
		if b.Extent.Cells() > 0 { // an empty region shares its place with the next
			for _, piece := range p.pieces[place{s.Rank, b.Offset}] {
				add(piece.target, piece.cells)
			}
		}
	})
}

// eachBlock visits a bundle's blocks of the wanted arrays, under the lock.
func (p *Plan) eachBlock(x *bundle.Index, visit func(*bundle.Shard, *wanted, *Block)) error {
	for i := range x.Shards {
		s := &x.Shards[i]
		for _, r := range s.Regions {
			b, err := Parse(r)
			if err != nil {
				return err
			} else if b == nil || p.arrays[b.Array] == nil {
				continue
			}
			w := p.arrays[b.Array]
			if !alike(w.saved, b.Describe()) {
				return fmt.Errorf("region %q of rank %d is not what the commit record says", r.Name, s.Rank)
			}
			if !floatsAlike(w.floats, b.Floats) { // which the records of releases 0.4.0 and 0.5.0 do not show
				return errcode.New(errcode.Mismatch, "%q has floats=%s, but was saved as %s; restore into an array like the saved one, and convert that", b.Array, w.floats, spell(b.Describe()))
			}
			p.mu.Lock()
			visit(s, w, b)
			full := p.Bounded && p.bytes > mostPlanBytes
			if p.mu.Unlock(); full {
				return ErrTooLarge
			}
		}
	}
	return nil
}

func (w *wanted) takeSame(b *Block, add func(*part.Move, *Target)) {
	for _, t := range w.targets {
		t.sources = []Box{t.Window.Box}
		if t.Window.Box.Dims == 0 { // a scalar, or an array with too many dimensions to have a box
			add((&Block{Offset: b.Offset, Element: w.saved.Bytes}).MoveTo(t.Window), t)
		} else {
			add(b.MoveTo(t.Window), t)
		}
	}
	w.targets = nil // one rank's copy is enough
}

// Complete returns an error if a target lacks cells that the checkpoint is known to have.
// It is called once every bundle has been shown.
func (p *Plan) Complete() error {
	for name, w := range p.arrays {
		for _, t := range w.targets {
			if w.saved.Same {
				return fmt.Errorf("none of the bundles that were read has %q", name)
			}
			if whole := Whole(w.saved.Shape); !w.saved.Uncovered && t.lacks(&whole) > 0 {
				return fmt.Errorf("the bundles that were read lack cells of %q in %v", name, t.Window.Box)
			}
		}
	}
	return nil
}

// lacks counts the target's cells within a box that no saved block has.
func (t *Target) lacks(within *Box) int64 {
	wanted := t.Window.Box.Shared(within)
	cells := wanted.Cells()
	for _, source := range t.sources {
		got := source.Shared(within)
		cells -= got.Cells()
	}
	return cells
}

// Target returns the block's memory as a target.
func (b *Block) Target(memory *[]byte) *Target {
	t := &Target{Array: b.Array, Window: b.Window(), Memory: memory, floats: b.Floats}
	if !b.Same {
		t.interior = b.Interior
		t.halo, _ = without([]Box{b.Extent}, b.Interior)
	}
	return t
}

// Filled returns the bytes of a block that its target's plan fills, as moves onto themselves,
// and counts the cells of its interior that no saved block has.
func (b *Block) Filled(t *Target) (moves []*part.Move, uncovered int64) {
	filled := []Box{b.Extent}
	if !b.Same {
		filled, uncovered = merge(slices.Clone(t.sources)), t.lacks(&b.Interior)
	}
	for _, box := range filled {
		if m := b.move(&box, b.Window()); m != nil {
			moves = append(moves, m)
		}
	}
	return moves, uncovered
}
