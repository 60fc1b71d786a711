package tier

import (
	"testing"

	"github.com/stretchr/testify/require"

	"halyard.example/kedge/internal/base/sizing"
)

// taken returns a buffer that has its pages, and is no longer pinned.
func taken(t *testing.T, p *Pool, rank uint32, bytes int64) *Buffer {
	b, err := p.Take(rank, bytes)
	require.NoError(t, err)
	require.NoError(t, b.Allocated(t.Context()))
	b.Release()
	return b
}

func TestABufferIsResizedWhereItLies(t *testing.T) {
	p := NewPool(1<<30, noop)
	defer p.Close()
	p.Claim(map[uint32]Claim{0: {}, 1: {}})
	first := taken(t, p, 0, 64<<20)
	first.Bytes()[Block] = 7
	for i, bytes := range []int64{100<<20 + Block, 3 << 20, 80 << 20} {
		b := taken(t, p, 0, bytes)
		require.Len(t, b.Bytes(), int(bytes))
		require.Same(t, &first.Bytes()[0], &b.Bytes()[0])
		require.Equal(t, first.ID()+uint64(i)+1, b.ID())
		require.EqualValues(t, 7, b.Bytes()[Block])
		b.Bytes()[bytes-1] = 1
	}
	require.NotEqual(t, first.ID()>>memfdShift, taken(t, p, 1, Block).ID()>>memfdShift)
}

func TestABufferGrowsAheadOnlyIntoSpareMemory(t *testing.T) {
	const state = 100 * Block
	diskless := sizing.Job{State: 2 * state, Ranks: 2, Keep: 1, Copies: 2, Diskless: true}
	for name, c := range map[string]struct {
		limit, growth, want int64
		job                 sizing.Job
	}{
		"four times its growth":   {10 * state, 10 * Block, 140 * Block, sizing.Job{}},
		"twice its size at most":  {10 * state, 90 * Block, 200 * Block, sizing.Job{}},
		"what the cap leaves":     {430 * Block, 10 * Block, 130 * Block, sizing.Job{}},
		"too little to be of use": {405 * Block, 10 * Block, state, sizing.Job{}},
		"the manual's cap":        {250 * Block, 10 * Block, state, sizing.Job{}},
		"the copies' room":        {sizing.Of(diskless).Buffers * 3 / 2, 10 * Block, state, diskless},
		"beyond the copies' room": {sizing.Of(diskless).Buffers * 3, 10 * Block, 140 * Block, diskless},
	} {
		t.Run(name, func(t *testing.T) {
			p := NewPool(c.limit, noop)
			defer p.Close()
			p.Claim(map[uint32]Claim{0: {Bytes: state}, 1: {Bytes: state}})
			p.Expect(c.job)
			taken(t, p, 0, state)
			taken(t, p, 1, state)
			grown, busy := p.Growth.Ahead(0, state, c.growth)
			require.Equal(t, []bool{c.want > state, false}, []bool{grown, busy})
			require.Len(t, taken(t, p, 0, state).Bytes(), int(c.want))
		})
	}
}

func TestRoomAheadWaitsForItsBufferAndYieldsToOtherRanks(t *testing.T) {
	p := NewPool(50*Block, noop)
	defer p.Close()
	p.Claim(map[uint32]Claim{0: {Bytes: 10 * Block}})
	b, err := p.Take(0, 10*Block)
	require.NoError(t, err)
	grown, busy := p.Growth.Ahead(0, 10*Block, 5*Block)
	require.Equal(t, []bool{false, true}, []bool{grown, busy})
	b.Release()
	grown, _ = p.Growth.Ahead(0, 10*Block, 5*Block)
	require.True(t, grown)

	p.Claim(map[uint32]Claim{0: {Bytes: 10 * Block}, 1: {Bytes: 40 * Block}})
	for rank, bytes := range []int64{10 * Block, 40 * Block} {
		b, err := p.Take(uint32(rank), bytes)
		require.NoError(t, err)
		t.Cleanup(b.Release)
	}
}
