package codec

import (
	"math"
	"math/bits"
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

// span is the words from one index up to another.
type span struct{ from, to int }

// walker visits the words of the spans, each of which has a value and a symbol. last is
// the last word before them that has a magnitude, and it returns the new one.
type walker func(words []uint64, spans []span, values []uint64, symbols []byte, last uint64, m model, shift uint) uint64

// guessWords gives each word its residual and its symbol.
func guessWords(words []uint64, spans []span, residuals []uint64, symbols []byte, last uint64, m model, shift uint) uint64 {
	return walkers[m.predictor][0](words, spans, residuals, symbols, last, m, shift)
}

// buildWords makes the words from the changes of unpackResiduals.
func buildWords(words []uint64, spans []span, changes []uint64, symbols []byte, last uint64, m model, shift uint) uint64 {
	return walkers[m.predictor][1](words, spans, changes, symbols, last, m, shift)
}

// The compiler makes a loop for each array type, in which the array's length is a constant.
// That takes the choice of predictor and of direction out of the loop.
type constant interface {
	[0]bool | [1]bool | [2]bool | [3]bool | [4]bool | [5]bool | [6]bool
}

var walkers = [predictors][2]walker{
	bothWays[[previous]bool](), bothWays[[linear]bool](), bothWays[[quadratic]bool](), bothWays[[above]bool](),
	bothWays[[plane]bool](), bothWays[[column]bool](), bothWays[[curved]bool](),
}

func bothWays[P constant]() [2]walker { return [2]walker{walk[P, [0]bool], walk[P, [1]bool]} }

// walk guesses each word of the spans in turn. Zeros are land or padding, so a formula that would touch one gives
// way to a simpler one. Only additions are used, and never a NaN result, so every processor computes the same bits.
func walk[Predictor, Decoding constant](words []uint64, spans []span, values []uint64, symbols []byte, last uint64, m model, shift uint) uint64 {
	var p Predictor
	var decoding Decoding
	k, s, values := 0, m.stride, values[:len(symbols)]
	shift &= 63
	for _, span := range spans {
		for i := span.from; i < span.to; i, k = i+1, k+1 {
			var value float64
			switch predictor(len(p)) {
			case linear:
				if a, b := words[i-1], words[i-2]; a<<1 != 0 && b<<1 != 0 {
					value = f(a) + (f(a) - f(b))
					goto known
				}
			case quadratic:
				if a, b, c := words[i-1], words[i-2], words[i-3]; a<<1 != 0 && b<<1 != 0 && c<<1 != 0 {
					d := f(a) - f(b)
					value = d + d + d + f(c)
					goto known
				}
			case above:
				if a := words[i-s]; a<<1 != 0 {
					value = f(a)
					goto known
				}
			case plane:
				if a, b, c := words[i-1], words[i-s], words[i-s-1]; a<<1 != 0 && b<<1 != 0 && c<<1 != 0 {
					value = f(a) + (f(b) - f(c))
					goto known
				}
			case column:
				if a, b := words[i-s], words[i-2*s]; a<<1 != 0 && b<<1 != 0 {
					value = f(a) + (f(a) - f(b))
					goto known
				}
			case curved:
				a, b, c, d, e := words[i-1], words[i-2], words[i-s], words[i-s-1], words[i-s-2]
				if a<<1 != 0 && b<<1 != 0 && c<<1 != 0 && d<<1 != 0 && e<<1 != 0 {
					value = f(a) + (f(a) - f(b)) + ((f(c) - f(d)) - (f(d) - f(e)))
					goto known
				}
			}
			value = f(nan)
		known:
			guess := math.Float64bits(value)
			if math.IsNaN(value) {
				if guess = words[i-1]; guess<<1 == 0 {
					if guess = words[i-s]; guess<<1 == 0 {
						guess = last
					}
				}
			}
			if len(decoding) == 0 {
				word := words[i]
				if word == signBit {
					values[k], symbols[k] = 0, negativeZero
					continue
				}
				d := int64(word&^signBit>>shift - guess&^signBit>>shift)
				r := uint64(d<<1 ^ d>>63)
				values[k], symbols[k], last = r, byte(bits.Len64(r)<<1)|byte((word^guess)>>63), word
			} else if symbols[k] >= negativeZero {
				words[i] = signBit
			} else {
				last = guess>>shift<<shift + values[k]
				words[i] = last
			}
		}
	}
	return last
}

const nan = 0x7ff8 << 48

func f(word uint64) float64 { return math.Float64frombits(word) }

func modelOf(code byte, strides [2]int) model { return model{predictor(code >> 1), strides[code&1]} }
