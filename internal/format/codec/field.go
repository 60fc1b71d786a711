package codec

import (
	"encoding/binary"
	"math"
)

// This file reads the format Field, which releases up to 0.2.0 wrote.

const (
	fieldHeaderBytes = 15
	fieldBlockWords  = 2048
	fieldStrideLimit = 1 << 13
	fieldMargin      = 2 * fieldStrideLimit // zeros before the first word, for predictors to look back at
	fieldPredictors  = 7
	negativeZero     = 130 // a symbol
	signBit          = 1 << 63
)

// fieldReader holds what has yet to be used of a chunk's sections.
type fieldReader struct {
	plan, symbols, residuals []byte
	bitCount                 uint // of the residuals, used
	// words holds a 4-byte word as the float64 with the same sign, exponent field and fraction.
	words []uint64
	shift uint
	last  uint64 // the last word that has a magnitude
}

func (w *workspace) decodeField(dst, src []byte) (err error) {
	l, ok := parseLayout(src, len(dst))
	if !ok || len(src) < fieldHeaderBytes {
		return errDamaged
	}
	little, n := binary.LittleEndian, (len(dst)-l.skip)/l.width
	strides, tail := [2]int{int(little.Uint16(src[3:])), int(little.Uint16(src[5:]))}, dst[l.skip+n*l.width:]
	planBytes, symbolBytes := int(little.Uint32(src[7:])), int(little.Uint32(src[11:]))
	if src = src[fieldHeaderBytes:]; min(strides[0], strides[1]) < 2 || max(strides[0], strides[1]) >= fieldStrideLimit ||
		len(src) < planBytes+symbolBytes+l.skip+len(tail) {
		return errDamaged
	}
	r := fieldReader{words: resize(w.fieldWords, fieldMargin+n)}
	w.fieldWords, w.temp = r.words, resize(w.temp, 3*n+16)
	if r.symbols, err = w.unzstd(w.temp[:n], src[planBytes:][:symbolBytes]); err != nil {
		return err
	}
	if r.plan, err = w.unzstd(w.temp[n:], src[:planBytes]); err != nil {
		return err
	}
	src = src[planBytes+symbolBytes:]
	src = src[copy(dst[:l.skip], src):]
	r.residuals = src[copy(tail, src):]
	if l.width == 4 {
		r.shift = 29
	}
	if !r.rebuild(strides) {
		return errDamaged
	}
	for i, word := range r.words[fieldMargin:] {
		if l.width == 8 {
			wordsOf[uint64](dst[l.skip:])[i] = ordered(word, l.bigEndian)
		} else {
			wordsOf[uint32](dst[l.skip:])[i] = ordered(uint32((word&signBit|word<<(32-r.shift))>>32), l.bigEndian)
		}
	}
	return nil
}

// rebuild fills the words, and reports whether the sections held just that many.
func (r *fieldReader) rebuild(strides [2]int) bool {
	clear(r.words)
	for i := fieldMargin; i < len(r.words); {
		code, ok := r.number(2*fieldPredictors - 1)
		if !ok {
			return false
		}
		for end := min(i+fieldBlockWords, len(r.words)); i < end; {
			zeros, ok := r.number(end - i)
			if !ok {
				return false
			}
			live, ok := r.number(min(end-i-zeros, len(r.symbols)))
			if !ok {
				return false
			}
			i += zeros
			for _, symbol := range r.symbols[:live] {
				if r.words[i] = signBit; symbol < negativeZero {
					r.last = r.guess(i, code>>1, strides[code&1])>>(r.shift&63)<<(r.shift&63) + r.change(symbol)
					r.words[i] = r.last
				}
				i++
			}
			r.symbols = r.symbols[live:]
		}
	}
	return len(r.plan) == 0 && len(r.symbols) == 0 && int(r.bitCount+7)/8 == len(r.residuals)
}

// number takes one from the plan.
func (r *fieldReader) number(limit int) (int, bool) {
	n, size := binary.Uvarint(r.plan)
	r.plan = r.plan[max(size, 0):]
	return int(n), size > 0 && n <= uint64(limit)
}

// change takes a residual, and returns what to add to the guess: the difference of magnitudes, and the top bit if the sign differs.
func (r *fieldReader) change(symbol byte) uint64 {
	b := r.residuals[min(r.bitCount/8, uint(len(r.residuals))):]
	if len(b) < 9 {
		var padded [9]byte
		copy(padded[:], b)
		b = padded[:]
	}
	length, skip := uint(symbol>>1), r.bitCount%8
	n := (max(length, 1) - 1) & 63
	residual := (binary.LittleEndian.Uint64(b)>>skip|uint64(b[8])<<1<<(63-skip))&(1<<n-1) | uint64(length-n)<<n
	r.bitCount += n
	return (residual>>1^-(residual&1))<<(r.shift&63) ^ uint64(symbol)<<63
}

// guess applies a predictor with the stride s to word i.
func (r *fieldReader) guess(i, predictor, s int) uint64 {
	words := r.words
	// A zero becomes a NaN, so that a formula which touches one gives way to the fallback.
	x := func(back int) float64 {
		if word := words[i-back]; word<<1 != 0 {
			return math.Float64frombits(word)
		}
		return math.NaN()
	}
	value := math.NaN()
	switch predictor {
	case 1:
		value = x(1) + (x(1) - x(2))
	case 2:
		d := x(1) - x(2)
		value = d + d + d + x(3)
	case 3:
		value = x(s)
	case 4:
		value = x(1) + (x(s) - x(s+1))
	case 5:
		value = x(s) + (x(s) - x(2*s))
	case 6:
		value = x(1) + (x(1) - x(2)) + ((x(s) - x(s+1)) - (x(s+1) - x(s+2)))
	}
	switch {
	case !math.IsNaN(value):
		return math.Float64bits(value)
	case words[i-1]<<1 != 0:
		return words[i-1]
	case words[i-s]<<1 != 0:
		return words[i-s]
	}
	return r.last
}
