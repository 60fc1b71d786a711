package codec

import (
	"encoding/binary"
	"math/bits"
)

// bitmap has a bit for each word of a block. It is stored as its edges, without the bytes that have none.
type bitmap [blockUnits]uint64

func countSet(units []uint64) (n int) {
	for _, unit := range units {
		n += bits.OnesCount64(unit)
	}
	return n
}

// writeBitmap returns the stored size of at least one unit. out has room for 4 bytes, and 9 for each unit.
func writeBitmap(out []byte, units []uint64) int {
	at, present, before := 4, uint32(0), uint64(0)
	for i, unit := range units {
		edges := unit ^ (unit<<1 | before)
		if before = unit >> 63; edges == 0 {
			continue
		}
		room, marks, n := (*[9]byte)(out[at:]), byte(0), 1
		for j := range 8 {
			room[n] = byte(edges >> (8 * j))
			some := (int(room[n]) + 255) >> 8
			marks, n = marks|byte(some<<j), n+some
		}
		room[0], present, at = marks, present|1<<i, at+n
	}
	binary.LittleEndian.PutUint32(out, present)
	return at
}

// readBitmap undoes writeBitmap. Whatever it holds, in has the room that the other needs.
func readBitmap(units []uint64, in []byte) int {
	at, present, before := 4, binary.LittleEndian.Uint32(in), uint64(0)
	for i := range units {
		var unit uint64
		if present>>i&1 == 1 {
			marks := in[at]
			for at++; marks != 0; marks, at = marks&(marks-1), at+1 {
				unit |= uint64(in[at]) << (8 * bits.TrailingZeros8(marks))
			}
			for shift := 1; shift < 64; shift *= 2 {
				unit ^= unit << shift
			}
		}
		units[i] = unit ^ before
		before = -(units[i] >> 63)
	}
	return at
}
