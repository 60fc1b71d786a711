package stored

import (
	"bytes"
	"crypto/rand"
	"testing"

	"github.com/stretchr/testify/require"

	"halyard.example/kedge/internal/format/bundle"
)

func TestTwoCopiesOfABundleAreTheSameFile(t *testing.T) {
	layout, file := &bundle.Layout{Index: &bundle.Index{ID: 7, Run: "run"}, Places: map[bundle.Ref]bundle.Place{}}, bundle.Header(7)
	for rank := range uint32(64) {
		chunk := make([]byte, 1+int(rank%2)*(bundle.ChunkBytes/4)) // the small ones would overtake the large
		_, _ = rand.Read(chunk)
		shard := bundle.Shard{Rank: rank, Bytes: int64(len(chunk)), Hashes: []bundle.Hash{bundle.Sum(chunk)}}
		layout.Index.Shards = append(layout.Index.Shards, shard)
		layout.Places[shard.Refs()[0]], file = bundle.Place{Offset: int64(len(file)), Form: bundle.Raw(chunk).Form}, append(file, chunk...)
	}
	copyBy := func(workers int) ([]byte, error) {
		var out bytes.Buffer
		err := repack(layout, bundle.At(bytes.NewReader(file), int64(len(file))), &out, 7, workers, func(int64) {})
		return out.Bytes(), err
	}
	alone, err := copyBy(1)
	require.NoError(t, err)
	together, err := copyBy(8)
	require.NoError(t, err)
	require.True(t, bytes.Equal(alone, together))

	file[len(file)/2] ^= 1
	_, err = copyBy(8)
	require.ErrorIs(t, err, bundle.ErrCorrupt, "a damaged chunk ends the turns of those after it")
}
