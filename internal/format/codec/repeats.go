package codec

import "encoding/binary"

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

// repeats reports whether about a twentieth or more of src's changing bytes stand earlier in it too, as when levels or
// halos are copies. Pieces of a sample cannot show that, so it draws pairs of words by their content.
func (w *workspace) repeats(src []byte) bool {
	const share = 40
	seen, offsets := &w.drawn, (*[stretchBytes / 16]uint64)(w.values[:])
	clear(seen[:])
	drawn, again := 0, 0
	// It looks at the even words of one stretch and the odd words of the next, and so sees half of any copy.
	for i := 0; i+8 < len(src); i += stretchBytes {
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
	return again*share >= drawn
}

// zstdMayBeat compresses a sample of src, to judge whether all of it could come to less than size.
func (w *workspace) zstdMayBeat(src []byte, size int) bool {
	const pieces, pieceBytes, share = 32, 1 << 10, 4
	if len(src) <= share*pieces*pieceBytes {
		return true
	}
	sample := w.front[:0]
	for i := range pieces {
		sample = append(sample, src[scatter(i, len(src)-pieceBytes)&^7:][:pieceBytes]...)
	}
	w.front, w.temp = sample, w.encoder.EncodeAll(sample, w.temp[:0])
	// Short pieces compress worse than the whole, by up to a fifth.
	estimate := float64(len(w.temp)) / float64(len(sample)) * float64(len(src))
	return estimate < min(1.2*float64(size), 0.99*float64(len(src)))
}
