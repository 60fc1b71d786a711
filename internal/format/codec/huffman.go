package codec

import (
	"encoding/binary"
	"slices"
)

const (
	maxCodeBits = 11
	streams     = 4
)

// A code has its length in the low byte, and its bits at the top.
type codes [256]uint64

// appendLiterals appends a Huffman table and four streams, as in section 3.1.1.3.1 of RFC 8878. The library makes the table.
// Its own loops take twice as long on these symbols, of which a few are most. It fails if they are few, or all alike.
func (w *workspace) appendLiterals(dst, literals []byte) ([]byte, bool) {
	// Separate counts, or each would wait for the last.
	var counts [4][256]uint32
	rest := literals
	for ; len(rest) >= 4; rest = rest[4:] {
		counts[0][rest[0]]++
		counts[1][rest[1]]++
		counts[2][rest[2]]++
		counts[3][rest[3]]++
	}
	for _, symbol := range rest {
		counts[0][symbol]++
	}
	for symbol := range negativeZero + 1 {
		counts[0][symbol] += counts[1][symbol] + counts[2][symbol] + counts[3][symbol]
	}
	var lengths [256]uint8
	if len(literals) < 8*streams || w.huffman.BuildCTable(&counts[0]) != nil || !w.huffman.TableBits(&lengths) {
		return dst, false
	}
	dst, err := w.huffman.AppendTable(dst)
	if err != nil {
		return dst, false
	}
	w.codes.assign(&lengths)
	sizesAt, share := len(dst), (len(literals)+streams-1)/streams
	dst = slices.Grow(dst, len(literals)*maxCodeBits/8+32)[:sizesAt+2*(streams-1)]
	for i := range streams {
		size := w.codes.write(dst[len(dst):cap(dst)], literals[i*share:min(len(literals), (i+1)*share)])
		if dst = dst[:len(dst)+size]; i < streams-1 {
			binary.LittleEndian.PutUint16(dst[sizesAt+2*i:], uint16(size))
		}
	}
	return dst, true
}

// assign counts up from the longest codes to the shortest, and by symbol among those of one length.
func (c *codes) assign(lengths *[256]uint8) {
	var next uint64
	for length := maxCodeBits; length > 0; length-- {
		for symbol, own := range lengths[:negativeZero+1] {
			if int(own) == length {
				c[symbol] = next | uint64(length)
				next += 1 << (64 - length)
			}
		}
	}
}

// write makes one stream, which is read from its end, and returns its size. out needs 8 bytes more than that.
func (c *codes) write(out, symbols []byte) int {
	// New codes enter at the top of pending. Their lengths dirty its low byte, which the 51 bits in use do not reach.
	var pending, used uint64
	at := 0
	add := func(code uint64) { pending, used = pending>>(code&63)|code, used+code }
	flush := func() {
		binary.LittleEndian.PutUint64(out[at:at+8:at+8], pending>>(-used&63))
		at, used = at+int(used&63>>3), used&7
	}
	for ; len(symbols) >= 4; symbols = symbols[:len(symbols)-4] {
		four := (*[4]byte)(symbols[len(symbols)-4:])
		add(c[four[3]])
		add(c[four[2]])
		add(c[four[1]])
		add(c[four[0]])
		flush()
	}
	for _, symbol := range slices.Backward(symbols) {
		add(c[symbol])
	}
	add(signBit | 1) // marks the end
	flush()
	return at + int(min(used, 1))
}
