package arrays

import (
	"cmp"
	"fmt"
	"slices"
	"strings"
)

// MaxDims is the most dimensions that a block can have.
const MaxDims = 8

// Box is the cells from Lo up to Hi, in the first Dims dimensions. The other bounds are zero.
type Box struct {
	Dims   int
	Lo, Hi [MaxDims]int64
}

// Whole returns the box of all of an array.
func Whole(shape []int64) Box {
	b := Box{Dims: len(shape)}
	copy(b.Hi[:], shape)
	return b
}

// Cells counts the cells in b.
func (b *Box) Cells() int64 {
	n := int64(1)
	for d := range b.Dims {
		n *= max(0, b.Hi[d]-b.Lo[d])
	}
	return n
}

func (b *Box) meets(other *Box) bool {
	for d := range b.Dims {
		if max(b.Lo[d], other.Lo[d]) >= min(b.Hi[d], other.Hi[d]) {
			return false
		}
	}
	return true
}

// Shared returns the cells that are in both boxes.
func (b Box) Shared(other *Box) Box {
	for d := range b.Dims {
		b.Lo[d], b.Hi[d] = max(b.Lo[d], other.Lo[d]), min(b.Hi[d], other.Hi[d])
	}
	return b
}

func (b *Box) include(other *Box) {
	for d := range b.Dims {
		b.Lo[d], b.Hi[d] = min(b.Lo[d], other.Lo[d]), max(b.Hi[d], other.Hi[d])
	}
}

func (b *Box) widen(by int64) {
	for d := range b.Dims {
		b.Lo[d], b.Hi[d] = b.Lo[d]-by, b.Hi[d]+by
	}
}

// String formats b as a slice of NumPy's.
func (b Box) String() string {
	ranges := make([]string, b.Dims)
	for d := range ranges {
		ranges[d] = fmt.Sprint(b.Lo[d], ":", b.Hi[d])
	}
	return "[" + strings.Join(ranges, ", ") + "]"
}

// merge joins boxes that share a whole face, in place.
func merge(boxes []Box) []Box {
	for before := 0; before != len(boxes) && len(boxes) > 1; {
		before = len(boxes)
		for along := range boxes[0].Dims {
			boxes = mergeAlong(boxes, along)
		}
	}
	return boxes
}

func mergeAlong(boxes []Box, along int) []Box {
	across := func(a, b *Box) int {
		for d := range a.Dims {
			if order := cmp.Or(cmp.Compare(a.Lo[d], b.Lo[d]), cmp.Compare(a.Hi[d], b.Hi[d])); d != along && order != 0 {
				return order
			}
		}
		return 0
	}
	slices.SortFunc(boxes, func(a, b Box) int { return cmp.Or(across(&a, &b), cmp.Compare(a.Lo[along], b.Lo[along])) })
	merged := boxes[:1]
	for _, b := range boxes[1:] {
		if last := &merged[len(merged)-1]; last.Hi[along] == b.Lo[along] && across(last, &b) == 0 {
			last.Hi[along] = b.Hi[along]
		} else {
			merged = append(merged, b)
		}
	}
	return merged
}

// maxCover is the most boxes that stand for one node's blocks, in a record or in a wish.
// Blocks that lie together need a few. Scattered ones are covered roughly, which costs
// a restore the reading of some more indexes.
const maxCover = 32

// cover returns at most maxCover boxes that include the given ones, which merge has sorted.
func cover(boxes []Box) []Box {
	if len(boxes) <= maxCover {
		return boxes
	}
	var hulls []Box
	for group := range slices.Chunk(boxes, (len(boxes)+maxCover-1)/maxCover) {
		hull := group[0]
		for i := range group {
			hull.include(&group[i])
		}
		hulls = append(hulls, hull)
	}
	return hulls
}
