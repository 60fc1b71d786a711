package codec

import (
	"math"
	"math/bits"
	"slices"
)

const (
	signBit = 1 << 63
	// maxStride bounds the distance to the same cell in the previous row or level.
	maxStride = 1 << 13
	// margin is the number of zero words before the first, for predictors to look back at.
	margin = 2 * maxStride
)

// predictor names a way to guess a word from earlier ones.
type predictor uint8

const (
	previous  predictor = iota // the last live word
	linear                     // a line through the last two
	quadratic                  // a parabola through the last three
	above                      // one stride back
	plane                      // previous, plus the change one stride back
	column                     // a line through one and two strides back
	curved                     // linear, plus its error one stride back
	predictors
)

// model is a block's predictor and stride.
type model struct {
	predictor predictor
	stride    int
}

// predict guesses words[i]; last is the last live word. Zeros are land or
// padding, so a formula that would touch one gives way to a simpler one.
//
// Only additions are used, and never a NaN result, so every processor computes the same bits.
func (m model) predict(words []uint64, i int, last uint64) uint64 {
	at := func(back int) float64 { return math.Float64frombits(words[i-back]) }
	var guess float64
	var known bool
	switch s := m.stride; m.predictor {
	case linear:
		a, b := at(1), at(2)
		guess, known = a+(a-b), a != 0 && b != 0
	case quadratic:
		a, b, c := at(1), at(2), at(3)
		guess, known = (a-b)+(a-b)+(a-b)+c, a != 0 && b != 0 && c != 0
	case above:
		guess = at(s)
		known = guess != 0
	case plane:
		a, b, c := at(1), at(s), at(s+1)
		guess, known = a+(b-c), a != 0 && b != 0 && c != 0
	case column:
		a, b := at(s), at(2*s)
		guess, known = a+(a-b), a != 0 && b != 0
	case curved:
		a, b, c, d, e := at(1), at(2), at(s), at(s+1), at(s+2)
		guess, known = a+(a-b)+((c-d)-(d-e)), a != 0 && b != 0 && c != 0 && d != 0 && e != 0
	}
	if known && !math.IsNaN(guess) {
		return math.Float64bits(guess)
	}
	if up := words[i-m.stride]; words[i-1]<<1 == 0 && up<<1 != 0 {
		return up
	}
	return last
}

// residual is the zigzag difference between the magnitudes of two words.
func residual(word, guess uint64, shift uint) uint64 {
	d := int64(word&^signBit>>shift - guess&^signBit>>shift)
	return uint64(d<<1 ^ d>>63)
}

// liveSpots appends up to n scattered positions in [from, to) whose words are not zero.
func liveSpots(spots []int, words []uint64, from, to, n int) []int {
	for try := 0; try < 4*n && len(spots) < n; try++ {
		if i := from + scatter(try, to-from); words[i]<<1 != 0 {
			spots = append(spots, i)
		}
	}
	return spots
}

// cost estimates the bits that m leaves of the words at spots.
func (m model) cost(words []uint64, spots []int) (total int) {
	for _, i := range spots {
		total += bits.Len64(residual(words[i], m.predict(words, i, words[i-1]), 0))
	}
	return total
}

// findStrides returns two distances at which the words change alike: usually a
// row and a level, or the size of a structure.
func findStrides(words []uint64) (strides [2]int) {
	const coarse, finalists, fine = 48, 24, 256
	spots := liveSpots(nil, words, margin, len(words), fine)
	var scores [maxStride]uint32
	for _, i := range spots[:min(coarse, len(spots))] {
		change, back := words[i]-words[i-1], words[i-maxStride:i+1]
		for j := range maxStride {
			d := int64(change - (back[j+1] - back[j]))
			scores[j] += uint32(bits.Len64(uint64(d<<1 ^ d>>63)))
		}
	}
	// Short distances always look good in a smooth field, so each octave sends its own best.
	candidates := make([]int, 0, finalists)
	for low := 2; low < maxStride; low *= 2 {
		for _, span := range [][2]int{{low, low * 3 / 2}, {low * 3 / 2, low * 2}} {
			part := scores[maxStride-span[1] : maxStride-span[0]]
			candidates = append(candidates, span[1]-1-slices.Index(part, slices.Min(part)))
		}
	}
	best := [2]int{math.MaxInt, math.MaxInt}
	for _, s := range candidates {
		cost := min(model{above, s}.cost(words, spots), model{plane, s}.cost(words, spots), model{curved, s}.cost(words, spots))
		if cost < best[0] {
			best, strides = [2]int{cost, best[0]}, [2]int{s, strides[0]}
		} else if cost < best[1] {
			best[1], strides[1] = cost, s
		}
	}
	return strides
}

// chooseModel returns the byte that names the best model for words[from:to].
func chooseModel(words []uint64, from, to int, strides [2]int) (choice byte) {
	var room [32]int
	spots, best := liveSpots(room[:0], words, from, to, len(room)), math.MaxInt
	for code := range byte(2 * predictors) {
		if m := modelOf(code, strides); m.predictor >= above || code&1 == 0 {
			if cost := m.cost(words, spots); cost < best {
				choice, best = code, cost
			}
		}
	}
	return choice
}

func modelOf(code byte, strides [2]int) model { return model{predictor(code >> 1), strides[code&1]} }
