package client

// #include "typed.h"
import "C"

import (
	"runtime"
	"unsafe"
)

// Field is an array that is passed by value, as Fortran and Python pass theirs. It is for tools
// that test that part of the core. Data is as for Protect, and must have a type to be a block or the same.
type Field struct {
	Name  string
	Data  any
	Block *Block // as for ProtectBlock, or nil
	Same  bool   // as for ProtectSame
}

// SaveFields is Checkpoint for these fields.
func (c *Client) SaveFields(step int64, flags Flags, fields []Field) error {
	var code C.int
	for C.kedge_saving(c.k, C.int64_t(step), C.uint(flags), &code) != 0 {
		for _, f := range fields {
			c.pass(f)
		}
	}
	return c.result(code)
}

// LoadFields is Restore for these fields.
func (c *Client) LoadFields(fields []Field) (Info, error) {
	var info C.kedge_info_t
	var code C.int
	for C.kedge_loading(c.k, &info, &code) != 0 {
		for _, f := range fields {
			c.pass(f)
		}
	}
	return goInfo(info), c.result(code)
}

// pass leaves any failure for the end of the loop.
func (c *Client) pass(f Field) {
	var s cStrings
	defer s.free()
	var pins runtime.Pinner
	defer pins.Unpin()
	a, problem := arrayOf(f.Data)
	if problem == "" && f.Block != nil {
		problem = a.view(f.Block)
	}
	if problem != "" {
		C.kedge_cancel(c.k, s.add(f.Name+" "+problem))
		return
	}
	field := C.kedge_field_t{name: s.add(f.Name), _type: s.add(a.element),
		dimensions: C.int64_t(len(a.shape)), shape: (*C.int64_t)(unsafe.SliceData(a.shape)), order: C.KEDGE_ORDER_C}
	if f.Block != nil {
		block, order := f.Block.inC(&s, &pins)
		field.block, field.order = &block, C.int64_t(order)
	}
	if f.Same {
		field.same = 1
	}
	pins.Pin(field.shape)
	pins.Pin(field.block)
	C.pass_field(c.k, &field, (*C.char)(a.start))
}
