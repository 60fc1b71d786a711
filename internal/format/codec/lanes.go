package codec

import (
	"bytes"
	"encoding/binary"
	"math/bits"
)

const (
	unitWords  = 64 // share a word of a bitmap
	blockUnits = 32
	blockWords = blockUnits * unitWords // share a model
	groupWords = 8                      // share a length
	rowBytes   = 32
	minStride  = 8 // so that no word is guessed from its own vector
	maxOrder   = 3
	maxReach   = 2

	layoutBytes = 3
	headBytes   = layoutBytes + 8
	modelBytes  = 4
	emptyBytes  = 8 // of a block whose two bitmaps have no edge; any other is longer
	// blockRoom is more than a block can take, with what a kernel touches past its end.
	blockRoom = 8*blockWords + 1024
)

var emptyBlock [emptyBytes]byte

// model says how a block's words become residuals.
type model struct {
	reach  int // how many strides back the guess looks
	stride int
	order  int // how often the residuals are differenced
}

// block is the words that are being coded.
type block struct {
	// The assembly reads these zeros as the residual before the first.
	_ [64]byte
	// residuals has one for each live word, in order, and room for the vectors that overlap the last.
	residuals   [8 * (blockWords + groupWords)]byte
	live, signs bitmap
	layout
	model
	from, units int
	count       int    // of live words
	base        uint64 // twice the magnitude to guess if there is no better
	shift       uint64 // low bits that are zero in every residual; all of a word if the residuals are zero
}

func (b *block) groups() int { return (b.count + groupWords - 1) / groupWords }

// packedBytes is the size of the lengths and the rows. A group takes as many bytes as its length.
func (b *block) packedBytes(sum int) int {
	return b.groups() + (sum+rowBytes-1)/rowBytes*rowBytes
}

func (b *block) gather(words []byte) {
	b.shift = uint64(min(8*b.width, bits.TrailingZeros64(b.kernels().gather(b, words))))
}

// exact reports whether every guess was right.
func (b *block) exact() bool { return b.shift == uint64(8*b.width) }

func (b *block) measure(out []byte) (sum int) {
	*(*[8 * groupWords]byte)(b.residuals[b.count*b.width:]) = [8 * groupWords]byte{}
	return b.kernels().measure(b, out)
}

// encodeLanes writes src to out, and returns the size. It fails if that is not less than out's.
// After each block, grown sees all that has been written.
func (w *workspace) encodeLanes(out, src []byte, l layout, choose func(b *block, words []byte), grown func(out []byte)) (int, bool) {
	words, tail := l.split(src)
	head := binary.LittleEndian.AppendUint64(l.append(w.spill[:0]), l.fill)
	size := copy(out, append(append(head, src[:l.skip]...), tail...))
	b, first, blocks := &w.block, size, 0
	b.layout, b.model = l, model{order: 1}
	for from, n := 0, len(words)/l.width; from < n && size < len(out); from, blocks = from+blockWords, blocks+1 {
		b.from, b.units = from, min(blockWords, n-from)/unitWords
		if len(out)-size >= blockRoom {
			size += len(b.encode(out[size:size:size+blockRoom], words, choose))
		} else {
			size += copy(out[size:], b.encode(w.spill[:0], words, choose))
		}
		grown(out[:size])
	}
	if size < len(out) && size == first+blocks*emptyBytes {
		size = first
	}
	return size, size < len(out)
}

// empty reports, faster than gather could, whether every word is the fill with no sign.
func (b *block) empty(words []byte) bool {
	own := words[b.from*b.width:][:b.units*unitWords*b.width]
	top := own[b.width-1]
	if b.bigEndian {
		top = own[0]
	}
	return top < 0x80 && b.magnitude(own, 0) == b.fill && bytes.Equal(own[b.width:], own[:len(own)-b.width])
}

// encode fills out, which is empty and has blockRoom.
func (b *block) encode(out, words []byte, choose func(b *block, words []byte)) []byte {
	if b.empty(words) {
		return append(out, emptyBlock[:]...)
	}
	b.base = b.magnitude(words, b.nextLive(words, b.from, b.from+b.units*unitWords-1))
	choose(b, words)
	b.gather(words)
	size := best.writeBitmap(out[:blockRoom], b.live[:b.units])
	size += best.writeBitmap(out[size:blockRoom], b.signs[:b.units])
	if out = out[:size]; b.count == 0 {
		return out
	}
	out = binary.LittleEndian.AppendUint16(append(out, byte(b.reach<<4|b.order), byte(b.shift)), uint16(b.stride))
	if out = binary.LittleEndian.AppendUint64(out, b.base)[:len(out)+b.width]; b.exact() {
		return out
	}
	for range b.order {
		b.kernels().difference(b)
	}
	room := out[len(out):cap(out)]
	sum := b.measure(room)
	b.kernels().pack(b, room)
	return out[:len(out)+b.packedBytes(sum)]
}

// read takes all that scatter needs from in, which has blockRoom, and returns how much it used.
func (b *block) read(in []byte) (size int, ok bool) {
	size = best.readBitmap(b.live[:b.units], in)
	size += best.readBitmap(b.signs[:b.units], in[size:])
	k := b.kernels()
	if b.model, b.count = (model{}), countSet(b.live[:b.units]); b.count == 0 {
		return size, true
	}
	b.model = model{reach: int(in[size] >> 4), order: int(in[size] & 15), stride: int(binary.LittleEndian.Uint16(in[size+2:]))}
	b.shift, b.base = uint64(in[size+1]), binary.LittleEndian.Uint64(in[size+modelBytes:])
	if b.order > maxOrder || b.reach > maxReach || b.reach > 0 && b.stride < minStride || b.shift > uint64(8*b.width) {
		return 0, false
	}
	if size += modelBytes + b.width; b.exact() {
		clear(b.residuals[:b.count*b.width])
	} else {
		size += b.packedBytes(k.unpack(b, in[size:]))
		for range b.order {
			k.accumulate(b)
		}
	}
	return size, true
}
