package client

import (
	"fmt"
	"reflect"
	"unsafe"
)

// Number is a type that holds no pointers, so that its bytes can be restored.
type Number interface {
	~int | ~int8 | ~int16 | ~int32 | ~int64 | ~uint | ~uint8 | ~uint16 | ~uint32 | ~uint64 |
		~float32 | ~float64 | ~complex64 | ~complex128
}

// Bytes returns the memory of s. Protect takes that as plain bytes, of no type.
func Bytes[T Number](s []T) []byte {
	var element T
	return unsafe.Slice((*byte)(unsafe.Pointer(unsafe.SliceData(s))), len(s)*int(unsafe.Sizeof(element)))
}

// Value is Bytes for one number.
func Value[T Number](p *T) []byte { return Bytes(unsafe.Slice(p, 1)) }

// array is memory as kedge_protect_array wants it described.
type array struct {
	start   unsafe.Pointer // nil if there are no bytes
	bytes   uintptr
	element string // as NumPy names it; empty for plain bytes
	shape   []int64
}

// arrayOf describes a slice, or what a pointer points to. It returns what is wrong with anything else.
func arrayOf(data any) (a array, problem string) {
	if data == nil {
		return array{shape: []int64{0}}, ""
	}
	v := reflect.ValueOf(data)
	switch {
	case v.Kind() == reflect.Slice:
		a.shape, a.bytes = []int64{int64(v.Len())}, uintptr(v.Len())*v.Type().Elem().Size()
	case v.Kind() == reflect.Pointer && !v.IsNil():
		a.bytes = v.Type().Elem().Size()
	default:
		return a, fmt.Sprintf("cannot be restored into this %T: pass a slice, or a pointer that is not nil", data)
	}
	if a.bytes > 0 {
		a.start = v.UnsafePointer()
	}
	element := v.Type().Elem()
	if v.Kind() == reflect.Slice && element.Kind() == reflect.Uint8 {
		return a, ""
	}
	for ; element.Kind() == reflect.Array; element = element.Elem() {
		a.shape = append(a.shape, int64(element.Len()))
	}
	letter, known := letters[element.Kind()]
	if !known {
		return a, fmt.Sprintf("holds values of type %v, not numbers: protect each slice of numbers by itself", element)
	}
	a.element = fmt.Sprint(letter, element.Size())
	return a, ""
}

var letters = map[reflect.Kind]string{
	reflect.Bool: "b",
	reflect.Int:  "i", reflect.Int8: "i", reflect.Int16: "i", reflect.Int32: "i", reflect.Int64: "i",
	reflect.Uint: "u", reflect.Uint8: "u", reflect.Uint16: "u", reflect.Uint32: "u", reflect.Uint64: "u",
	reflect.Float32: "f", reflect.Float64: "f", reflect.Complex64: "c", reflect.Complex128: "c",
}
