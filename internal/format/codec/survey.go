package codec

import (
	"encoding/binary"
	"math"
)

// survey judges from samples whether zstd is worth its time, which is many times that of all else.
type survey struct {
	pairs [2048][2]uint64
	seen  [1 << 13]uint32
}

// zstdPays reports whether zstd is likely to make src much smaller than size. changing is that of
// its profile, and stride is the bytes at which Lanes has found copies, or zero.
func (s *survey) zstdPays(src []byte, size int, changing float64, stride int) bool {
	kept := float64(size) / float64(len(src))
	return kept > 1.0/16 && (changing < kept*2/3 || entropy(src) < 0.8*kept || s.repeats(src, stride))
}

// entropy estimates the share of src that a Huffman code for its bytes would leave.
func entropy(src []byte) float64 {
	const spots = 128
	var counts [256]uint16
	for i := range spots {
		for _, b := range src[spread(i, len(src)-8):][:8] {
			counts[b]++
		}
	}
	sum := 0.0
	for _, count := range counts {
		// A float's bits are nearly its logarithm. No code is shorter than a bit.
		log := float64(math.Float32bits(8*spots)-math.Float32bits(float32(count))) / (1 << 23)
		sum += float64(count) * max(1, log)
	}
	return sum / (64 * spots)
}

// repeats reports whether most of src's pairs of words stand three times or more in it, as when levels are copies.
// It leaves out those that Lanes stores for next to nothing.
func (s *survey) repeats(src []byte, stride int) bool {
	words := wordsOf[uint64](src)
	// Among so many, 8 match if each pair stands twice.
	pairs := s.pairs[:min(len(s.pairs), 4*int(math.Sqrt(float64(len(words)))))]
	step := (len(words) - 1) / len(pairs)
	// Evenly spread spots would be at few distances from each other.
	spot := func(i int) int { return i*step + spread(i*i*i, step) }
	// In a loop of their own, many loads wait for memory at once.
	for i := range pairs {
		pairs[i] = [2]uint64(words[spot(i):])
	}
	clear(s.seen[:])
	drawn, again, distinct := 0, 0, 0
	for i, pair := range pairs {
		if min(pair[0], pair[1], pair[0]^pair[1]) == 0 {
			continue
		}
		hash := (pair[0] ^ pair[0]>>32 + pair[1]*golden) * golden
		slot, mark := &s.seen[hash>>51], uint32(hash>>19)|1
		if drawn++; *slot|1 != mark {
			*slot = mark
		} else if back := 8*spot(i) - stride; stride == 0 || back < 0 || pair[0] != binary.NativeEndian.Uint64(src[back:]) {
			// The low bit says that the pair has not come again yet.
			again, distinct, *slot = again+1, distinct+int(*slot&1), mark&^1
		}
	}
	return distinct >= 12 || again > max(drawn/2, len(pairs)/8)
}
