package codec

import (
	"encoding/binary"
	"slices"

	"halyard.example/kedge/internal/base/uncached"
)

const (
	// tileBytes go through every step before the next are read.
	tileBytes = 64 << 10
	// slideBytes are decoded between two moves of the window. With the words that guesses look back
	// on, in the chunk and in the window, that fits a core's own cache of 512 KiB.
	slideBytes = 2 * tileBytes
)

// decoder reads Lanes tile by tile, into a window that stays in the cache. A restore and the encoder's check both go through it.
type decoder struct {
	block block
	spill [blockRoom]byte // for a block near the end of the encoding

	head, tail []byte // the chunk's bytes before and after its words
	used       int    // of the encoding
	done, left int    // bytes of words
	allEmpty   bool

	window   []byte
	from, to int // the tile so far; before it lie the latest words of the earlier ones
	kept     int // how many bytes of those stay when the window moves
}

// start reads the head of the encoding of a chunk of that size.
func (d *decoder) start(src []byte, size int) error {
	l, ok := parseLayout(src, size)
	if !ok {
		return errDamaged
	}
	tail := l.tailBytes(size)
	if d.used, d.left = headBytes+l.skip+tail, size-l.skip-tail; len(src) < d.used {
		return errDamaged
	}
	l.fill = binary.LittleEndian.Uint64(src[layoutBytes:])
	d.head, d.tail = append(d.head[:0], src[headBytes:][:l.skip]...), append(d.tail[:0], src[d.used-tail:d.used]...)
	d.block.layout, d.allEmpty = l, len(src) == d.used
	d.done, d.from, d.to = 0, 0, 0
	d.keep(0)
	return nil
}

// keep has the window hold so many bytes of earlier words from now on.
func (d *decoder) keep(bytes int) {
	d.kept = (bytes + lineBytes - 1) &^ (lineBytes - 1)
	if size := d.kept + slideBytes + tileBytes; size > len(d.window) {
		d.window = slices.Grow(d.window, size-len(d.window))[:size]
	}
}

// next returns the next tile of words, or nil once fewer than margin bytes of src are left, or no words. A guess
// that reaches further back than the window is served from earlier, which has the tiles that were returned.
func (d *decoder) next(src []byte, margin int, earlier []byte) ([]byte, error) {
	if d.from == d.to && d.to >= d.kept+slideBytes {
		d.to = copy(d.window, d.window[d.to-d.kept:d.to])
		d.from = d.to
	}
	for b := &d.block; d.left > 0 && len(src)-d.used >= margin; {
		size := min(blockWords*b.width, d.left)
		if !d.read(src[d.used:], size) || !d.reachBack(b.reach*b.stride*b.width, earlier) {
			return nil, errDamaged
		}
		b.from = d.to / b.width
		d.to, d.done, d.left = d.to+size, d.done+size, d.left-size
		b.kernels().scatter(b, d.window[:d.to])
		if tile := d.window[d.from:d.to]; len(tile) == tileBytes || d.left == 0 {
			d.from = d.to
			return tile, nil
		}
	}
	return nil, nil
}

// read takes a block for so many bytes of words from the start of src.
func (d *decoder) read(src []byte, size int) bool {
	if d.allEmpty {
		src = emptyBlock[:]
	}
	b, in := &d.block, src
	if b.units = size / b.width / unitWords; len(in) < blockRoom {
		in = d.spill[:]
		copy(in, src)
	}
	used, ok := b.read(in[:blockRoom])
	if !d.allEmpty {
		d.used += used
	}
	return ok && used <= len(src)
}

// reachBack makes sure that the window has so many bytes before the next block, if the chunk has.
func (d *decoder) reachBack(bytes int, earlier []byte) bool {
	if bytes <= min(d.to, d.kept) {
		return true
	} else if bytes > d.done {
		return false
	}
	if d.keep(max(bytes, d.kept)); bytes <= d.to {
		return true
	}
	tile := d.window[d.from:d.to]
	before := d.done - len(tile)
	if before > len(earlier) {
		return false
	}
	d.from = min(d.kept, before)
	d.to = d.from + copy(d.window[d.from:], tile)
	copy(d.window, earlier[before-d.from:before])
	return true
}

// end fails unless the words and their encoding have ended together.
func (d *decoder) end(src []byte) error {
	if d.left > 0 || d.used != len(src) {
		return errDamaged
	}
	return nil
}

// decode is DecodeTiles.
func (d *decoder) decode(dst, src []byte, see func([]byte)) error {
	if err := d.start(src, len(dst)); err != nil {
		return err
	}
	at := copy(dst, d.head)
	for see(d.head); d.left > 0; {
		tile, err := d.next(src, 0, dst[len(d.head):at])
		if err != nil {
			return err
		}
		see(tile)
		at += uncached.Copy(dst[at:], tile)
	}
	see(d.tail)
	copy(dst[at:], d.tail)
	return d.end(src)
}

// copyRaw is DecodeTiles for a chunk that is its own encoding.
func (d *decoder) copyRaw(dst, src []byte, see func([]byte)) error {
	if len(src) != len(dst) {
		return errDamaged
	}
	d.keep(0)
	for at := 0; at < len(src); {
		tile := d.window[:copy(d.window[:tileBytes], src[at:])]
		see(tile)
		at += uncached.Copy(dst[at:], tile)
	}
	return nil
}
