package bundle

import (
	"bytes"
	"testing"

	"github.com/stretchr/testify/require"

	"halyard.example/kedge/internal/format/codec"
)

func TestPackStoresOnlyWhatDecodesToTheChunk(t *testing.T) {
	data := bytes.Repeat([]byte("ocean"), 1000)
	x := &Index{Shards: []Shard{{Bytes: int64(len(data)), Hashes: []Hash{Sum(data)}}}}
	p, err := x.Pack(Ref{}, nil, data)
	require.NoError(t, err)
	require.NoError(t, p.Fallback)
	require.Less(t, len(p.Stored), len(data))
	_, err = x.Pack(Ref{}, nil, bytes.ToUpper(data))
	require.ErrorIs(t, err, ErrCorrupt)

	defer func() { encode = codec.Encode }()
	for name, faulty := range map[string]func(dst, src []byte) ([]byte, codec.ID){
		"does not decode": func(dst, src []byte) ([]byte, codec.ID) {
			stored, id := codec.Encode(dst, src)
			return stored[:len(stored)-1], id
		},
		"does not match": func(dst, src []byte) ([]byte, codec.ID) { return codec.Encode(dst, bytes.ToUpper(src)) },
	} {
		encode = faulty
		p, err := x.Pack(Ref{}, nil, data)
		require.NoError(t, err)
		require.ErrorContains(t, p.Fallback, name)
		require.Equal(t, codec.Raw, p.codec)
		require.Equal(t, data, p.Stored)
	}
}

// Pack is PackInto with a proof of its own.
func (x *Index) Pack(ref Ref, room, data []byte) (Packed, error) {
	return x.PackInto(ref, room, nil, data)
}
