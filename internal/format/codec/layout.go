package codec

import (
	"encoding/binary"
	"math"
	"math/bits"
)

// layout says how a chunk's bytes form words.
type layout struct {
	width     int // 4 or 8
	bigEndian bool
	skip      int // bytes before the first word
	// fill is twice the magnitude of the words that hold no data, such as land. They are dead, and the others live.
	fill uint64
}

func (l layout) append(out []byte) []byte {
	if l.bigEndian {
		return append(out, byte(l.width), 1, byte(l.skip))
	}
	return append(out, byte(l.width), 0, byte(l.skip))
}

// parseLayout reads the start of the encoding of a chunk of that size.
func parseLayout(in []byte, size int) (l layout, ok bool) {
	if len(in) < layoutBytes {
		return l, false
	}
	l = layout{width: int(in[0]), bigEndian: in[1] == 1, skip: int(in[2])}
	return l, (l.width == 4 || l.width == 8) && l.skip <= size
}

func (l layout) kernels() *kernels {
	if l.width == 4 {
		return &best.narrow
	}
	return &best.wide
}

// split returns the chunk's whole units of words, and the bytes after them.
func (l layout) split(chunk []byte) (words, tail []byte) {
	end := len(chunk) - (len(chunk)-l.skip)%(unitWords*l.width)
	return chunk[l.skip:end], chunk[end:]
}

// magnitude returns twice that of a word.
func (l layout) magnitude(words []byte, i int) uint64 {
	if l.width == 4 {
		return uint64(ordered(wordsOf[uint32](words)[i], l.bigEndian) << 1)
	}
	return ordered(wordsOf[uint64](words)[i], l.bigEndian) << 1
}

// nextLive returns the first live word from i on, or else last.
func (l layout) nextLive(words []byte, i, last int) int {
	if l.width == 4 {
		return i + countDead(wordsOf[uint32](words)[i:last], l)
	}
	return i + countDead(wordsOf[uint64](words)[i:last], l)
}

func countDead[W word](words []W, l layout) (n int) {
	magnitude, fill := ordered(^W(0)>>1, l.bigEndian), ordered(W(l.fill)>>1, l.bigEndian)
	for ; n+4 <= len(words); n += 4 {
		if w := (*[4]W)(words[n:]); ((w[0]^fill)|(w[1]^fill)|(w[2]^fill)|(w[3]^fill))&magnitude != 0 {
			break
		}
	}
	for n < len(words) && words[n]&magnitude == fill {
		n++
	}
	return n
}

// golden is 2^64 over the golden ratio. Its multiples spread evenly.
const golden = 0x9e3779b97f4a7c15

// spread returns the i-th of a sequence of positions below n that no row length lines up with.
func spread(i, n int) int {
	position, _ := bits.Mul64(uint64(i+1)*golden, uint64(n))
	return int(position)
}

const layoutSpots = 64

// spot is three words' worth of a chunk, so that it holds two neighbours in any layout.
type spot = *[24]byte

// detectLayout finds the layout in which neighbouring words differ in the fewest bits. It also estimates the
// share of the words that differ from their neighbours at all, and the share of the bits in which those do.
func detectLayout(src []byte) (found layout, differing, changing float64) {
	var room [layoutSpots]spot
	spots := room[:0]
	var common spot // by a majority vote among the spots that do not change
	tries, lead := 0, 0
	for ; tries < 8*layoutSpots && len(spots) < layoutSpots; tries++ {
		switch s := spot(src[8*spread(tries, len(src)/8-3):]); {
		case [16]byte(s[:]) != [16]byte(s[8:]):
			spots = append(spots, s)
		case lead == 0 || [8]byte(s[:]) == [8]byte(common[:]):
			common, lead = s, lead+1
		default:
			lead--
		}
	}
	least := math.MaxInt
	for _, width := range [...]int{8, 4} {
		for skip := range width {
			for order, cost := range differingBits(spots, width, skip) {
				// Data with zero bytes at either end looks much the same when it is turned, but most is aligned.
				if cost += min(skip, 1) * 2 * len(spots); cost < least {
					found, least = layout{width: width, bigEndian: order == 1, skip: skip}, cost
				}
			}
		}
	}
	if lead >= 3 {
		found.fill = found.magnitude(common[found.skip:], 0)
	}
	return found, float64(least) / float64(64*max(1, len(spots))), float64(len(spots)) / float64(tries)
}

// differingBits adds up the bits, of 64, in which each spot's words differ: if little-endian, and if big-endian.
// Low bits that are zero throughout cost nothing.
func differingBits(spots []spot, width, skip int) (costs [2]int) {
	unused := (64 - 8*width) & 63
	var all uint64
	for _, s := range spots {
		all |= binary.LittleEndian.Uint64(s[skip&7:]) | binary.LittleEndian.Uint64(s[(skip+width)&15:])
	}
	// The words are held from the top bit down.
	keep := ^uint64(0) << unused
	zeros := [2]int{bits.TrailingZeros64(all << unused), bits.TrailingZeros64(bits.ReverseBytes64(all) & keep)}
	length := func(difference uint64, zeros int) int {
		return bits.Len64((difference<<1 ^ difference<<2) >> (zeros & 63) >> 1)
	}
	for _, s := range spots {
		a, b := binary.LittleEndian.Uint64(s[skip&7:]), binary.LittleEndian.Uint64(s[(skip+width)&15:])
		costs[0] += length((a-b)<<unused, zeros[0])
		costs[1] += length(bits.ReverseBytes64(a)&keep-bits.ReverseBytes64(b)&keep, zeros[1])
	}
	return [2]int{costs[0] * 8 / width, costs[1] * 8 / width}
}
