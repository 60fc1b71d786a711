// Package arraystest makes random decompositions of arrays, for tests.
package arraystest

import (
	"fmt"
	"hash/crc32"
	"math"
	"math/rand/v2"
	"slices"
	"strings"
)

// Block is a part of a global array of 64-bit cells, with its halo.
type Block struct {
	Global, Offset, Interior []int64
	Before, After            []int64 // the halo
	Fortran                  bool
}

const widestHalo = 2

// Divide cuts an array into at most count uneven blocks that need not line up, each with its own halo and order.
func Divide(random *rand.Rand, global []int64, count int) []Block {
	blocks := []Block{{Global: global, Offset: make([]int64, len(global)), Interior: global}}
	for range count - 1 {
		i, d := random.IntN(len(blocks)), random.IntN(len(global))
		if whole := blocks[i]; whole.Interior[d] > 1 {
			cut := 1 + random.Int64N(whole.Interior[d]-1)
			rest := Block{Global: global, Offset: slices.Clone(whole.Offset), Interior: slices.Clone(whole.Interior)}
			rest.Offset[d], rest.Interior[d] = whole.Offset[d]+cut, whole.Interior[d]-cut
			blocks[i].Interior = slices.Clone(whole.Interior)
			blocks[i].Interior[d] = cut
			blocks = append(blocks, rest)
		}
	}
	for i := range blocks {
		b := &blocks[i]
		for range global {
			b.Before, b.After = append(b.Before, random.Int64N(widestHalo+1)), append(b.After, random.Int64N(widestHalo+1))
		}
		b.Fortran = random.IntN(2) == 0
	}
	random.Shuffle(len(blocks), func(i, j int) { blocks[i], blocks[j] = blocks[j], blocks[i] })
	return blocks
}

// Shape returns the extents of the block's memory.
func (b Block) Shape() []int64 {
	shape := slices.Clone(b.Interior)
	for d := range shape {
		shape[d] += b.Before[d] + b.After[d]
	}
	return shape
}

// Cell is one place in a block's memory.
type Cell struct {
	Index int64 // in the global array, in C's order; -1 outside it
	Halo  bool
	Place int64 // the same, in an array that is wider by any halo
	Wall  bool  // the nearest cell within the array is one of the block's own
}

// Cells lists the block's memory in order.
func (b Block) Cells() []Cell {
	shape, count := b.Shape(), int64(1)
	for _, extent := range shape {
		count *= extent
	}
	cells, at := make([]Cell, count), make([]int64, len(shape))
	for i := range cells {
		rest := int64(i)
		for d := range shape {
			if !b.Fortran {
				d = len(shape) - 1 - d
			}
			at[d], rest = rest%shape[d]-b.Before[d], rest/shape[d]
		}
		c := &cells[i]
		c.Wall = true
		for d := range shape {
			nearest := min(max(b.Offset[d]+at[d], 0), b.Global[d]-1) - b.Offset[d]
			c.Wall = c.Wall && nearest >= 0 && nearest < b.Interior[d]
			c.Place = c.Place*(b.Global[d]+2*widestHalo) + b.Offset[d] + at[d] + widestHalo
			c.Halo = c.Halo || at[d] < 0 || at[d] >= b.Interior[d]
			if global := b.Offset[d] + at[d]; c.Index < 0 || global < 0 || global >= b.Global[d] {
				c.Index = -1
			} else {
				c.Index = c.Index*b.Global[d] + global
			}
		}
	}
	return cells
}

// Description returns the block's description, as a part of the named array.
func (b Block) Description(array string) string {
	list := func(numbers []int64) string {
		return strings.ReplaceAll(strings.Trim(fmt.Sprint(numbers), "[]"), " ", ",")
	}
	var halo []string
	for d := range b.Global {
		halo = append(halo, fmt.Sprint(b.Before[d], ":", b.After[d]))
	}
	order := "C"
	if b.Fortran {
		order = "F"
	}
	return fmt.Sprintf("type=<i8\nshape=%s\norder=%s\narray=%s\nglobal=%s\noffset=%s\nhalo=%s\n",
		list(b.Shape()), order, array, list(b.Global), list(b.Offset), strings.Join(halo, ","))
}

// Unset is in the cells that no restore has written.
const Unset = -1

// haloValue is what a saved halo holds. It differs from the cell that it stands for, and a wall's from any other's.
func haloValue(place int64, wall bool) int64 {
	if wall {
		return -2 - 2*place
	}
	return -3 - 2*place
}

// key stands for where the block lies, and is unlike any value.
func (b Block) key() int64 {
	return math.MinInt64 + int64(crc32.ChecksumIEEE(fmt.Append(nil, b.Offset, b.Interior, b.Before, b.After)))
}

// Saved returns the block's memory at a checkpoint, in which each cell of the interior holds its own index.
// It adds each value to saved, and the block itself.
func (b Block) Saved(saved map[int64]bool) (memory []int64) {
	for _, c := range b.Cells() {
		value := c.Index
		if c.Halo {
			value = haloValue(c.Place, c.Wall)
		}
		memory, saved[value] = append(memory, value), true
	}
	saved[b.key()] = true
	return memory
}

// Restored returns what the block's memory must be after a restore from another layout,
// and how many cells of its interior no saved block had.
func (b Block) Restored(saved map[int64]bool) (memory []int64, uncovered int64) {
	if saved[b.key()] {
		return b.Saved(map[int64]bool{}), 0
	}
	for _, c := range b.Cells() {
		value := int64(Unset)
		switch {
		case saved[c.Index]:
			value = c.Index
		case !c.Halo:
			uncovered++
		case saved[haloValue(c.Place, true)]:
			value = haloValue(c.Place, true)
		case saved[haloValue(c.Place, false)]:
			value = haloValue(c.Place, false)
		}
		memory = append(memory, value)
	}
	return memory, uncovered
}
