package codec

// kernels are the inner loops. Those in Go define the results, and a processor's own must match them.
// The latter check no bounds, so callers keep to the sizes given with the former.
type kernels struct {
	swap         func(dst, src []uint64)
	markLive     func(marks *[blockWords / 64]uint64, words []uint64)
	guess, build walker
	pack         func(out []byte, at uint, residuals []uint64) uint
	unpack       func(changes []uint64, symbols, in []byte, at uint, shift uint) uint
	scoreStrides func(scores *[maxStride]uint32, a, b *[maxStride + 1]uint64)
	drawPairs    func(offsets *[stretchBytes / 16]uint64, stretch []byte) int
}

var portable = kernels{swap, markLive, guessWords, buildWords, packResiduals, unpackResiduals, scoreStrides, drawPairs}

// best is for this processor.
var best = portable
