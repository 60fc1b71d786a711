package client

// #include "typed.h"
import "C"

import (
	"fmt"
	"runtime"
	"unsafe"
)

// Block says where a region lies in a global array. Each list has an entry for each dimension.
type Block struct {
	Shape       []int64 // of the region with its halo, if its data is one flat slice; nil: the data's own
	Fortran     bool    // the first index varies fastest
	GlobalShape []int64
	Offset      []int64 // of the first cell after the halo, counted from 0
	Halo        []int64 // cells at each end that belong to neighbours; nil: none
	HaloAfter   []int64 // those at the far end; nil: the same as Halo
	Array       string  // the global array's name, for a rank with several blocks; empty: the region's
}

// view gives the array the block's shape, or says why it cannot have it.
func (a *array) view(b *Block) (problem string) {
	if b.Shape != nil {
		cells := func(shape []int64) float64 { // which cannot overflow
			n := 1.0
			for _, extent := range shape {
				n *= float64(extent)
			}
			return n
		}
		if cells(b.Shape) != cells(a.shape) {
			return fmt.Sprintf("has %.0f elements, which do not make the shape %v", cells(a.shape), b.Shape)
		}
		a.shape = b.Shape
	}
	for _, list := range [][]int64{b.GlobalShape, b.Offset, b.Halo, b.HaloAfter} {
		if list != nil && len(list) != len(a.shape) {
			return fmt.Sprintf("has %d dimensions, so its global shape, offset and halo each need as many entries; give a flat slice a Shape", len(a.shape))
		}
	}
	return ""
}

// inC returns the block and its order. They last as long as s and pins.
func (b *Block) inC(s *cStrings, pins *runtime.Pinner) (C.kedge_block_t, C.int) {
	list := func(numbers []int64) *C.int64_t {
		if len(numbers) == 0 {
			return nil
		}
		pins.Pin(&numbers[0])
		return (*C.int64_t)(unsafe.SliceData(numbers))
	}
	block := C.kedge_block_t{global_shape: list(b.GlobalShape), offset: list(b.Offset), halo: list(b.Halo), halo_after: list(b.HaloAfter)}
	if b.Array != "" {
		block.array = s.add(b.Array)
	}
	if b.Fortran {
		return block, C.KEDGE_ORDER_F
	}
	return block, C.KEDGE_ORDER_C
}

func protectBlock(k *C.kedge_t, name *C.char, a array, b *Block) C.int {
	var s cStrings
	defer s.free()
	var pins runtime.Pinner
	defer pins.Unpin()
	block, order := b.inC(&s, &pins)
	return C.protect_block(k, name, (*C.char)(a.start), s.add(a.element), C.int(len(a.shape)), (*C.int64_t)(unsafe.SliceData(a.shape)), order, &block)
}
