package codec

import (
	"encoding/binary"
	"math/bits"
)

const (
	headerBytes = 15
	blockWords  = 2048 // share a model
	// A symbol is twice a residual's length in bits, plus 1 if the sign was guessed wrong, or this.
	negativeZero = 130
)

// prepare sizes the workspace for n words, and returns them after their margin.
func (w *workspace) prepare(n int) []uint64 {
	w.words = resize(w.words, margin+n)
	clear(w.words[:margin])
	w.plan, w.symbols = resize(w.plan, 2*n+16), resize(w.symbols, n)
	return w.words
}

func (w *workspace) encodeField(dst, src []byte, l layout) []byte {
	n := (len(src) - l.skip) / l.width
	words := w.prepare(n)
	l.load(words[margin:], src)
	strides := findStrides(words)
	w.bits = resize(w.bits, len(src)+16)
	plan, symbols, out := w.plan[:0], w.symbols[:0], bitWriter{buf: w.bits}
	last, shift := uint64(0), l.shift()
	for i := margin; i < len(words); {
		end := min(i+blockWords, len(words))
		code := chooseModel(words, i, end, strides)
		plan = append(plan, code)
		for m := modelOf(code, strides); i < end; {
			zeros := i
			for i < end && words[i] == 0 {
				i++
			}
			live := i
			for ; i < end && words[i] != 0; i++ {
				word := words[i]
				if word == signBit {
					symbols = append(symbols, negativeZero)
					continue
				}
				guess := m.predict(words, i, last)
				r := residual(word, guess, shift)
				length := uint(bits.Len64(r))
				symbols = append(symbols, byte(length<<1)|byte((word^guess)>>63))
				out.write(r, max(length, 1)-1)
				last = word
			}
			plan = binary.AppendUvarint(binary.AppendUvarint(plan, uint64(live-zeros)), uint64(i-live))
		}
	}

	start := len(dst)
	dst = append(dst, byte(l.width), 0, byte(l.skip))
	if l.bigEndian {
		dst[start+1] = 1
	}
	dst = binary.LittleEndian.AppendUint16(dst, uint16(strides[0]))
	dst = binary.LittleEndian.AppendUint16(dst, uint16(strides[1]))
	dst = append(dst, make([]byte, 8)...)
	for i, section := range [][]byte{plan, symbols} {
		before := len(dst)
		dst = w.encoder.EncodeAll(section, dst)
		binary.LittleEndian.PutUint32(dst[start+7+4*i:], uint32(len(dst)-before))
	}
	dst = append(append(dst, src[:l.skip]...), src[l.skip+n*l.width:]...)
	return append(dst, out.bytes()...)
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
	if !rebuild(words, plan, symbols, bitReader{buf: src}, strides, l.shift()) {
		return errDamaged
	}
	l.store(dst, words[margin:])
	return nil
}

// rebuild fills words, and reports whether the sections held exactly that many.
func rebuild(words []uint64, plan, symbols []byte, in bitReader, strides [2]int, shift uint) bool {
	var last uint64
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
		for m, end := modelOf(byte(code), strides), min(i+blockWords, len(words)); i < end; {
			zeros, ok := run(end - i)
			if !ok {
				return false
			}
			clear(words[i : i+zeros])
			i += zeros
			live, ok := run(min(end-i, len(symbols)))
			if !ok {
				return false
			}
			for _, symbol := range symbols[:live] {
				word := uint64(signBit)
				if symbol < negativeZero {
					var r uint64
					if length := uint(symbol >> 1); length > 0 {
						r = 1<<(length-1) | in.read(length-1)
					}
					guess := m.predict(words, i, last)
					word = (guess&^signBit>>shift+(r>>1^-(r&1)))<<shift | (guess^uint64(symbol)<<63)&signBit
					last = word
				}
				words[i] = word
				i++
			}
			symbols = symbols[live:]
		}
	}
	return len(plan) == 0 && len(symbols) == 0 && int(in.at+7)/8 == len(in.buf)
}
