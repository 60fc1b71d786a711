package tier

import (
	"bytes"
	"context"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"halyard.example/kedge/internal/format/bundle"
	"halyard.example/kedge/internal/node/affinity"
)

// Whatever the chunks' sizes, a copy that borrows leaves the lender's chunks alone, reads the same before
// and after it has moved, takes just its packed bytes, and in the end gives back every grant and pin.
func TestALoanIsRepaidToTheByte(t *testing.T) {
	noise := make([]byte, 2*bundle.ChunkBytes)
	_, _ = rand.NewChaCha8([32]byte{}).Read(noise)
	chunks := rapid.SliceOfN(rapid.Custom(func(t *rapid.T) bundle.Sealed {
		length := rapid.IntRange(1, 8).Draw(t, "eighths")*bundle.ChunkBytes/8 - rapid.IntRange(0, 2*Block).Draw(t, "less")
		return bundle.Seal(noise[rapid.IntRange(0, bundle.ChunkBytes).Draw(t, "start"):][:length])
	}), 1, 6)
	rapid.Check(t, func(t *rapid.T) {
		p := NewPool(1<<30, noop)
		defer p.Close()
		own, guest := chunks.Draw(t, "own"), chunks.Draw(t, "guest")
		buffer, err := p.Take(0, int64(len(own))*bundle.ChunkBytes)
		require.NoError(t, err)
		for i := range own {
			own[i] = own[i].CopyTo(buffer.Bytes()[i*bundle.ChunkBytes:])
		}
		var loan Loan
		loan.Add(buffer, own)
		var packed int64
		for _, c := range guest {
			packed += int64(len(c.Bytes()))
		}
		room, broken, k := loan.Bytes(), p.Keep(false), p.Keep(false)
		require.NoError(t, broken.Borrow(&loan, packed, packed))
		broken.Abort()
		loan.TakeBack(broken)
		require.NoError(t, k.Borrow(&loan, packed, packed))
		loan.End()
		for i, c := range guest {
			fill := func(dst []byte) (bundle.Sealed, error) { return c.CopyTo(dst), nil }
			require.NoError(t, k.Put(context.Background(), bundle.Ref{Chunk: uint32(i)}, len(c.Bytes()), fill))
		}
		require.Equal(t, packed, k.Finish())
		require.Equal(t, max(0, packed-room), p.committed())
		verify := func() {
			for i, c := range guest {
				got, release, err := k.Read(bundle.Ref{Chunk: uint32(i)})
				require.NoError(t, err)
				require.True(t, bytes.Equal(c.Bytes(), got.Data))
				release()
			}
		}
		verify()
		for _, c := range own {
			require.Equal(t, c.Hash(), bundle.Sum(c.Bytes()))
		}
		r, err := k.Repay()
		require.NoError(t, err)
		for i := range r.Chunks() {
			require.NoError(t, r.Move(i))
		}
		r.End()
		require.Equal(t, 1, buffer.slab.pins)
		clear(buffer.Bytes())
		verify()
		require.Equal(t, packed, p.committed())
		k.Abort()
		buffer.Release()
		p.Close()
		for u := range uses {
			require.Zero(t, p.ledger.of(u))
		}
	})
}

// Otherwise the copy could never leave the older buffer, nor the other ranks get theirs back.
func TestACopyTakesThePlaceOfANewerBufferThatIsIdle(t *testing.T) {
	p := NewPool(20*Block, noop)
	defer p.Close()
	p.Claim(map[uint32]Claim{0: {Bytes: 8 * Block, NumaNode: affinity.Anywhere}})
	lender, err := p.Take(0, 8*Block)
	require.NoError(t, err)
	defer lender.Release()
	newer, err := p.Take(0, 8*Block)
	require.NoError(t, err)
	newer.Release()
	require.NoError(t, p.Keep(false).Promise(8*Block, 8*Block))
}
