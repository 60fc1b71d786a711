package codec

import "golang.org/x/sys/cpu"

func init() {
	if x := &cpu.X86; x.HasAVX512F && x.HasAVX512CD && x.HasAVX512DQ && x.HasAVX512BW && x.HasAVX512VL && x.HasBMI2 {
		best = kernels{swapAVX512, markLiveAVX512, guessAVX512, buildAVX, packBMI2, unpackAVX512, scoreStridesAVX512, drawPairsAVX512}
	}
}

func unpackAVX512(changes []uint64, symbols, in []byte, at uint, shift uint) uint {
	done, at := unpackEights(changes[:len(symbols)], symbols, in, at, shift)
	return unpackResiduals(changes[done:], symbols[done:], in, at, shift)
}

// unpackEights stops short of the last 64 bytes of in.
//
//go:noescape
func unpackEights(changes []uint64, symbols, in []byte, at uint, shift uint) (done int, next uint)

//go:noescape
func swapAVX512(dst, src []uint64)

//go:noescape
func markLiveAVX512(marks *[blockWords / 64]uint64, words []uint64)

//go:noescape
func guessAVX512(words []uint64, spans []span, values []uint64, symbols []byte, last uint64, m model, shift uint) uint64

//go:noescape
func buildAVX(words []uint64, spans []span, values []uint64, symbols []byte, last uint64, m model, shift uint) uint64

//go:noescape
func packBMI2(out []byte, at uint, residuals []uint64) uint

//go:noescape
func scoreStridesAVX512(scores *[maxStride]uint32, a, b *[maxStride + 1]uint64)

//go:noescape
func drawPairsAVX512(offsets *[stretchBytes / 16]uint64, stretch []byte) int
