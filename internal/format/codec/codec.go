// Package codec compresses chunks without loss. Its functions are safe for
// concurrent use. internal/format/codec-format.md gives the bytes.
package codec

import (
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"
	"unsafe"

	"github.com/klauspost/compress/zstd"
)

// ID names the format of an encoded chunk. It is stored, so a value never changes meaning.
type ID uint8

// The formats.
const (
	Raw   ID = 0
	Zstd  ID = 1
	Field ID = 2 // arrays of numbers, up to release 0.2.0; only decoded
	Lanes ID = 3 // arrays of numbers
)

// Effort is the least share of a chunk that zstd must be likely to save, beyond the quicker formats. It takes about eight times as long as they do.
type Effort float64

// The efforts.
const (
	Thorough Effort = 0
	// Hasty is for a chunk that a job waits for. See journal/zstd-in-the-pause.md.
	Hasty Effort = 0.1
)

var errDamaged = errors.New("damaged chunk")

const lineBytes = 64 // of the cache

// workspace is the memory of one call.
type workspace struct {
	// Those that start with a block come first, each on a cache line.
	block   block
	_       [lineBytes - unsafe.Sizeof(block{})%lineBytes]byte
	lanes   decoder
	_       [lineBytes - unsafe.Sizeof(decoder{})%lineBytes]byte
	chooser chooser
	spill   [blockRoom]byte // for a block near the end of the caller's bytes
	survey  survey

	// These take their memory when a chunk first needs them.
	encoder    *zstd.Encoder
	decoder    *zstd.Decoder
	temp       []byte
	fieldWords []uint64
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
		zstd.WithEncoderCRC(false), zstd.WithAllLitEntropyCompression(true),
		zstd.WithWindowSize(2<<20), zstd.WithLowerEncoderMem(true)) // no chunk is longer; the defaults keep 9 MB
	decoder, _ := zstd.NewReader(nil, zstd.WithDecoderConcurrency(1), zstd.WithDecodeAllCapLimit(true))
	return &workspace{encoder: encoder, decoder: decoder}
}

// Encode appends the encoding of src to dst, and names its format. If that is Raw it appends nothing, since src is its own
// encoding. Any other is shorter than src. Encode may write to len(src) bytes past the end of dst, which it grows only
// if it lacks them. The two must not overlap.
func Encode(dst, src []byte) ([]byte, ID) {
	w := takeWorkspace()
	defer w.release()
	grown := slices.Grow(dst, len(src))
	size, id := w.encode(grown[len(dst):][:len(src)], src, Thorough, func([]byte) {}, func(int, []byte) {})
	if id == Raw {
		return dst, Raw
	}
	return grown[:len(dst)+size], id
}

const (
	// smallChunk is a size below which samples say little, and zstd takes no time.
	smallChunk = 4 << 10
	// noise is a share of differing bits that only random data and text reach.
	noise = 0.94
	// worthCoding is the most that a chunk may keep of its size. A smaller gain costs more time than it saves.
	worthCoding = 0.85
)

// encode goes through src once. On the way it shows what Lanes has written, or if that has no chance, each tile of src.
func (w *workspace) encode(out, src []byte, effort Effort, grown func(lanes []byte), passed func(offset int, tile []byte)) (size int, id ID) {
	size, zstdPays := len(src), true
	if len(src) >= smallChunk {
		p := detect(src)
		w.survey.drawn = 0
		if words, _ := p.split(src); p.differing*p.live < noise && w.chooser.start(words, p.layout)*p.live < worthCoding {
			n, ok := w.encodeLanes(out, src, p.layout, w.chooser.choose, func(lanes []byte) {
				w.survey.draw(src, (w.block.from+blockWords)*p.width)
				grown(lanes)
			})
			if ok {
				size, id = n, Lanes
			}
		} else {
			for at := 0; at < len(src); at += tileBytes {
				passed(at, src[at:min(at+tileBytes, len(src))])
				w.survey.draw(src, at+tileBytes)
			}
		}
		zstdPays = w.survey.zstdPays(src, out[:size], p, effort)
	}
	if zstdPays {
		if w.temp = w.encoder.EncodeAll(src, w.temp[:0]); len(w.temp) < size {
			return copy(out, w.temp), Zstd
		}
	}
	return size, id
}

// Decode fills dst, which has the size of the original, from its encoding src.
// Damage may also yield wrong bytes and no error: the chunk's hash decides.
func Decode(dst, src []byte, id ID) error { return DecodeTiles(dst, src, id, func([]byte) {}) }

// DecodeTiles is Decode, and shows each piece in turn while that is in the cache. Little of dst will be there.
func DecodeTiles(dst, src []byte, id ID, see func(tile []byte)) error {
	w := takeWorkspace()
	defer w.release()
	switch id {
	case Raw:
		return w.lanes.copyRaw(dst, src, see)
	case Lanes:
		return w.lanes.decode(dst, src, see)
	}
	err := w.decodeWhole(dst, src, id)
	if err == nil {
		see(dst)
	}
	return err
}

// decodeWhole is for the formats that have no tiles.
func (w *workspace) decodeWhole(dst, src []byte, id ID) error {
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
