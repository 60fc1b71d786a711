// Package atlastest makes random decompositions of arrays, for tests.
package atlastest

import (
	"fmt"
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
			b.Before, b.After = append(b.Before, random.Int64N(3)), append(b.After, random.Int64N(3))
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
		for d := range shape {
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

// Unset is in the cells that no restore has written, and Stale in the halos that were saved.
const Unset, Stale = -1, -2

// Saved returns the block's memory at a checkpoint, in which each cell of the interior holds its own index.
func (b Block) Saved(covered map[int64]bool) []int64 {
	var memory []int64
	for _, c := range b.Cells() {
		if c.Halo {
			memory = append(memory, Stale)
		} else {
			memory, covered[c.Index] = append(memory, c.Index), true
		}
	}
	return memory
}

// Restored returns what the block's memory must be after a restore from another layout,
// and how many cells of its interior no saved block had.
func (b Block) Restored(covered map[int64]bool) (memory []int64, uncovered int64) {
	for _, c := range b.Cells() {
		if memory = append(memory, c.Index); !covered[c.Index] {
			if memory[len(memory)-1] = Unset; !c.Halo {
				uncovered++
			}
		}
	}
	return memory, uncovered
}
