package codec

import (
	"bytes"
	"encoding/binary"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"
)

// witnessed is Pack, and also returns the chunk as the observer saw it. It calls meddle after each piece of that.
func witnessed(t *testing.T, room, src []byte, meddle func(offset int)) (original, encoded []byte, id ID, err error) {
	var seen []byte
	encoded, id, err = Pack(room, src, Thorough, Observer{
		Original: func(offset int, piece []byte) {
			original = append(original[:offset], piece...)
			meddle(offset)
		},
		Encoded: func(offset int, piece []byte) { seen = append(seen[:offset], piece...) },
	})
	require.True(t, id == Raw || bytes.Equal(encoded, seen))
	return original, encoded, id, err
}

func TestPackIsEncode(t *testing.T) {
	for _, s := range examples() {
		for _, data := range [][]byte{s.data, s.data[:100], s.data[1:5000], s.data[:tileBytes], s.data[:3*tileBytes+9]} {
			original, encoded, id, err := witnessed(t, nil, data, func(int) {})
			require.NoError(t, err, s.name)
			want, wantID := Encode(nil, data)
			require.True(t, id == wantID && bytes.Equal(want, encoded) && bytes.Equal(data, original), s.name)
		}
	}
}

func TestPackStoresOnlyWhatDecodesToTheChunk(t *testing.T) {
	data, own := bytesOf(binary.LittleEndian, waves[float64](chunkBytes/8, 0.01)), best
	defer func() { best = own }()
	for name, fault := range map[string]func(b *block, out []byte){
		"does not decode": func(b *block, _ []byte) { b.order = maxOrder + 1 }, // in the next block's head
		"does not match":  func(b *block, out []byte) { out[b.groups()] ^= 1 },
	} {
		for _, number := range []int{20, chunkBytes/8/blockWords - 4} {
			best.wide.pack = func(b *block, out []byte) {
				if own.wide.pack(b, out); b.from/blockWords&^1 == number {
					fault(b, out)
				}
			}
			original, _, id, err := witnessed(t, nil, data, func(int) {})
			require.ErrorContains(t, err, name)
			require.True(t, id == Raw && bytes.Equal(data, original))
		}
	}
	best = own
	text := bytes.Repeat([]byte("ocean"), 1000)
	for _, data := range [][]byte{text, data[3:]} {
		good, id := Encode(nil, data)
		finish := func(encoded []byte) error {
			w, ignore := takeWorkspace(), func(int, []byte) {}
			defer w.release()
			c := check{w: w, src: data}
			c.finish(encoded, id, Observer{ignore, ignore})
			return c.err
		}
		require.NoError(t, finish(good))
		require.ErrorIs(t, finish(good[:len(good)-1]), errDamaged)
		require.ErrorIs(t, finish(append(good, 0)), errDamaged)
		for _, at := range []int{0, len(data) / 2, len(data) - 600, len(data) - 1} {
			data[at] ^= 1
			require.ErrorIs(t, finish(good), errDiffers)
			data[at] ^= 1
		}
	}
}

func TestAFlippedBitNeverPartsAChunkFromItsEncoding(t *testing.T) {
	random, room, decoded, failures := rand.New(rand.NewPCG(7, 8)), make([]byte, chunkBytes), make([]byte, chunkBytes), 0
	smooth := bytesOf(binary.LittleEndian, waves[float64](chunkBytes/8, 0))
	for range 100 {
		data := bytes.Clone(smooth)
		original, encoded, id, err := witnessed(t, room, data, func(offset int) {
			if offset == chunkBytes/2 {
				data[offset+random.IntN(2*tileBytes)] ^= 1
			}
		})
		if err != nil {
			require.True(t, id == Raw && bytes.Equal(data, original))
			failures++
			continue
		}
		require.NoError(t, Decode(decoded, encoded, id))
		require.True(t, bytes.Equal(original, decoded))
	}
	require.NotZero(t, failures)
}

// The format allows strides that the encoder never picks, and a block may be the first to look so far back.
func TestGuessesMayReachBeyondTheWindow(t *testing.T) {
	for seed := range uint64(12) {
		random, l := rand.New(rand.NewPCG(9, seed)), layout{width: 4 + 4*int(seed%2), skip: int(seed % 3)}
		data, out := bytesOf(binary.LittleEndian, rough(random, chunkBytes/8)), make([]byte, 2*chunkBytes)
		size, ok := new(workspace).encodeLanes(out, data, l, func(b *block, _ []byte) {
			if b.model = (model{stride: minStride}); random.IntN(10) == 0 {
				b.stride += random.IntN(min(b.from+1, 1<<16-minStride))
			}
			b.reach = min(1+random.IntN(maxReach), b.from/b.stride)
		}, func([]byte) {})
		require.True(t, ok)
		forgetIdle()
		requireDecodes(t, data, out[:size], Lanes)
	}
}
