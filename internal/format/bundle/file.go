package bundle

import (
	"bytes"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"math"

	"github.com/zeebo/xxh3"

	"halyard.example/kedge/internal/format/codec"
)

// A file is a header, chunks in any order and with any gaps, the index, the
// table of places, and a trailer.
const (
	magic        = "KEDGEBDL"
	version      = 2 // a version 1 file is one whose regions have no descriptions
	placeBytes   = 16
	trailerBytes = 64
	// A stored chunk is never much larger than the chunk.
	maxStoredBytes = ChunkBytes + ChunkBytes/8
)

// ErrVersion marks a file that a later Kedge wrote.
var ErrVersion = errors.New("unknown bundle version")

// Place is where and how one file stores a chunk.
type Place struct {
	Offset int64
	Form
}

// Layout describes one file.
type Layout struct {
	Index  *Index
	Places map[Ref]Place
}

// Header returns the first bytes of a bundle's file.
func Header(id uint64) []byte {
	return le.AppendUint64(le.AppendUint32([]byte(magic), version), id)
}

// TailBytes is how many bytes WriteTail writes.
func (l *Layout) TailBytes() int64 {
	return l.Index.EncodedBytes() + int64(len(l.Index.Refs()))*placeBytes + trailerBytes
}

// WriteTail writes the last bytes of the file.
func (l *Layout) WriteTail(w io.Writer) error {
	indexBytes := l.Index.EncodedBytes()
	if indexBytes > MaxIndexBytes {
		return fmt.Errorf("the index takes %d bytes, over the limit of %d", indexBytes, MaxIndexBytes)
	}
	var table []byte
	for _, ref := range l.Index.Refs() {
		p, ok := l.Places[ref]
		if !ok {
			return fmt.Errorf("%v was not written", ref)
		}
		table = le.AppendUint64(table, uint64(p.Offset))
		table = le.AppendUint32(table, p.Length)
		table = le.AppendUint32(table, uint32(p.Codec))
	}
	root := sha256.New()
	if err := l.Index.Write(io.MultiWriter(root, w)); err != nil {
		return err
	}
	b := root.Sum(table)
	b = le.AppendUint64(b, xxh3.Hash(table))
	b = le.AppendUint32(b, uint32(indexBytes))
	b = le.AppendUint32(b, uint32(len(table)))
	// The version is there twice, so that damage is not mistaken for a later format.
	b = le.AppendUint32(le.AppendUint32(b, version), ^uint32(version))
	_, err := w.Write(append(b, magic...))
	return err
}

// CheckEnd fails if a file was cut short. It reads only the last few bytes.
func CheckEnd(src Source) error {
	end, err := readEnd(src, len(magic), len(magic))
	if err == nil && string(end) != magic {
		return corrupt("the file does not end as a bundle does")
	}
	return err
}

// Open reads the end of a file. The caller compares Index.Root with the commit record's.
func Open(src Source) (*Layout, error) {
	trailer, err := readEnd(src, trailerBytes, trailerBytes)
	if err != nil {
		return nil, err
	}
	c := &cursor{rest: trailer}
	root, tableSum, indexBytes, tableBytes := c.take(sha256.Size), c.u64(), int(c.u32()), int(c.u32())
	switch v, check := c.u32(), c.u32(); {
	case string(c.rest) != magic || v != ^check:
		return nil, corrupt("the file does not end as a bundle does")
	case v < 1 || v > version:
		return nil, fmt.Errorf("%w %d: use a newer kedge", ErrVersion, v)
	case indexBytes > MaxIndexBytes || tableBytes > indexBytes:
		return nil, corrupt("the trailer gives impossible lengths")
	}
	tail, err := readEnd(src, indexBytes+tableBytes+trailerBytes, indexBytes+tableBytes)
	if err != nil {
		return nil, err
	}
	index, table := tail[:indexBytes], tail[indexBytes:]
	if sum := sha256.Sum256(index); !bytes.Equal(sum[:], root) || xxh3.Hash(table) != tableSum {
		return nil, corrupt("the index does not match its hash")
	}
	x, err := DecodeIndex(index)
	if err != nil {
		return nil, err
	}
	places, err := decodePlaces(x.Refs(), table)
	if err != nil {
		return nil, err
	}
	return &Layout{x, places}, nil
}

func decodePlaces(refs []Ref, table []byte) (map[Ref]Place, error) {
	if len(table) != len(refs)*placeBytes {
		return nil, corrupt("the table of places has the wrong length")
	}
	c := &cursor{rest: table}
	places := make(map[Ref]Place, len(refs))
	for _, ref := range refs {
		offset, length, id := c.u64(), c.u32(), c.u32()
		if offset > math.MaxInt64/2 || length > maxStoredBytes || id > math.MaxUint8 {
			return nil, corrupt("%v has an impossible place", ref)
		}
		places[ref] = Place{int64(offset), Form{Length: length, Codec: codec.ID(id)}}
	}
	return places, nil
}
