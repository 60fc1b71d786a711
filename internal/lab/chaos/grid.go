package chaos

import (
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"

	"github.com/zeebo/xxh3"

	"halyard.example/kedge/client"
)

// grid is one rank's share of two global arrays. A cell's value follows from its place
// and from the moment, so whoever holds the cell can tell whether it is right, on any layout.
type grid struct {
	moment   moment
	nansFrom int64
	ocean    *tile[float64]
	ice      []*tile[float32]
}

// moment is a run's signature, a step, and 1 if the model has blown up.
type moment [3]uint64

func (m moment) String() string { return fmt.Sprintf("%016x at %d, %d", m[0], m[1], m[2]) }

var (
	oceanShape = []int64{6, 331, 401} // in C order
	iceShape   = []int64{701, 523}    // in Fortran order
)

// outside fills the halo cells that lie beyond an array. No restore may change them.
const outside = -1

// newGrid cuts the arrays unevenly among size ranks. All ranks of a run give the same layout.
func newGrid(rank, size int, layout uint64, nansFrom int64) *grid {
	choose := rand.New(rand.NewPCG(layout, uint64(size)))
	g := &grid{nansFrom: nansFrom}
	g.ocean = newTile[float64](cutUp(choose, oceanShape, size)[rank])
	for i, block := range cutUp(choose, iceShape, 2*size) {
		if block.Fortran, block.Array = true, "ice"; i%size == rank {
			g.ice = append(g.ice, newTile[float32](block))
		}
	}
	return g
}

// cutUp divides an array into n blocks, by cutting the largest in two again and again.
func cutUp(choose *rand.Rand, shape []int64, n int) []client.Block {
	blocks := []client.Block{wholeArray(shape)}
	for len(blocks) < n {
		slices.SortStableFunc(blocks, func(a, b client.Block) int { return int(cells(b.Shape) - cells(a.Shape)) })
		near, far := blocks[0], blocks[0]
		d := choose.IntN(len(shape))
		if near.Shape[d] < 4 {
			continue
		}
		far.Shape, far.Offset = slices.Clone(far.Shape), slices.Clone(far.Offset)
		near.Shape[d] = near.Shape[d]/4 + choose.Int64N(near.Shape[d]/2)
		far.Shape[d] -= near.Shape[d]
		far.Offset[d] += near.Shape[d]
		blocks = append(blocks, far)
	}
	for _, b := range blocks {
		for d := range shape {
			b.Halo[d] = 1
			b.Shape[d] += 2
		}
	}
	return blocks
}

func wholeArray(shape []int64) client.Block {
	return client.Block{Shape: slices.Clone(shape), GlobalShape: shape, Offset: make([]int64, len(shape)), Halo: make([]int64, len(shape))}
}

func cells(shape []int64) int64 {
	n := int64(1)
	for _, extent := range shape {
		n *= extent
	}
	return n
}

// tile is a block and its halo.
type tile[T float32 | float64] struct {
	client.Block
	data   []T
	places []int32 // of each cell in the global array, or outside
}

func newTile[T float32 | float64](b client.Block) *tile[T] {
	t := &tile[T]{Block: b, data: make([]T, cells(b.Shape)), places: make([]int32, cells(b.Shape))}
	for i := range t.places {
		rest, place, stride := int64(i), int64(0), int64(1)
		for n := range b.Shape {
			d := len(b.Shape) - 1 - n
			if b.Fortran {
				d = n
			}
			at := rest%b.Shape[d] - b.Halo[d] + b.Offset[d]
			if at < 0 || at >= b.GlobalShape[d] {
				place, t.data[i] = outside, outside
				break
			}
			rest, place, stride = rest/b.Shape[d], place+at*stride, stride*b.GlobalShape[d]
		}
		t.places[i] = int32(place)
	}
	return t
}

// value is NaN on land, and in a few more cells after a blow-up.
func (m moment) value(place int32) float64 {
	switch {
	case place == outside:
		return outside
	case place%7 == 0, m[2] == 1 && place%101 == 0:
		return math.NaN()
	}
	x := (m[0] + m[1]<<32 + uint64(place)) * 0xbf58476d1ce4e5b9
	return float64((x ^ x>>29) * 0x94d049bb133111eb >> 11)
}

//go:norace
func (t *tile[T]) fill(m moment) {
	for i, place := range t.places {
		t.data[i] = T(m.value(place))
	}
}

func (t *tile[T]) verify(m moment) error {
	for i, place := range t.places {
		if got, want := float64(t.data[i]), float64(T(m.value(place))); got != want && (!math.IsNaN(got) || !math.IsNaN(want)) {
			return fmt.Errorf("cell %d of %+v is %v, not %v", i, t.Block, got, want)
		}
	}
	return nil
}

func (g *grid) fields() []client.Field {
	fields := []client.Field{{Name: "moment", Data: g.moment[:], Same: true}, {Name: "ocean", Data: g.ocean.data, Block: &g.ocean.Block}}
	for i, t := range g.ice {
		fields = append(fields, client.Field{Name: fmt.Sprint("ice", i), Data: t.data, Block: &t.Block})
	}
	return fields
}

func (g *grid) sign(run string) { g.moment[0] = xxh3.HashString(run) }

func (g *grid) advance(step int64) {
	if g.moment[1] = uint64(step); g.nansFrom > 0 && step >= g.nansFrom {
		g.moment[2] = 1
	}
	g.ocean.fill(g.moment)
	for _, t := range g.ice {
		t.fill(g.moment)
	}
}

// shard names the moment, and any cell that is not of that moment. So it is the same on every rank.
func (g *grid) shard() string {
	err := g.ocean.verify(g.moment)
	for _, t := range g.ice {
		err = errors.Join(err, t.verify(g.moment))
	}
	if err != nil {
		return fmt.Sprint(g.moment, ": ", err)
	}
	return g.moment.String()
}

func (g *grid) state() string { return g.shard() }
