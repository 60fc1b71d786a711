package codec

import "encoding/binary"

// repeats reports whether about a twentieth or more of src's changing bytes stand earlier in it too, as when levels or
// halos are copies. Pieces of a sample cannot show that, so it draws pairs of words by their content.
func (w *workspace) repeats(src []byte) bool {
	const oneIn, share = 32, 40
	seen := &w.drawn
	clear(seen[:])
	drawn, again := 0, 0
	// It looks at the even words of one stretch and the odd words of the next, and so sees half of any copy.
	for i := 0; i+32 <= len(src); i += 16 {
		at := i + i>>10&8
		b := (*[16]byte)(src[at : at+16 : at+16])
		first, second := binary.LittleEndian.Uint64(b[:]), binary.LittleEndian.Uint64(b[8:])
		// The decrement keeps a word that does not change from being drawn.
		if hash := (first^second)*0x9e3779b97f4a7c15 - 1; hash < (1<<64)/oneIn {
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
	sample := w.bits[:0]
	for i := range pieces {
		sample = append(sample, src[scatter(i, len(src)-pieceBytes)&^7:][:pieceBytes]...)
	}
	w.bits, w.temp = sample, w.encoder.EncodeAll(sample, w.temp[:0])
	// Short pieces compress worse than the whole, by up to a fifth.
	estimate := float64(len(w.temp)) / float64(len(sample)) * float64(len(src))
	return estimate < min(1.2*float64(size), 0.99*float64(len(src)))
}
