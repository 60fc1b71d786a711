// Package codec compresses chunks without loss. Its functions are safe for
// concurrent use.
package codec

import (
	"fmt"
	"sync"

	"github.com/klauspost/compress/zstd"
)

// ID names the format of an encoded chunk. It is stored, so a value never changes meaning.
type ID uint8

// The formats.
const (
	Raw  ID = 0
	Zstd ID = 1
)

// The options are constant and valid, so the constructors cannot fail.
var (
	encoders = sync.Pool{New: func() any {
		e, _ := zstd.NewWriter(nil, zstd.WithEncoderLevel(zstd.SpeedFastest), zstd.WithEncoderConcurrency(1), zstd.WithEncoderCRC(false))
		return e
	}}
	decoders = sync.Pool{New: func() any {
		d, _ := zstd.NewReader(nil, zstd.WithDecoderConcurrency(1), zstd.WithDecodeAllCapLimit(true))
		return d
	}}
)

// Encode appends the encoding of src to dst, and names its format. The encoding
// is never longer than src. The two slices must not overlap.
func Encode(dst, src []byte) ([]byte, ID) {
	e := encoders.Get().(*zstd.Encoder)
	defer encoders.Put(e)
	out := e.EncodeAll(src, dst)
	if len(out)-len(dst) >= len(src) {
		return append(out[:len(dst)], src...), Raw
	}
	return out, Zstd
}

// Decode fills dst, which has the size of the original, from its encoding src.
func Decode(dst, src []byte, id ID) error {
	n := len(src)
	switch id {
	case Raw:
		copy(dst, src)
	case Zstd:
		d := decoders.Get().(*zstd.Decoder)
		defer decoders.Put(d)
		out, err := d.DecodeAll(src, dst[:0:len(dst)])
		if err != nil {
			return fmt.Errorf("damaged chunk: %w", err)
		}
		n = len(out)
		copy(dst, out)
	default:
		return fmt.Errorf("unknown codec %d: the chunk is damaged, or needs a newer kedge", id)
	}
	if n != len(dst) {
		return fmt.Errorf("damaged chunk: %d bytes, not %d", n, len(dst))
	}
	return nil
}
