package bundle

import (
	"bytes"
	"encoding/binary"
	"math"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"halyard.example/kedge/internal/format/codec"
)

func TestPackHashesAndShowsEachByteOnce(t *testing.T) {
	var field []byte
	for i := range ChunkBytes / 8 {
		field = binary.LittleEndian.AppendUint64(field, math.Float64bits(math.Sin(float64(i%5000))+float64(i)/1e9))
	}
	noise := make([]byte, ChunkBytes)
	_, _ = rand.NewChaCha8([32]byte{}).Read(noise)
	// Lanes goes through all of the copies before it loses.
	for id, whole := range map[codec.ID][]byte{codec.Lanes: field, codec.Zstd: bytes.Repeat(field[:480_000], 4), codec.Raw: noise} {
		for _, data := range [][]byte{whole, whole[3:], whole[5 : len(whole)-100]} {
			var shown []byte
			sealed, err := Pack(data, nil, func(offset int, piece []byte) {
				require.True(t, offset == len(shown) && offset%64 == 0)
				shown = append(shown, piece...)
			})
			require.NoError(t, err)
			require.True(t, bytes.Equal(data, shown))
			require.Equal(t, id, sealed.form.Codec)
			require.Equal(t, Sum(data), sealed.hash)
			require.Equal(t, Sum(data), Sum(sealed.data).xor(sealed.form.Proof))
		}
	}
}

func TestAProofHoldsOnlyForItsOwnBytesAndChunk(t *testing.T) {
	data := bytes.Repeat([]byte("ocean"), 1000)
	x := &Index{Shards: []Shard{{Bytes: int64(len(data)), Hashes: []Hash{Sum(data)}}}}
	sealed, err := Pack(data, nil, nil)
	require.NoError(t, err)
	p := sealed.Packed()
	_, ok := p.Seal(Sum(bytes.ToUpper(data)))
	require.False(t, ok)

	fromFile, trial := Packed{Form: Form{Length: p.Length, Codec: p.Codec}, Data: p.Data}, make([]byte, len(data))
	again, err := x.Seal(Ref{}, fromFile, trial)
	require.NoError(t, err)
	require.Equal(t, sealed, again)

	p.Data[len(p.Data)/2] ^= 1
	for _, form := range []Form{p.Form, {Length: p.Length, Codec: p.Codec}} {
		_, err := x.Seal(Ref{}, Packed{Form: form, Data: p.Data}, trial)
		require.ErrorIs(t, err, ErrCorrupt)
	}
}
