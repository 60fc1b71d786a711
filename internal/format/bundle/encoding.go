package bundle

import (
	"bufio"
	"bytes"
	"crypto/sha256"
	"encoding/binary"
	"io"
	"slices"
)

// An index may take a gigabyte, so it is written and read in pieces of about this size.
const pieceBytes = 64 << 10

var le = binary.LittleEndian

// Root is the SHA-256 of the encoded index, which a commit record names.
func (x *Index) Root() []byte {
	sum := sha256.New()
	_ = x.Write(sum)
	return sum.Sum(nil)
}

// EncodedBytes is the length of the index's encoding.
func (x *Index) EncodedBytes() int64 {
	n := int64(36 + len(x.Run))
	for _, s := range x.Shards {
		n += IndexBytes(s.Regions, 0) + int64(len(s.Hashes)*len(Hash{}))
	}
	return n
}

// Encode returns the index's only encoding.
func (x *Index) Encode() []byte {
	b := bytes.NewBuffer(make([]byte, 0, x.EncodedBytes()))
	_ = x.Write(b)
	return b.Bytes()
}

// Write writes what Encode returns.
func (x *Index) Write(to io.Writer) error {
	w := bufio.NewWriterSize(to, pieceBytes) // which keeps the first error
	text := func(b []byte, s string) []byte { return append(le.AppendUint32(b, uint32(len(s))), s...) }
	b := le.AppendUint64(nil, x.ID)
	flush := func() {
		_, _ = w.Write(b)
		b = b[:0]
	}
	b = le.AppendUint64(b, x.Seq)
	b = le.AppendUint64(b, uint64(x.Step))
	b = le.AppendUint32(b, ChunkBytes)
	b = text(b, x.Run)
	b = le.AppendUint32(b, uint32(len(x.Shards)))
	for _, s := range x.Shards {
		b = le.AppendUint32(b, s.Rank)
		b = le.AppendUint64(b, uint64(s.Bytes))
		b = le.AppendUint32(b, uint32(len(s.Regions)))
		for _, r := range s.Regions {
			var flags uint32
			if r.File {
				flags |= flagFile
			}
			if r.Description != "" {
				flags |= flagDescribed
			}
			b = le.AppendUint32(text(b, r.Name), flags)
			b = le.AppendUint64(b, uint64(r.Offset))
			b = le.AppendUint64(b, uint64(r.Bytes))
			if r.Description != "" {
				b = text(b, r.Description)
			}
			flush()
		}
		for _, h := range s.Hashes {
			b = append(b, h[:]...)
			flush()
		}
	}
	flush()
	return w.Flush()
}

// cursor reads fields until its bytes run out, and zeros after that. A field's bytes are valid until the next.
type cursor struct {
	rest  []byte
	short bool

	// What follows rest, if anything does.
	more   io.Reader
	unread int
	buffer []byte
	err    error

	lastTable []byte
}

func (c *cursor) left() int { return len(c.rest) + c.unread }

func (c *cursor) take(n int) []byte {
	for len(c.rest) < n && n <= c.left() {
		c.refill()
	}
	if n > len(c.rest) {
		c.short, c.rest, c.unread = true, nil, 0
		return make([]byte, len(Hash{}))
	}
	b := c.rest[:n]
	c.rest = c.rest[n:]
	return b
}

func (c *cursor) refill() {
	have := len(c.rest)
	n := min(c.unread, max(have, pieceBytes))
	c.buffer = slices.Grow(append(c.buffer[:0], c.rest...), n)[:have+n]
	c.rest, c.unread = c.buffer, c.unread-n
	if _, c.err = io.ReadFull(c.more, c.buffer[have:]); c.err != nil {
		c.rest, c.unread = nil, 0
	}
}

func (c *cursor) u32() uint32  { return le.Uint32(c.take(4)) }
func (c *cursor) u64() uint64  { return le.Uint64(c.take(8)) }
func (c *cursor) text() string { return string(c.take(int(c.u32()))) }

// DecodeIndex parses what Encode returned. Every error is ErrCorrupt.
func DecodeIndex(b []byte) (*Index, error) { return (&cursor{rest: b}).index() }

// ReadIndex is DecodeIndex for the next so many bytes of r, whose own errors it passes on.
func ReadIndex(r io.Reader, bytes int) (*Index, error) {
	c := &cursor{more: r, unread: bytes}
	x, err := c.index()
	if c.err != nil {
		return nil, c.err
	}
	return x, err
}

func (c *cursor) index() (*Index, error) {
	x := &Index{ID: c.u64(), Seq: c.u64(), Step: int64(c.u64())}
	if size := c.u32(); size != ChunkBytes {
		return nil, corrupt("the index has chunks of %d bytes", size)
	}
	x.Run = c.text()
	for n := c.u32(); n > 0 && !c.short; n-- {
		s, err := c.shard()
		if err != nil {
			return nil, err
		}
		if len(x.Shards) > 0 && s.Rank <= x.Shards[len(x.Shards)-1].Rank {
			return nil, corrupt("rank %d is out of order in the index", s.Rank)
		}
		x.Shards = append(x.Shards, s)
	}
	if c.short || c.left() > 0 {
		return nil, corrupt("the index has the wrong length")
	}
	return x, nil
}

func (c *cursor) shard() (Shard, error) {
	s := Shard{Rank: c.u32(), Bytes: int64(c.u64())}
	if s.Bytes < 0 || s.Bytes/ChunkBytes > int64(c.left()) {
		return s, corrupt("rank %d has an impossible size", s.Rank)
	}
	count := c.u32()
	if table := c.table(count); !c.short {
		var err error
		if s.Regions, err = share(table, s.Bytes, func() ([]Region, error) { return decodeRegions(&s, table, count) }); err != nil {
			return s, err
		}
	}
	for n := Chunks(s.Bytes); n > 0 && !c.short; n-- {
		s.Hashes = append(s.Hashes, Hash(c.take(len(Hash{}))))
	}
	return s, nil
}

// table returns the bytes of the next so many regions. They are valid until it is called again.
func (c *cursor) table(count uint32) []byte {
	b := c.lastTable[:0]
	field := func(n int) []byte {
		b = append(b, c.take(n)...)
		return b[len(b)-min(n, len(b)):]
	}
	text := func() { field(int(le.Uint32(field(4)))) }
	for ; count > 0 && !c.short; count-- {
		text()
		if flags := le.Uint32(field(20)); flags&flagDescribed != 0 {
			text()
		}
	}
	c.lastTable = b
	return b
}

func decodeRegions(s *Shard, table []byte, count uint32) ([]Region, error) {
	c, regions := &cursor{rest: table}, make([]Region, count)
	for i := range regions {
		name, flags := c.text(), c.u32()
		r := Region{Name: name, File: flags&flagFile != 0, Offset: int64(c.u64()), Bytes: int64(c.u64())}
		if flags&flagDescribed != 0 {
			r.Description = c.text()
		}
		if flags > flagFile|flagDescribed || flags&flagDescribed != 0 && r.Description == "" {
			return nil, corrupt("region %q of rank %d has impossible flags", name, s.Rank)
		}
		if r.Offset < 0 || r.Bytes < 0 || r.Bytes > 0 && r.Bytes > s.Bytes-r.Offset {
			return nil, corrupt("region %q does not fit the shard of rank %d", name, s.Rank)
		}
		regions[i] = r
	}
	return regions, nil
}
