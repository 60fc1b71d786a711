package codec

import (
	"encoding/binary"
	"math/bits"
	"unsafe"

	"golang.org/x/sys/cpu"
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

// tail returns the bytes after the last whole word.
func (l layout) tail(chunk []byte) []byte { return chunk[len(chunk)-(len(chunk)-l.skip)%l.width:] }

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
	src = src[l.skip:]
	if l.width == 8 {
		l.move(words, wordsOf[uint64](src)[:len(words)])
		return
	}
	for i, narrow := range wordsOf[uint32](src)[:len(words)] {
		if l.bigEndian != cpu.IsBigEndian {
			narrow = bits.ReverseBytes32(narrow)
		}
		// The shift copies the sign into the exponent's unused bits.
		words[i] = uint64(int64(int32(narrow))) << narrowShift &^ (signBit - 1<<(31+narrowShift))
	}
}

func (l layout) store(dst []byte, words []uint64) {
	dst = dst[l.skip:]
	if l.width == 8 {
		l.move(wordsOf[uint64](dst)[:len(words)], words)
		return
	}
	out := wordsOf[uint32](dst)[:len(words)]
	for i, word := range words {
		narrow := uint32((word&signBit | word<<(32-narrowShift)) >> 32)
		if l.bigEndian != cpu.IsBigEndian {
			narrow = bits.ReverseBytes32(narrow)
		}
		out[i] = narrow
	}
}

// wordsOf views b as whole words of this processor, which need not be aligned.
func wordsOf[W uint32 | uint64](b []byte) []W {
	return unsafe.Slice((*W)(unsafe.Pointer(unsafe.SliceData(b))), len(b)/int(unsafe.Sizeof(W(0))))
}

// move copies 8-byte words from the layout's byte order to this processor's, or back.
func (l layout) move(dst, src []uint64) {
	if l.bigEndian == cpu.IsBigEndian {
		copy(dst, src)
	} else {
		best.swap(dst, src)
	}
}

// swap copies words to a slice of the same length, with their bytes reversed.
func swap(dst, src []uint64) {
	for i, word := range src {
		dst[i] = bits.ReverseBytes64(word)
	}
}

// golden is 2^64 over the golden ratio. Its multiples spread evenly.
const golden = 0x9e3779b97f4a7c15

// scatter returns the i-th of a sequence of positions below n that no row length lines up with.
func scatter(i, n int) int {
	position, _ := bits.Mul64(uint64(i+1)*golden, uint64(n))
	return int(position)
}

// detectLayout finds the layout in which neighbouring words share the most leading bits.
func detectLayout(src []byte) (found layout, ok bool) {
	const samples, chance = 256, 4 // text and noise share fewer bits than chance
	if len(src) < 256 {
		return found, false
	}
	spots := make([]int, 0, samples)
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
					found, bestScore = l, score
				}
			}
		}
	}
	return found, bestScore > 0
}
