package codec

import "math"

const (
	strideBits  = 13
	strideLimit = 1 << strideBits
	strideSpots = 32
	// spotRange is how many words the spots are drawn from.
	spotRange = 4096
	// deadChange stands for the change to or from a dead word. It is unlike that between most live ones.
	deadChange = 1 << 30
)

// strideSearch looks in one stretch of a chunk for distances at which the words change alike.
type strideSearch struct {
	changes [strideLimit + spotRange]int32
	spots   [strideSpots]int
	found   [strideBits]int
}

// candidates returns distances below limit, which is a multiple of 8 and at most half of the words, for those around middle.
// Short distances always look good in a smooth field, so each octave sends its own best.
func (s *strideSearch) candidates(words []byte, l layout, middle, limit int) []int {
	to := min(len(words)/l.width, max(middle+spotRange/2, limit+spotRange))
	changes := s.changes[:min(to, limit+spotRange)]
	loadChanges(changes, words[(to-len(changes))*l.width:], l)
	for i, n := 0, 0; n < strideSpots; i++ {
		// If too few live words change, any will do.
		at := limit + spread(i, len(changes)-limit)
		if changes[at] != 0 && changes[at] != deadChange || i > 32*strideSpots {
			s.spots[n], n = at, n+1
		}
	}
	strides := s.found[:0]
	for low, high := minStride, 4*minStride; low < limit; low, high = high, 2*high {
		strides = append(strides, int(best.likest(changes, &s.spots, low, min(high, limit))%strideLimit))
	}
	return strides
}

// loadChanges sets each to how the top 31 bits of a word's magnitude differ from those of the word before.
func loadChanges(changes []int32, words []byte, l layout) {
	halves, step := wordsOf[uint32](words), l.width/4
	if !l.bigEndian {
		halves = halves[step-1:]
	}
	fill := uint32(l.fill>>(8*l.width-32)) &^ 1
	before := fill
	for i := range changes {
		top := ordered(halves[i*step], l.bigEndian) << 1
		change := int32(top - before)
		if min(top^fill, before^fill) == 0 {
			change = deadChange
		}
		changes[i], before = change, top
	}
}

// likest finds the distance, of from to to-1, at which the changes are most like those at the spots. The result has the
// distance in its low bits and a score above them; less is better. Both bounds are multiples of 8, and no spot is below to.
func likest(changes []int32, spots *[strideSpots]int, from, to int) uint32 {
	least := uint32(math.MaxUint32)
	for distance := from; distance < to; distance++ {
		var score uint32
		for _, spot := range spots {
			// A float's bits are nearly its logarithm.
			score += math.Float32bits(float32(changes[spot]-changes[spot-distance])) << 1 >> 6
		}
		least = min(least, score&^(strideLimit-1)|uint32(distance))
	}
	return least
}
