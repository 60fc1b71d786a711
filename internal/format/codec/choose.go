package codec

import (
	"math"
	"math/bits"
	"slices"
)

const (
	spotWords   = 4 // neighbours cost a vector no more than one word
	strideSpots = 48
	modelSpots  = 12
	// Between full searches, a block chooses among the few models that did best in the last.
	searchEvery, finalists = 4, 3
)

// sample is a few scattered spots of live words, by which to judge models.
type sample struct {
	spots     []span
	words     int // in all
	residuals [spotWords * strideSpots]uint64
	symbols   [spotWords * strideSpots]byte
	scores    [maxStride]uint32 // by distance, from the greatest down
}

// draw picks up to n spots of words[from:to].
func (s *sample) draw(words []uint64, from, to, n int) {
	spots, found := resize(s.spots, n), 0
	s.words = 0
	for try := 0; try < 4*n && found < n; try++ {
		i := from + scatter(try, to-from)
		if words[i]<<1 != 0 {
			end := i + 1
			for end < min(i+spotWords, to) && words[end] != 0 {
				end++
			}
			spots[found] = span{i, end}
			found, s.words = found+1, s.words+end-i
		}
	}
	s.spots = spots[:found]
}

// cost estimates the bits that m leaves of the sample.
func (s *sample) cost(words []uint64, m model) (total int) {
	symbols := s.symbols[:s.words]
	best.guess(words, s.spots, s.residuals[:], symbols, 0, m, 0)
	for _, symbol := range symbols {
		total += int(symbol >> 1)
	}
	return total
}

// unlike counts the bits in which the change to a word differs from that to an earlier one.
func unlike(change, earlier uint64) uint32 {
	d := int64(change - earlier)
	return uint32(bits.Len64(uint64(d<<1^d>>63) | 1))
}

// scoreStrides adds how unlike the change to the last word of a, and of b, is to that at each distance.
func scoreStrides(scores *[maxStride]uint32, a, b *[maxStride + 1]uint64) {
	changeA, changeB := a[maxStride]-a[maxStride-1], b[maxStride]-b[maxStride-1]
	for j := range maxStride {
		scores[j] += unlike(changeA, a[j+1]-a[j]) + unlike(changeB, b[j+1]-b[j])
	}
}

// findStrides returns two distances at which the words change alike: usually a
// row and a level, or the size of a structure. Each of its three rounds has fewer distances and more words.
func (s *sample) findStrides(words []uint64) (strides [2]int) {
	const firstSpots, group = 12, 32
	s.draw(words, margin, len(words), strideSpots)
	scores := &s.scores
	clear(scores[:])
	for i := 0; i+2 <= min(firstSpots, len(s.spots)); i += 2 {
		window := func(spot span) *[maxStride + 1]uint64 { return (*[maxStride + 1]uint64)(words[spot.from-maxStride:]) }
		best.scoreStrides(scores, window(s.spots[i]), window(s.spots[i+1]))
	}
	costs := [2]int{math.MaxInt, math.MaxInt}
	// Short distances always look good in a smooth field, so each half octave sends its own best.
	for low := 2; low < maxStride; low *= 2 {
		for _, part := range []span{{low, low * 3 / 2}, {low * 3 / 2, low * 2}} {
			stride, least := 0, uint32(math.MaxUint32)
			for from, width := part.from, max(1, min(group, low/32)); from < part.to; from += width {
				own := scores[maxStride-from-width : maxStride-from]
				distance, score := from+width-1-slices.Index(own, slices.Min(own)), uint32(0)
				for _, spot := range s.spots {
					i := spot.from
					score += unlike(words[i]-words[i-1], words[i-distance]-words[i-distance-1])
				}
				if score < least {
					stride, least = distance, score
				}
			}
			cost := min(s.cost(words, model{above, stride}), s.cost(words, model{plane, stride}), s.cost(words, model{curved, stride}))
			if cost < costs[0] {
				costs, strides = [2]int{cost, costs[0]}, [2]int{stride, strides[0]}
			} else if cost < costs[1] {
				costs[1], strides[1] = cost, stride
			}
		}
	}
	return strides
}

// ranking holds the bytes that name models, best first, each with its cost in the higher bits.
type ranking []int

func newRanking() (r ranking) {
	for code := range 2 * int(predictors) {
		if predictor(code>>1) >= above || code&1 == 0 {
			r = append(r, code)
		}
	}
	return r
}

// chooseModel returns the byte that names the best model for the block words[from:to].
func (s *sample) chooseModel(words []uint64, from, to int, strides [2]int, r ranking) byte {
	s.draw(words, from, to, modelSpots)
	if (from-margin)/blockWords%searchEvery != 0 {
		r = r[:finalists]
	}
	for i := range r {
		code := byte(r[i])
		r[i] = s.cost(words, modelOf(code, strides))<<8 | int(code)
	}
	slices.Sort(r)
	return byte(r[0])
}
