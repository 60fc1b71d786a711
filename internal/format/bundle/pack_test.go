package bundle

import (
	"bytes"
	"testing"

	"github.com/stretchr/testify/require"

	"halyard.example/kedge/internal/format/codec"
)

func TestPackStoresOnlyWhatDecodesToTheChunk(t *testing.T) {
	data := bytes.Repeat([]byte("ocean"), 1000)
	p, err := Seal(data).Pack(nil, nil)
	require.NoError(t, err)
	require.Less(t, len(p.Bytes()), len(data))

	defer func() { encode = codec.Encode }()
	for name, faulty := range map[string]func(dst, src []byte) ([]byte, codec.ID){
		"does not decode": func(dst, src []byte) ([]byte, codec.ID) {
			stored, id := codec.Encode(dst, src)
			return stored[:len(stored)-1], id
		},
		"does not match": func(dst, src []byte) ([]byte, codec.ID) { return codec.Encode(dst, bytes.ToUpper(src)) },
	} {
		encode = faulty
		p, err := Seal(data).Pack(nil, nil)
		require.ErrorContains(t, err, name)
		require.Equal(t, Seal(data), p)
	}
}

func TestAProofHoldsOnlyForItsOwnBytesAndChunk(t *testing.T) {
	data := bytes.Repeat([]byte("ocean"), 1000)
	x := &Index{Shards: []Shard{{Bytes: int64(len(data)), Hashes: []Hash{Sum(data)}}}}
	sealed, err := Seal(data).Pack(nil, nil)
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
