package bundle

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"strings"
	"testing"
	"testing/iotest"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func manyRegions(id uint64) *Index {
	x := &Index{ID: id, Run: "run"}
	for rank := range uint32(2) {
		s := Shard{Rank: rank, Bytes: 5000, Hashes: []Hash{{byte(id)}}}
		for i := range s.Bytes {
			s.Regions = append(s.Regions, Region{Name: fmt.Sprint("patch/", rank, "/", i), Offset: i, Bytes: 1, Description: strings.Repeat("d", int(i%3))})
		}
		s.Regions[7].Name = strings.Repeat("long", pieceBytes)
		x.Shards = append(x.Shards, s)
	}
	return x
}

func TestIndexesShareTheRegionsThatAreTheSame(t *testing.T) {
	first, second := manyRegions(1), manyRegions(2)
	second.Shards[1].Regions[4000].Bytes = 0
	a, err := DecodeIndex(first.Encode())
	require.NoError(t, err)
	b, err := DecodeIndex(second.Encode())
	require.NoError(t, err)
	assert.Equal(t, []*Index{first, second}, []*Index{a, b})
	assert.Same(t, &a.Shards[0].Regions[0], &b.Shards[0].Regions[0])

	second.Shards[0].Bytes--
	_, err = DecodeIndex(second.Encode())
	assert.ErrorIs(t, err, ErrCorrupt, "regions that are known must still fit")
	assert.Equal(t, first, a)
}

func TestAnIndexIsReadFromAStream(t *testing.T) {
	x := manyRegions(3)
	encoded := x.Encode()
	require.EqualValues(t, len(encoded), x.EncodedBytes())
	stream := bytes.NewReader(append(encoded, "next"...))
	got, err := ReadIndex(iotest.HalfReader(stream), len(encoded))
	require.NoError(t, err)
	assert.Equal(t, x, got)
	assert.Equal(t, len("next"), stream.Len())

	broken := errors.New("broken")
	for _, cut := range []int{0, 3, 70, 2 * pieceBytes, len(encoded) - 1} {
		_, err = ReadIndex(bytes.NewReader(encoded), cut)
		assert.ErrorIs(t, err, ErrCorrupt)
		_, err = ReadIndex(io.MultiReader(bytes.NewReader(encoded[:cut]), iotest.ErrReader(broken)), len(encoded))
		assert.Equal(t, broken, err)
	}
}
