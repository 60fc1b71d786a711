package audit

import "encoding/binary"

// Fortran's allocatable and pointer arrays are known by the look of their descriptors, which needs no debug information.

const (
	maxRank        = 15
	dimensionBytes = 3 * word
	maxArrayBytes  = 1 << 40
)

// descriptor says where a Fortran array's elements are.
type descriptor struct {
	bytes    uint64 // its own
	elements span   // empty if the array has gaps
	records  bool   // they are of a derived type, so they may hold descriptors too
}

// parseDescriptor reads the descriptor that b begins with, if it does.
func parseDescriptor(b []byte) (d descriptor, ok bool) {
	if len(b) < 3*word+dimensionBytes {
		return d, false
	}
	at := func(i int) int64 { return int64(binary.NativeEndian.Uint64(b[i*word:])) }
	var header, rank int
	var size int64
	var dimension func(first int) (extent, stride int64)
	if version := binary.NativeEndian.Uint32(b[16:]); version >= 20180515 && version < 21000000 {
		// flang has the standard's CFI_cdesc_t, and a date for its version.
		const cfiTypeStruct = 42
		header, rank, size, d.records = 3, int(b[20]), at(1), b[21] == cfiTypeStruct
		dimension = func(i int) (int64, int64) { return at(i + 1), at(i + 2) }
	} else if kind := b[29]; binary.NativeEndian.Uint32(b[24:]) == 0 && kind >= 1 && kind <= 6 {
		// gfortran's is part of the ABI of libgfortran.so.5.
		const derived = 5
		header, rank, size, d.records = 5, int(b[28]), at(2), kind == derived
		dimension = func(i int) (int64, int64) { return at(i+2) - at(i+1) + 1, at(i) * max(at(2), at(4)) }
	}
	d.bytes = uint64(header*word + rank*dimensionBytes)
	if rank < 1 || rank > maxRank || size < 1 || size > maxArrayBytes || d.bytes > uint64(len(b)) {
		return d, false
	}
	for i := range rank {
		extent, stride := dimension(header + 3*i)
		if extent < 1 || extent > maxArrayBytes/size || stride != size {
			return d, true
		}
		size *= extent
	}
	d.elements = span{uint64(at(0)), uint64(size)}
	return d, true
}

// descriptors finds those in s, by their offsets. Anything larger than a piece is taken for numbers.
func (m memory) descriptors(s span) (holes []span, found []descriptor) {
	if s.Bytes > pieceBytes {
		return nil, nil
	}
	b := make([]byte, s.Bytes)
	if _, err := m.file.ReadAt(b, int64(s.At)); err != nil {
		return nil, nil
	}
	var end uint64
	eachWord(b, s.At, func(i int, first uint64) {
		if uint64(i) < end || first == 0 || !m.has(first) {
			return
		} else if d, ok := parseDescriptor(b[i:]); ok {
			holes, found, end = append(holes, span{uint64(i), d.bytes}), append(found, d), uint64(i)+d.bytes
		}
	})
	return holes, found
}
