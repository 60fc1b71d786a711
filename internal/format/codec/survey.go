package codec

import (
	"encoding/binary"
	"math"
)

// survey judges whether zstd is worth its time, which is many times that of all else.
type survey struct {
	pairs [2048][2]uint64
	drawn int
	seen  [1 << 13]uint32
}

const (
	// nearlyEmpty is a kept share below which samples of a chunk find too little, and its encoding is judged too.
	nearlyEmpty = 1.0 / 64
	// manyCopies is the share of copied words from which zstd can beat Lanes.
	manyCopies = 1.0 / 8
	// uncopiedKept is what zstd leaves of words that are neither copies nor in runs.
	uncopiedKept = 0.9
)

// zstdPays reports whether zstd may make src smaller than encoded is.
func (s *survey) zstdPays(src, encoded []byte, p profile, effort Effort) bool {
	kept := float64(len(encoded)) / float64(len(src))
	aim := kept - float64(effort)
	switch {
	case len(encoded) == headBytes, aim <= 0: // in the first case all is the fill
		return false
	case p.changing < min(aim, kept*2/3), entropy(src) < min(aim, 0.8*kept), kept < nearlyEmpty && entropy(encoded) < 0.8:
		return true
	case !s.anyCopy(src):
		return false
	}
	copied := s.copied(src, p.width)
	return copied > manyCopies && (effort == Thorough || uncopiedKept*p.changing*(1-copied) < aim)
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

// again notes a pair of words, and reports whether it was noted before.
func (s *survey) again(a, b uint64) bool {
	hash := (a ^ a>>32 + b*golden) * golden
	slot, mark := &s.seen[hash>>51], uint32(hash>>19)
	before := *slot
	*slot = mark
	return before == mark
}

// draw goes on with a small sample of src's pairs of words, as far as that many bytes, which should be in the cache.
func (s *survey) draw(src []byte, bytes int) {
	words := wordsOf[uint64](src)
	// Among so many, 8 match if each pair stands twice.
	count := min(len(s.pairs), 4*int(math.Sqrt(float64(len(words)))))
	step := (len(words) - 1) / count
	i := s.drawn
	for end := min(count, bytes/8/step); i < end; i++ {
		// Evenly spread spots would be at few distances from each other.
		s.pairs[i] = [2]uint64(words[i*step+spread(i*i*i, step):])
	}
	s.drawn = i
}

// anyCopy reports whether that sample holds some pair twice.
func (s *survey) anyCopy(src []byte) bool {
	s.draw(src, len(src))
	clear(s.seen[:])
	for _, pair := range s.pairs[:s.drawn] {
		if min(pair[0], pair[1], pair[0]^pair[1]) != 0 && s.again(pair[0], pair[1]) {
			return true
		}
	}
	return false
}

// copied estimates the share of src's pairs of words that have stood in it before, leaving out zeros and runs.
// It reads all of src, and draws pairs by their value, so that it has every copy of those that it draws.
func (s *survey) copied(src []byte, width int) float64 {
	clear(s.seen[:])
	limit, drawn, again := math.MaxUint64/uint64(max(1, 2*len(src)/width/len(s.seen))), 0, 0
	for i := 0; i+16 <= len(src); i += width {
		pair := (*[16]byte)(src[i:])
		if a, b := binary.LittleEndian.Uint64(pair[:]), binary.LittleEndian.Uint64(pair[8:]); (a^b>>7)*golden-1 < limit && min(a, b, a^b) != 0 {
			if drawn++; s.again(a, b) {
				again++
			}
		}
	}
	return float64(again) / float64(max(1, drawn))
}
