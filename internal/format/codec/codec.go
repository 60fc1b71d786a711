// Package codec compresses chunks without loss. Its functions are safe for
// concurrent use. docs/codec-format.md gives the bytes.
package codec

import (
	"errors"
	"fmt"
	"sync"
	"time"

	"github.com/klauspost/compress/huff0"
	"github.com/klauspost/compress/zstd"
)

// ID names the format of an encoded chunk. It is stored, so a value never changes meaning.
type ID uint8

// The formats.
const (
	Raw   ID = 0
	Zstd  ID = 1
	Field ID = 2 // arrays of floating-point numbers
)

var errDamaged = errors.New("damaged chunk")

// workspace is the memory of one call.
type workspace struct {
	encoder *zstd.Encoder
	decoder *zstd.Decoder

	words                      []uint64
	plan, symbols, front, temp []byte
	huffman                    huff0.Scratch
	codes                      codes
	drawn                      [1 << 13]uint32
	sample                     sample
	spans                      []span // of a block
	marks                      [blockWords / 64]uint64
	values                     [blockWords]uint64
}

// idleLife is longer than the usual time between checkpoints.
const idleLife = 10 * time.Minute

// idle holds the workspaces that are not in use. A sync.Pool would keep one for each core that a caller has ever
// run on. It would also lose them to collections, and making one again is enough to start the next collection.
var idle struct {
	sync.Mutex
	list   []*workspace
	expiry *time.Timer
}

func forgetIdle() {
	idle.Lock()
	defer idle.Unlock()
	idle.list = nil
}

func (w *workspace) release() {
	idle.Lock()
	defer idle.Unlock()
	idle.list = append(idle.list, w)
	if idle.expiry == nil {
		idle.expiry = time.AfterFunc(idleLife, forgetIdle)
	}
	idle.expiry.Reset(idleLife)
}

func takeWorkspace() *workspace {
	idle.Lock()
	defer idle.Unlock()
	if n := len(idle.list) - 1; n >= 0 {
		w := idle.list[n]
		idle.list = idle.list[:n]
		return w
	}
	// The options are constant and valid, so the constructors cannot fail.
	encoder, _ := zstd.NewWriter(nil, zstd.WithEncoderLevel(zstd.SpeedFastest), zstd.WithEncoderConcurrency(1),
		zstd.WithEncoderCRC(false), zstd.WithAllLitEntropyCompression(true))
	decoder, _ := zstd.NewReader(nil, zstd.WithDecoderConcurrency(1), zstd.WithDecodeAllCapLimit(true))
	return &workspace{encoder: encoder, decoder: decoder}
}

// Encode appends the encoding of src to dst, and names its format. The encoding
// is never longer than src. The two slices must not overlap.
func Encode(dst, src []byte) ([]byte, ID) {
	w := takeWorkspace()
	defer w.release()
	start, id, size := len(dst), Raw, len(src)
	repeats, live := w.survey(src)
	if layout, ok := detectLayout(src); ok {
		if dst = w.encodeField(dst, src, layout, repeats); len(dst)-start < size {
			id, size = Field, len(dst)-start
		}
	}
	if repeats || w.zstdMayBeat(src, live, size) {
		if w.temp = w.encoder.EncodeAll(src, w.temp[:0]); len(w.temp) < size {
			return append(dst[:start], w.temp...), Zstd
		}
	}
	if id == Raw {
		return append(dst[:start], src...), Raw
	}
	return dst, id
}

// Decode fills dst, which has the size of the original, from its encoding src.
// Damage may also yield wrong bytes and no error: the chunk's hash decides.
func Decode(dst, src []byte, id ID) error {
	if id == Raw {
		if len(src) != len(dst) {
			return errDamaged
		}
		copy(dst, src)
		return nil
	}
	w := takeWorkspace()
	defer w.release()
	switch id {
	case Zstd:
		out, err := w.unzstd(dst, src)
		if err == nil && len(out) != len(dst) {
			return errDamaged
		}
		copy(dst, out)
		return err
	case Field:
		return w.decodeField(dst, src)
	}
	return fmt.Errorf("unknown codec %d: the chunk is damaged, or needs a newer kedge", id)
}

// unzstd yields at most len(room) bytes.
func (w *workspace) unzstd(room, src []byte) ([]byte, error) {
	out, err := w.decoder.DecodeAll(src, room[:0:len(room)])
	if err != nil {
		return nil, fmt.Errorf("%w: %w", errDamaged, err)
	}
	return out, nil
}

// resize returns a slice of n elements with any content, in s if that has room.
func resize[T any](s []T, n int) []T {
	if cap(s) < n {
		return make([]T, n)
	}
	return s[:n]
}
