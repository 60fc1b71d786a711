package codec

import (
	"encoding/binary"
	"math"
	"math/bits"
)

// golden is 2^64 over the golden ratio. Its multiples spread evenly.
const golden = 0x9e3779b97f4a7c15

// spread returns the i-th of a sequence of positions below n that no row length lines up with.
func spread(i, n int) int {
	position, _ := bits.Mul64(uint64(i+1)*golden, uint64(n))
	return int(position)
}

// profile is what samples say of a chunk.
type profile struct {
	layout
	changing  float64 // the share of the words that are not inside a run of equal ones
	live      float64 // the share that are also live
	differing float64 // the share of their bits in which such words differ from their neighbours
}

// spot is three words' worth of a chunk, so that it holds two neighbours in any layout.
type spot = *[24]byte

// detect finds the layout in which neighbouring words differ in the fewest bits.
func detect(src []byte) (p profile) {
	const enough = 64
	var rooms [2][enough]spot
	// At a coast every layout looks bad, so spots inland count if there are some.
	spots, inland := rooms[0][:0], rooms[1][:0]
	tries, changing := 0, 0
	for ; tries < 8*enough && len(inland) < enough; tries++ {
		s := spot(src[8*spread(tries, len(src)/8-3):])
		a, b, c := binary.LittleEndian.Uint64(s[:]), binary.LittleEndian.Uint64(s[8:]), binary.LittleEndian.Uint64(s[16:])
		if a == b && b == c {
			continue
		}
		if changing++; len(spots) < enough {
			spots = append(spots, s)
		}
		if min(a, b, c, a^b, b^c, a^c) != 0 {
			inland = append(inland, s)
		}
	}
	if len(inland) >= enough/8 {
		spots = inland
	}
	least := math.MaxInt
	for _, width := range [...]int{8, 4} {
		for skip := range width {
			for order, cost := range differingBits(spots, width, skip) {
				// Data with zero bytes at either end looks much the same when it is turned, but most is aligned.
				if cost += min(skip, 1) * 2 * len(spots); cost < least {
					p.layout, least = layout{width: width, bigEndian: order == 1, skip: skip}, cost
				}
			}
		}
	}
	p.differing = float64(least) / float64(64*max(1, len(spots)))
	p.changing = float64(changing) / float64(tries)
	p.live = min(p.changing, 1-p.findFill(src))
	return p
}

// findFill sets the fill to the commonest magnitude, if one stands out, and returns its share of the words.
func (l *layout) findFill(src []byte) float64 {
	const samples, chance = 128, 3
	var counts [1 << 10]uint8
	most := uint8(chance)
	for i := range samples {
		// These are the spots of detect, which are in the cache.
		magnitude := l.magnitude(src[8*spread(i, len(src)/8-3)+l.skip:], 0)
		count := &counts[(magnitude^magnitude>>32)*golden>>54]
		if *count++; *count > most {
			l.fill, most = magnitude, *count
		}
	}
	return float64(most-chance) / (samples - chance)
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
