// Package bundle is the stored form of one node's shards of one checkpoint.
// internal/format/bundle-format.md gives the byte layout.
package bundle

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"strconv"
	"strings"

	"github.com/zeebo/xxh3"
)

// ChunkBytes is the size of every chunk of a shard but its last.
const ChunkBytes = 2 << 20

// MaxIndexBytes bounds an encoded index. It is enough for 192 ranks, each with
// 65,536 regions that have names of 60 bytes.
const MaxIndexBytes = 1 << 30

// ErrCorrupt marks bytes that were read and are wrong, as opposed to a failure to read.
var ErrCorrupt = errors.New("corrupt")

func corrupt(format string, args ...any) error {
	return fmt.Errorf("%w: %s", ErrCorrupt, fmt.Sprintf(format, args...))
}

// Hash is a chunk's XXH3-128, in its canonical big-endian form.
type Hash [16]byte

// Sum hashes a chunk.
func Sum(chunk []byte) Hash { return xxh3.Hash128(chunk).Bytes() }

// Ref names a chunk within a bundle.
type Ref struct{ Rank, Chunk uint32 }

func (r Ref) String() string { return fmt.Sprintf("chunk %d of rank %d", r.Chunk, r.Rank) }

// Compare orders chunks as an index lists them.
func (r Ref) Compare(other Ref) int {
	return cmp.Or(cmp.Compare(r.Rank, other.Rank), cmp.Compare(r.Chunk, other.Chunk))
}

// Chunks returns the number of chunks in a shard of the given size.
func Chunks(bytes int64) int { return int((bytes + ChunkBytes - 1) / ChunkBytes) }

// Extent returns where a chunk lies in a shard of the given size.
func Extent(bytes int64, chunk uint32) (offset int64, length int) {
	offset = int64(chunk) * ChunkBytes
	return offset, int(min(ChunkBytes, bytes-offset))
}

// Slice returns a chunk of the shard whose bytes are given.
func Slice(shard []byte, chunk uint32) []byte {
	offset, length := Extent(int64(len(shard)), chunk)
	return shard[offset:][:length]
}

// Region is a named part of a shard. Regions lie in the shard in order, each at
// a multiple of 64 bytes, with zeros between them.
type Region struct {
	Name   string
	File   bool // the contents of a file that the application wrote
	Offset int64
	Bytes  int64
	// Description says what the bytes mean, in lines of key=value, such as an
	// array's type and shape. It is empty for plain bytes. Kept as text, keys that
	// a later version adds survive here.
	Description string
}

// The bits of a region's flags in the index.
const (
	flagFile = 1 << iota
	flagDescribed
)

// IndexBytes returns what a shard with these regions and this size adds to an index.
func IndexBytes(regions []Region, bytes int64) int64 {
	n := 16 + int64(Chunks(bytes)*len(Hash{}))
	for _, r := range regions {
		n += 24 + int64(len(r.Name))
		if r.Description != "" {
			n += 4 + int64(len(r.Description))
		}
	}
	return n
}

// MaxShardsIndexBytes bounds the sum of IndexBytes over a bundle's shards. The
// rest is for the index's own fields.
const MaxShardsIndexBytes = MaxIndexBytes - 4096

// Shard describes one rank's state.
type Shard struct {
	Rank    uint32
	Bytes   int64
	Regions []Region // shared with other indexes, and so never changed
	Hashes  []Hash   // one for each chunk
}

// Refs lists the shard's chunks in order.
func (s *Shard) Refs() []Ref {
	refs := make([]Ref, len(s.Hashes))
	for i := range refs {
		refs[i] = Ref{s.Rank, uint32(i)}
	}
	return refs
}

// Index is what a bundle holds. It is the same for every copy, however stored.
type Index struct {
	ID     uint64
	Run    string
	Seq    uint64
	Step   int64
	Shards []Shard // by rising rank
}

// Shard returns the shard of rank, or nil.
func (x *Index) Shard(rank uint32) *Shard {
	i, ok := slices.BinarySearchFunc(x.Shards, rank, func(s Shard, r uint32) int { return cmp.Compare(s.Rank, r) })
	if !ok {
		return nil
	}
	return &x.Shards[i]
}

// Refs lists every chunk, shard by shard.
func (x *Index) Refs() []Ref {
	var refs []Ref
	for i := range x.Shards {
		refs = append(refs, x.Shards[i].Refs()...)
	}
	return refs
}

// Ranks lists the ranks that have a shard here.
func (x *Index) Ranks() []uint32 {
	ranks := make([]uint32, len(x.Shards))
	for i, s := range x.Shards {
		ranks[i] = s.Rank
	}
	return ranks
}

// Bytes is the size of all shards.
func (x *Index) Bytes() (n int64) {
	for _, s := range x.Shards {
		n += s.Bytes
	}
	return n
}

// Has reports whether ref names a chunk of the bundle.
func (x *Index) Has(ref Ref) bool {
	s := x.Shard(ref.Rank)
	return s != nil && int(ref.Chunk) < len(s.Hashes)
}

// Len returns the size of a chunk that the bundle has.
func (x *Index) Len(ref Ref) int {
	_, length := Extent(x.Shard(ref.Rank).Bytes, ref.Chunk)
	return length
}

// Hash returns the hash of a chunk that the bundle has.
func (x *Index) Hash(ref Ref) Hash { return x.Shard(ref.Rank).Hashes[ref.Chunk] }

func (x *Index) mismatch(ref Ref) error {
	return corrupt("%s does not match its hash", x.describe(ref))
}

// describe names a chunk and the regions in it, for an error.
func (x *Index) describe(ref Ref) string {
	const most = 4
	s := x.Shard(ref.Rank)
	start, length := Extent(s.Bytes, ref.Chunk)
	var names []string
	for _, r := range s.Regions {
		if max(r.Offset, start) < min(r.Offset+r.Bytes, start+int64(length)) {
			names = append(names, strconv.Quote(r.Name))
		}
	}
	if len(names) > most {
		names = append(names[:most], fmt.Sprint(len(names)-most, " more"))
	} else if len(names) == 0 {
		return ref.String()
	}
	return fmt.Sprintf("%v (in %s)", ref, strings.Join(names, ", "))
}
