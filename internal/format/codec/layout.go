package codec

import (
	"encoding/binary"
	"math/bits"
)

// layout says how a chunk's bytes form words. A 4-byte word is held as the float64
// with the same sign, exponent field and fraction, so one coder serves both widths.
type layout struct {
	width     int // 4 or 8
	bigEndian bool
	skip      int // bytes before the first word
}

// narrowShift is how many more bits of fraction a float64 has than a float32.
const narrowShift = 29

func (l layout) shift() uint {
	if l.width == 4 {
		return narrowShift
	}
	return 0
}

// raw returns the word at the start of b, from the top bit down.
func (l layout) raw(b []byte) (word uint64) {
	if l.width == 8 {
		word = binary.LittleEndian.Uint64(b)
	} else {
		word = uint64(binary.LittleEndian.Uint32(b))
	}
	if l.bigEndian {
		return bits.ReverseBytes64(word)
	}
	return word << ((64 - 8*l.width) & 63)
}

func (l layout) load(words []uint64, src []byte) {
	for i := range words {
		word := l.raw(src[l.skip+i*l.width:])
		if l.width == 4 {
			word = word&signBit | word&^signBit>>(32-narrowShift)
		}
		words[i] = word
	}
}

func (l layout) store(dst []byte, words []uint64) {
	for i, word := range words {
		if l.width == 4 {
			word = word&signBit | word<<(32-narrowShift)
		}
		if l.bigEndian {
			word = bits.ReverseBytes64(word)
		} else if l.width == 4 {
			word >>= 32
		}
		if l.width == 8 {
			binary.LittleEndian.PutUint64(dst[l.skip+i*8:], word)
		} else {
			binary.LittleEndian.PutUint32(dst[l.skip+i*4:], uint32(word))
		}
	}
}

// scatter returns the i-th of a sequence of positions below n that no row length lines up with.
func scatter(i, n int) int {
	position, _ := bits.Mul64(uint64(i+1)*0x9e3779b97f4a7c15, uint64(n))
	return int(position)
}

// detectLayout finds the layout in which neighbouring words share the most leading bits.
func detectLayout(src []byte) (best layout, ok bool) {
	const samples, chance = 512, 4 // text and noise share fewer bits than chance
	if len(src) < 256 {
		return best, false
	}
	var spots []int
	for i := 0; i < 8*samples && len(spots) < samples; i++ {
		// Zeros cost nothing in any layout.
		if at := 8 * scatter(i, len(src)/8-3); binary.LittleEndian.Uint64(src[at+8:]) != 0 {
			spots = append(spots, at)
		}
	}
	bestScore := 0
	for _, width := range []int{8, 4} {
		for skip := range width {
			for _, bigEndian := range []bool{false, true} {
				l, score := layout{width, bigEndian, skip}, 0
				for _, at := range spots {
					a, b := l.raw(src[at+skip:]), l.raw(src[at+skip+width:])
					// The cap keeps constant low bytes from passing for the high ones.
					if a != b {
						score += (min(bits.LeadingZeros64((a^b)<<1), 20) - chance) * 8 / width
					}
				}
				if score > bestScore {
					best, bestScore = l, score
				}
			}
		}
	}
	return best, bestScore > 0
}
