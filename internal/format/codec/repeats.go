package codec

import (
	"encoding/binary"
	"math/bits"
	"slices"
)

const (
	stretchBytes = 8 << 10
	drawnBelow   = 1 << 64 / 32
)

// pairAt returns a word, and a hash of it and the next. The decrement keeps a word that does not change from being drawn.
func pairAt(b []byte, offset uint64) (first, hash uint64) {
	pair := (*[16]byte)(b[offset:])
	first = binary.LittleEndian.Uint64(pair[:])
	return first, (first^binary.LittleEndian.Uint64(pair[8:]))*golden - 1
}

// drawPairs draws one in 32 of the pairs in the stretch's whole groups of eight, and returns how many.
func drawPairs(offsets *[stretchBytes / 16]uint64, stretch []byte) (n int) {
	for at := uint64(0); at < uint64(len(stretch))&^127; at += 16 {
		if _, hash := pairAt(stretch, at); hash < drawnBelow {
			offsets[n] = at
			n++
		}
	}
	return n
}

// survey reports whether about a twentieth or more of src's changing bytes stand earlier in it too, as when levels or
// halos are copies. Pieces of a sample cannot show that, so it draws pairs of words by their content.
// The same pass counts the live words.
func (w *workspace) survey(src []byte) (repeats bool, live int) {
	const share = 40
	seen, offsets := &w.drawn, (*[stretchBytes / 16]uint64)(w.values[:])
	clear(seen[:])
	drawn, again := 0, 0
	// It looks at the even words of one stretch and the odd words of the next, and so sees half of any copy.
	for i := 0; i+8 < len(src); i += stretchBytes {
		live += w.liveWords(src[i:min(len(src), i+stretchBytes)])
		stretch := src[i+i/stretchBytes%2*8:]
		for _, at := range offsets[:best.drawPairs(offsets, stretch[:min(len(stretch), stretchBytes)])] {
			first, hash := pairAt(stretch, at)
			slot, mark := &seen[hash>>40%uint64(len(seen))], uint32((hash+first)*0xbf58476d1ce4e5b9>>32)
			if drawn++; *slot == mark {
				again++
			}
			*slot = mark
		}
	}
	return again*share >= drawn, live
}

// liveWords counts the 8-byte words of b that are not zero.
func (w *workspace) liveWords(b []byte) (n int) {
	for block := range slices.Chunk(wordsOf[uint64](b), blockWords) {
		clear(w.marks[:])
		best.markLive(&w.marks, block)
		for _, mark := range w.marks {
			n += bits.OnesCount64(mark)
		}
	}
	return n
}

// zstdMayBeat compresses a sample of src, and if in doubt a larger one, to judge whether all of it could come to less than size.
func (w *workspace) zstdMayBeat(src []byte, live, size int) bool {
	// No sample can judge a chunk that is nearly empty, and zstd is quick on it.
	if size < len(src)/64 {
		return true
	}
	for _, trial := range []struct {
		pieces, pieceBytes int
		slack              float64 // short pieces compress worse than the whole, by up to this
	}{{12, 1 << 10, 1.25}, {8, 8 << 10, 1.12}} {
		if len(src) <= 4*trial.pieces*trial.pieceBytes {
			break
		}
		// Zeros cost next to nothing, so the sample starts at live words and is scaled by them.
		sample := w.front[:0]
		for i := 0; i < 16*trial.pieces && len(sample) < trial.pieces*trial.pieceBytes; i++ {
			if piece := src[scatter(i, len(src)-trial.pieceBytes)&^7:][:trial.pieceBytes]; binary.LittleEndian.Uint64(piece) != 0 {
				sample = append(sample, piece...)
			}
		}
		w.front, w.temp = sample, w.encoder.EncodeAll(sample, w.temp[:0])
		estimate := float64(len(w.temp)) / float64(max(1, w.liveWords(sample))) * float64(live)
		if estimate >= min(trial.slack*float64(size), 0.99*float64(len(src))) {
			return false
		}
	}
	return true
}
