package codec

import (
	"encoding/binary"
	"math/bits"
)

// A symbol is twice a residual's length in bits, plus 1 if the sign was guessed wrong, or this.
const negativeZero = 130

// packResiduals appends each residual, less its top bit, to the first `at` bits of out, from the lowest up.
// It returns the new count. out needs 16 bytes more than that.
func packResiduals(out []byte, at uint, residuals []uint64) uint {
	pending := uint64(out[at/8]) & (1<<(at%8) - 1)
	for _, r := range residuals {
		n, used := uint(bits.Len64(r|1))-1, at%8
		r &^= 1 << (n & 63)
		pending |= r << used
		binary.LittleEndian.PutUint64(out[at/8:at/8+8:at/8+8], pending)
		if at += n; used+n < 64 {
			pending >>= (used + n) & 56
		} else {
			pending = r >> ((64 - used) & 63)
		}
	}
	out[at/8] = byte(pending)
	return at
}

// unpackResiduals undoes packResiduals, and reads zeros past the end of in. A change is
// what to add to the guess: the difference of magnitudes, and the top bit if the sign differs.
func unpackResiduals(changes []uint64, symbols, in []byte, at uint, shift uint) uint {
	changes = changes[:len(symbols)]
	var padded [9]byte
	for i, symbol := range symbols {
		length := uint(symbol >> 1)
		if symbol >= negativeZero {
			length = 0
		}
		b := &padded
		if from := at / 8; from+9 <= uint(len(in)) {
			b = (*[9]byte)(in[from : from+9 : from+9])
		} else {
			clear(padded[copy(padded[:], in[min(from, uint(len(in))):]):])
		}
		n, skip := max(length, 1)-1, at%8
		top := uint64(length-n) << (n & 63)
		r := (binary.LittleEndian.Uint64(b[:])>>skip|uint64(b[8])<<1<<(63-skip))&(1<<(n&63)-1) | top
		at += n
		changes[i] = (r>>1^-(r&1))<<(shift&63) ^ uint64(symbol)<<63
	}
	return at
}
