package codec

import "encoding/binary"

const (
	headerBytes = 15
	blockWords  = 2048 // share a model
)

// prepare sizes the workspace for n words, and returns them after their margin.
func (w *workspace) prepare(n int) []uint64 {
	w.words = resize(w.words, margin+n)
	clear(w.words[:margin])
	w.plan, w.symbols = resize(w.plan, 2*n+16), resize(w.symbols, n)
	return w.words
}

func (w *workspace) encodeField(dst, src []byte, l layout, repeats bool) []byte {
	n := (len(src) - l.skip) / l.width
	words := w.prepare(n)
	l.load(words[margin:], src)
	strides, models := w.sample.findStrides(words), newRanking()
	w.bits = resize(w.bits, len(src)+16)
	plan, symbols := w.plan[:0], w.symbols[:0]
	var last uint64
	var bitCount uint
	for from := margin; from < len(words); from += blockWords {
		to := min(from+blockWords, len(words))
		code := w.sample.chooseModel(words, from, to, strides, models)
		w.spans = liveSpans(w.spans[:0], words[:to], from)
		plan = append(plan, code)
		live, end := 0, from
		for _, s := range w.spans {
			plan = binary.AppendUvarint(binary.AppendUvarint(plan, uint64(s.from-end)), uint64(s.to-s.from))
			live, end = live+s.to-s.from, s.to
		}
		symbols = symbols[:len(symbols)+live]
		last = modelOf(code, strides).encode(words, w.spans, w.values[:], symbols[len(symbols)-live:], last, l.shift())
		bitCount = packResiduals(w.bits, bitCount, w.values[:live])
	}

	start := len(dst)
	dst = append(dst, byte(l.width), 0, byte(l.skip))
	if l.bigEndian {
		dst[start+1] = 1
	}
	dst = binary.LittleEndian.AppendUint16(dst, uint16(strides[0]))
	dst = binary.LittleEndian.AppendUint16(dst, uint16(strides[1]))
	dst = append(dst, make([]byte, 8)...)
	planAt := len(dst)
	dst = w.encoder.EncodeAll(plan, dst)
	symbolsAt := len(dst)
	dst = w.appendSymbols(dst, symbols, int(bitCount/8), repeats)
	binary.LittleEndian.PutUint32(dst[start+7:], uint32(symbolsAt-planAt))
	binary.LittleEndian.PutUint32(dst[start+11:], uint32(len(dst)-symbolsAt))
	dst = append(append(dst, src[:l.skip]...), src[l.skip+n*l.width:]...)
	return append(dst, w.bits[:(bitCount+7)/8]...)
}

// liveSpans appends the runs of words that are not zero, starting at from. If zeros end the words, the last run is empty.
func liveSpans(spans []span, words []uint64, from int) []span {
	for i := from; i < len(words); {
		for i < len(words) && words[i] == 0 {
			i++
		}
		start := i
		for i < len(words) && words[i] != 0 {
			i++
		}
		spans = append(spans, span{start, i})
	}
	return spans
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
	n := (len(dst) - l.skip) / l.width
	words, tail := w.prepare(n), dst[l.skip+n*l.width:]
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
	if !w.rebuild(words, plan, symbols, src, strides, l.shift()) {
		return errDamaged
	}
	l.store(dst, words[margin:])
	return nil
}

// rebuild fills words, and reports whether the sections held exactly that many.
func (w *workspace) rebuild(words []uint64, plan, symbols, in []byte, strides [2]int, shift uint) bool {
	var last uint64
	var bitCount uint
	run := func(limit int) (int, bool) {
		length, size := binary.Uvarint(plan)
		plan = plan[max(size, 0):]
		return int(length), size > 0 && length <= uint64(limit)
	}
	for i := margin; i < len(words); {
		code, ok := run(int(2*predictors - 1))
		if !ok {
			return false
		}
		end, count := min(i+blockWords, len(words)), 0
		clear(words[i:end])
		for w.spans = w.spans[:0]; i < end; {
			zeros, ok := run(end - i)
			if !ok {
				return false
			}
			live, ok := run(min(end-i-zeros, len(symbols)-count))
			if !ok {
				return false
			}
			w.spans = append(w.spans, span{i + zeros, i + zeros + live})
			i, count = i+zeros+live, count+live
		}
		if count > 0 {
			bitCount = unpackResiduals(w.values[:], symbols[:count], in, bitCount, shift)
			last = modelOf(byte(code), strides).decode(words, w.spans, w.values[:], symbols[:count], last, shift)
			symbols = symbols[count:]
		}
	}
	return len(plan) == 0 && len(symbols) == 0 && int(bitCount+7)/8 == len(in)
}
