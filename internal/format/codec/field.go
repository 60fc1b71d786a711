package codec

import (
	"encoding/binary"
	"math/bits"
	"slices"

	"golang.org/x/sys/cpu"
)

const (
	headerBytes = 15
	blockWords  = 2048 // share a model
)

// parts returns the chunk's words in parts that each start with a margin, which is not their own. The first is the
// workspace's, with a margin of zeros. If the words need no converting it is short, and the second is the chunk itself.
func (w *workspace) parts(chunk []byte, l layout) [][]uint64 {
	n := (len(chunk) - l.skip) / l.width
	w.plan, w.symbols = resize(w.plan, 2*n+16), resize(w.symbols, n)
	inPlace := l.width == 8 && l.bigEndian == cpu.IsBigEndian && n >= 8*margin
	if inPlace {
		n = margin
	}
	w.words = resize(w.words, margin+n)
	clear(w.words[:margin])
	if inPlace {
		return [][]uint64{w.words, wordsOf[uint64](chunk[l.skip:])}
	}
	return [][]uint64{w.words}
}

func (w *workspace) encodeField(dst, src []byte, l layout, repeats bool) []byte {
	parts := w.parts(src, l)
	l.load(parts[0][margin:], src)
	strides, models := w.sample.findStrides(parts[len(parts)-1]), newRanking()
	start, plan, symbols := len(dst), w.plan[:0], w.symbols[:0]
	var last uint64
	var bitCount uint
	for _, words := range parts {
		for from := margin; from < len(words); from += blockWords {
			to := min(from+blockWords, len(words))
			w.findSpans(words[from:to], from)
			code := w.sample.chooseModel(words, from, to, strides, models)
			plan = append(plan, code)
			live, end := 0, from
			for _, s := range w.spans {
				plan = binary.AppendUvarint(binary.AppendUvarint(plan, uint64(s.from-end)), uint64(s.to-s.from))
				live, end = live+s.to-s.from, s.to
			}
			symbols = symbols[:len(symbols)+live]
			last = best.guess(words, w.spans, w.values[:], symbols[len(symbols)-live:], last, modelOf(code, strides), l.shift())
			dst = slices.Grow(dst, live*l.width+16)
			bitCount = best.pack(dst[start:cap(dst)], bitCount, w.values[:live])
			dst = dst[:start+int(bitCount+7)/8]
		}
	}

	front := append(w.front[:0], byte(l.width), 0, byte(l.skip))
	if l.bigEndian {
		front[1] = 1
	}
	front = binary.LittleEndian.AppendUint16(front, uint16(strides[0]))
	front = binary.LittleEndian.AppendUint16(front, uint16(strides[1]))
	front = w.encoder.EncodeAll(plan, append(front, make([]byte, 8)...))
	symbolsAt := len(front)
	front = w.appendSymbols(front, symbols, int(bitCount/8), repeats)
	binary.LittleEndian.PutUint32(front[7:], uint32(symbolsAt-headerBytes))
	binary.LittleEndian.PutUint32(front[11:], uint32(len(front)-symbolsAt))
	w.front = append(append(front, src[:l.skip]...), l.tail(src)...)
	return slices.Insert(dst, start, w.front...)
}

// markLive sets the bit of each word that is not zero. There is at least one word, and marks is clear.
func markLive(marks *[blockWords / 64]uint64, words []uint64) {
	for i := 0; i < len(words); i += 64 {
		var mark uint64
		for _, word := range slices.Backward(words[i:min(i+64, len(words))]) {
			mark += mark + (word|-word)>>63
		}
		marks[i/64] = mark
	}
}

// findSpans lists the runs of words that are not zero, in a block that starts at from. If zeros end it, the last run is empty.
func (w *workspace) findSpans(block []uint64, from int) {
	clear(w.marks[:])
	best.markLive(&w.marks, block)
	spans, to := w.spans[:0], from+len(block)
	var before uint64
	for i, mark := range w.marks {
		for edges := mark ^ (mark<<1 | before); edges != 0; edges &= edges - 1 {
			if at := bits.TrailingZeros64(edges); mark>>at&1 == 1 {
				spans = append(spans, span{from + 64*i + at, to})
			} else {
				spans[len(spans)-1].to = from + 64*i + at
			}
		}
		before = mark >> 63
	}
	if block[len(block)-1] == 0 {
		spans = append(spans, span{to, to})
	}
	w.spans = spans
}

func (w *workspace) decodeField(dst, src []byte) error {
	if len(src) < headerBytes {
		return errDamaged
	}
	l := layout{int(src[0]), src[1] == 1, int(src[2])}
	strides := [2]int{int(binary.LittleEndian.Uint16(src[3:])), int(binary.LittleEndian.Uint16(src[5:]))}
	if l.width != 4 && l.width != 8 || l.skip > len(dst) || min(strides[0], strides[1]) < 2 || max(strides[0], strides[1]) >= maxStride {
		return errDamaged
	}
	parts, tail := w.parts(dst, l), l.tail(dst)
	planBytes, symbolBytes := int(binary.LittleEndian.Uint32(src[7:])), int(binary.LittleEndian.Uint32(src[11:]))
	if src = src[headerBytes:]; len(src) < planBytes+symbolBytes+l.skip+len(tail) {
		return errDamaged
	}
	plan, err := w.unzstd(w.plan, src[:planBytes])
	if err != nil {
		return err
	}
	symbols, err := w.unzstd(w.symbols, src[planBytes:][:symbolBytes])
	if err != nil {
		return err
	}
	src = src[planBytes+symbolBytes:]
	src = src[copy(dst[:l.skip], src):]
	src = src[copy(tail, src):]
	in := sections{plan: plan, symbols: symbols, residuals: src}
	for i, words := range parts {
		if !w.rebuild(words, &in, strides, l.shift()) {
			return errDamaged
		}
		if i == 0 {
			l.store(dst, words[margin:])
		}
	}
	if len(in.plan) > 0 || len(in.symbols) > 0 || int(in.bitCount+7)/8 != len(src) {
		return errDamaged
	}
	return nil
}

// sections is what a decoder has yet to use.
type sections struct {
	plan, symbols, residuals []byte
	bitCount                 uint // of the residuals, used
	last                     uint64
}

// number takes one from the plan.
func (in *sections) number(limit int) (int, bool) {
	n, size := binary.Uvarint(in.plan)
	in.plan = in.plan[max(size, 0):]
	return int(n), size > 0 && n <= uint64(limit)
}

// rebuild fills the words after their margin, and reports whether the sections held that many.
func (w *workspace) rebuild(words []uint64, in *sections, strides [2]int, shift uint) bool {
	for i := margin; i < len(words); {
		code, ok := in.number(int(2*predictors - 1))
		if !ok {
			return false
		}
		end, count := min(i+blockWords, len(words)), 0
		clear(words[i:end])
		for w.spans = w.spans[:0]; i < end; {
			zeros, ok := in.number(end - i)
			if !ok {
				return false
			}
			live, ok := in.number(min(end-i-zeros, len(in.symbols)-count))
			if !ok {
				return false
			}
			w.spans = append(w.spans, span{i + zeros, i + zeros + live})
			i, count = i+zeros+live, count+live
		}
		symbols := in.symbols[:count]
		in.bitCount = best.unpack(w.values[:], symbols, in.residuals, in.bitCount, shift)
		in.last = best.build(words, w.spans, w.values[:], symbols, in.last, modelOf(byte(code), strides), shift)
		in.symbols = in.symbols[count:]
	}
	return true
}
