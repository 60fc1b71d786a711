package codec

import "encoding/binary"

// bitWriter packs bits from the lowest up. Its buffer needs 8 bytes to spare.
type bitWriter struct {
	buf     []byte
	at      int
	pending uint64
	count   uint
}

// write appends the low n bits of value, for n below 64.
func (w *bitWriter) write(value uint64, n uint) {
	value &= 1<<(n&63) - 1
	w.pending |= value << (w.count & 63)
	if w.count += n; w.count >= 64 {
		binary.LittleEndian.PutUint64(w.buf[w.at:], w.pending)
		w.at += 8
		w.count -= 64
		w.pending = value >> ((n - w.count) & 63)
	}
}

func (w *bitWriter) bytes() []byte {
	binary.LittleEndian.PutUint64(w.buf[w.at:], w.pending)
	return w.buf[:w.at+int(w.count+7)/8]
}

// bitReader reads what a bitWriter wrote, and zeros past the end.
type bitReader struct {
	buf []byte
	at  uint // in bits
}

func (r *bitReader) read(n uint) uint64 {
	b, skip := r.buf[min(r.at/8, uint(len(r.buf))):], r.at%8
	if len(b) < 9 {
		var padded [9]byte
		copy(padded[:], b)
		b = padded[:]
	}
	r.at += n
	return (binary.LittleEndian.Uint64(b)>>skip | uint64(b[8])<<(64-skip)) & (1<<(n&63) - 1)
}
