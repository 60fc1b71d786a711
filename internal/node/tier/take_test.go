package tier

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestAHeldBufferNeverCostsACall(t *testing.T) {
	p := NewPool(10*Block, noop)
	defer p.Close()
	_, release := p.Prepare(0, 7*Block)
	p.Claim(map[uint32]Claim{0: {Bytes: Block}, 1: {Bytes: 7 * Block}})
	_, err := p.Take(0, Block)
	require.ErrorIs(t, err, ErrFull, "it would pin the room that rank 1 needs for the same call")
	release()
	for rank, bytes := range []int64{Block, 7 * Block} {
		b, err := p.Take(uint32(rank), bytes)
		require.NoError(t, err)
		t.Cleanup(b.Release)
	}
}
