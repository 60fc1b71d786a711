package tier

import (
	"testing"

	"github.com/stretchr/testify/require"

	"halyard.example/kedge/internal/format/pb"
)

func readAhead(p *Pool, key Key) error {
	b, err := p.StageAhead(key, Block)
	if b != nil {
		b.Complete()
		b.Release()
	}
	return err
}

func TestReadingAheadEvictsOnlyTheRanksLastGuess(t *testing.T) {
	p := NewPool(2*Block, func() {})
	defer p.Close()
	require.NoError(t, readAhead(p, Key{1, 0}))
	require.NoError(t, readAhead(p, Key{1, 1}))
	require.ErrorIs(t, readAhead(p, Key{1, 2}), ErrFull)
	require.NoError(t, readAhead(p, Key{2, 1}))
	require.True(t, p.Has(Key{1, 0}) && p.Has(Key{2, 1}))
}

func TestOtherBlocksEvictWhatWasReadAheadOnlyIfTheyMust(t *testing.T) {
	for room, stays := range map[int64]bool{Block: false, 2 * Block: true} {
		p := NewPool(room, func() {})
		require.NoError(t, readAhead(p, Key{1, 0}))
		b, err := p.Stage(Key{9, 0}, Block)
		require.NoError(t, err)
		require.Equal(t, stays, p.Has(Key{1, 0}))
		b.Release()
		p.Close()
	}
}

func TestAGuessForAnotherNodesRankIsSurplusAfterTheFirstCall(t *testing.T) {
	p := NewPool(4*Block, func() {})
	defer p.Close()
	require.NoError(t, readAhead(p, Key{1, 7}))
	p.Claim(map[uint32]Claim{0: {Bytes: Block}})
	require.False(t, p.isSurplus(p.slabs[0]))
	p.AllCalled()
	require.True(t, p.isSurplus(p.slabs[0]))
}

func TestWhatWasKeptForRanksThatHaveMovedOnMakesWay(t *testing.T) {
	p := NewPool(Block, func() {})
	defer p.Close()
	require.NoError(t, readAhead(p, Key{1, 0}))
	require.ErrorIs(t, readAhead(p, Key{2, 1}), ErrFull)
	p.AwaitRanks([]*pb.Span{{First: 1, Count: 1, Stride: 1}}, []Key{{2, 1}})
	require.NoError(t, readAhead(p, Key{2, 1}))
}
