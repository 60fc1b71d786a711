package bundle

import (
	"bytes"
	"io"
	"slices"
	"testing"
	"testing/iotest"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

// write returns a file that holds shards as ranks 0, 2, 4..., last chunk first.
func write(t testing.TB, compress bool, shards ...[]byte) []byte {
	file, places := Header(42), map[Ref]Place{}
	x := &Index{ID: 42, Run: "run", Seq: 3, Step: -5}
	for i, data := range shards {
		s := Shard{Rank: uint32(2 * i), Bytes: int64(len(data)), Hashes: make([]Hash, Chunks(int64(len(data))))}
		s.Regions = []Region{{Name: "état", File: i == 1, Bytes: s.Bytes}}
		if i == 0 {
			s.Regions[0].Description = "type=|u1\n"
		}
		x.Shards = append(x.Shards, s)
		for _, ref := range slices.Backward(s.Refs()) {
			chunk := Slice(data, ref.Chunk)
			s.Hashes[ref.Chunk] = Sum(chunk)
			p := Raw(chunk)
			if compress {
				packed, err := Pack(chunk, nil, nil)
				require.NoError(t, err)
				p = packed.Packed()
			}
			places[ref], file = Place{int64(len(file)), p.Form}, append(file, p.Data...)
		}
	}
	var buffer bytes.Buffer
	layout := &Layout{x, places}
	err := layout.WriteTail(&buffer)
	tail := buffer.Bytes()
	require.EqualValues(t, len(tail), layout.TailBytes())
	require.NoError(t, err)
	return append(file, tail...)
}

type shardBuffer []byte

func (b shardBuffer) WriteAt(p []byte, offset int64) (int, error) { return copy(b[offset:], p), nil }

func source(file []byte) Source { return At(bytes.NewReader(file), int64(len(file))) }

func readAll(src Source) (root []byte, shards [][]byte, err error) {
	l, err := Open(src)
	if err != nil {
		return nil, nil, err
	}
	for _, s := range l.Index.Shards {
		data := make(shardBuffer, s.Bytes)
		if err := l.ReadShard(src, s.Rank, data); err != nil {
			return nil, nil, err
		}
		shards = append(shards, data)
	}
	return l.Index.Root(), shards, nil
}

var small = [][]byte{bytes.Repeat([]byte("ocean"), 900), {}, {7}}

func TestEveryCopyHasTheSameRootAndBytes(t *testing.T) {
	shards := append(slices.Clone(small), bytes.Repeat([]byte("abc"), ChunkBytes), bytes.Repeat([]byte("xyz"), ChunkBytes/2))
	raw, packed := write(t, false, shards...), write(t, true, shards...)
	assert.Less(t, len(packed), len(raw)/2)
	var roots [][]byte
	for _, file := range [][]byte{raw, packed} {
		root, got, err := readAll(source(file))
		require.NoError(t, err)
		assert.True(t, slices.EqualFunc(shards, got, bytes.Equal))
		roots = append(roots, root)
	}
	assert.Equal(t, roots[0], roots[1])
}

func TestNoFlippedBitOrTruncationGivesWrongBytes(t *testing.T) {
	for _, compress := range []bool{false, true} {
		file := write(t, compress, small...)
		for i := range file {
			_, _, err := readAll(source(file[:i]))
			require.ErrorIs(t, err, ErrCorrupt, "cut at %d", i)

			flipped := slices.Clone(file)
			flipped[i] ^= 1 << (i % 8)
			if _, got, err := readAll(source(flipped)); err == nil {
				require.Equal(t, small, got, "flip at %d", i)
			} else {
				require.ErrorIs(t, err, ErrCorrupt, "flip at %d", i)
			}
		}
	}
}

func TestABrokenStreamIsNotCorruption(t *testing.T) {
	_, err := Open(func(int64, int64) (io.ReadCloser, error) {
		return io.NopCloser(iotest.ErrReader(io.ErrUnexpectedEOF)), nil
	})
	assert.Equal(t, io.ErrUnexpectedEOF, err)
}

func TestALaterVersionIsNotCorruption(t *testing.T) {
	file := write(t, false, small...)
	copy(file[len(file)-16:], le.AppendUint32(le.AppendUint32(nil, version+1), ^uint32(version+1)))
	_, err := Open(source(file))
	assert.ErrorIs(t, err, ErrVersion)
}

func TestNeighboursAreReadTogether(t *testing.T) {
	file := write(t, false, make([]byte, 3*ChunkBytes), []byte("left out"), []byte("last"))
	l, err := Open(source(file))
	require.NoError(t, err)
	var lengths []int64
	err = l.Stream(func(offset, length int64) (io.ReadCloser, error) {
		lengths = append(lengths, length)
		return source(file)(offset, length)
	}, append(l.Index.Shard(4).Refs(), l.Index.Shard(0).Refs()...), 2, func(ref Ref, unpack Unpack) error {
		return unpack(make([]byte, l.Index.Len(ref)))
	})
	require.NoError(t, err)
	assert.Equal(t, []int64{3 * ChunkBytes, 4}, lengths)
}

func TestIndexBytesIsWhatAShardAdds(t *testing.T) {
	l, err := Open(source(write(t, false, small...)))
	require.NoError(t, err)
	require.Equal(t, "type=|u1\n", l.Index.Shards[0].Regions[0].Description)
	bytes := int64(len((&Index{Run: l.Index.Run}).Encode()))
	for _, s := range l.Index.Shards {
		bytes += IndexBytes(s.Regions, s.Bytes)
	}
	require.Len(t, l.Index.Encode(), int(bytes))
}

func FuzzDecodeIndex(f *testing.F) {
	l, err := Open(source(write(f, false, small...)))
	require.NoError(f, err)
	f.Add(l.Index.Encode())
	f.Fuzz(func(t *testing.T, b []byte) {
		if x, err := DecodeIndex(b); err == nil {
			assert.Equal(t, b, x.Encode())
		} else {
			assert.ErrorIs(t, err, ErrCorrupt)
		}
	})
}

func FuzzOpen(f *testing.F) {
	f.Add(write(f, true, small...))
	f.Fuzz(func(t *testing.T, file []byte) {
		if _, shards, err := readAll(source(file)); err == nil {
			assert.Equal(t, small, shards)
		}
	})
}
