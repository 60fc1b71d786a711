package tier

import (
	"testing"

	"github.com/stretchr/testify/require"

	"halyard.example/kedge/internal/format/bundle"
	"halyard.example/kedge/internal/format/codec"
	"halyard.example/kedge/internal/node/affinity"
)

type fakeTicket struct {
	buffer *Buffer
	taken  bool
}

func (t *fakeTicket) Taken() bool { return t.taken }

func (t *fakeTicket) Withdraw() bool {
	if !t.taken {
		t.buffer = nil
	}
	return !t.taken
}

var newest = Key{Bundle: 1}

// offerOnly returns a pool whose one buffer holds the newest checkpoint, and asks it for an offer.
func offerOnly(t *testing.T) (*Pool, *fakeTicket) {
	p, ticket := NewPool(5*Block, noop), new(fakeTicket)
	t.Cleanup(p.Close)
	p.Claim(map[uint32]Claim{0: {4 * Block, affinity.Anywhere}})
	b, err := p.Take(0, 4*Block)
	require.NoError(t, err)
	require.NoError(t, b.Allocated(t.Context()))
	b.Label(newest, nil)
	b.Release()
	p.Offer(0, 4*Block, ticket, func(b *Buffer) { ticket.buffer = b })
	return p, ticket
}

func TestOnlyABufferThatHasItsPagesIsOffered(t *testing.T) {
	p, ticket := offerOnly(t)
	require.NotNil(t, ticket.buffer)
	require.NoError(t, read(p, newest, 0))

	p.Withdraw(ticket)
	p.slabs[0].touched = newTouching(Block, Block, nil, nil)
	p.Offer(0, 4*Block, ticket, func(b *Buffer) { ticket.buffer = b })
	require.Nil(t, ticket.buffer)
}

func TestAnOfferCostsNeitherRoomNorItsShard(t *testing.T) {
	p, ticket := offerOnly(t)
	_, err := p.Stage(newest, 4*Block)
	require.NoError(t, err)
	require.NoError(t, read(p, newest, 0))
	require.Nil(t, ticket.buffer)

	p, ticket = offerOnly(t)
	_, err = p.Take(1, 4*Block)
	require.NoError(t, err)
	require.Nil(t, ticket.buffer)
}

func TestATakenOfferIsTheRanksAlone(t *testing.T) {
	p, ticket := offerOnly(t)
	ticket.taken = true
	ticket.buffer.Bytes()[0] = 1
	require.ErrorIs(t, read(p, newest, 0), ErrAbsent)
	_, err := p.Stage(newest, 4*Block)
	require.ErrorIs(t, err, ErrFull)
	_, err = p.Take(1, 4*Block)
	require.ErrorIs(t, err, ErrFull)

	ticket.buffer.Redeem()
	ticket.buffer.Release()
	_, err = p.Take(1, 4*Block)
	require.NoError(t, err)
}

func TestACompressedShardIsUnpackedWhereItLiesOnlyOnceNobodyUsesIt(t *testing.T) {
	p := NewPool(1<<30, noop)
	defer p.Close()
	sending, err := p.Take(0, Block)
	require.NoError(t, err)
	sending.Label(newest, []bundle.Form{{Length: 1, Codec: codec.Zstd}})
	for _, same := range []bool{false, true} {
		staged, err := p.Stage(newest, Block)
		require.NoError(t, err)
		require.Equal(t, same, staged.ID() == sending.ID())
		require.Equal(t, !same, p.Has(newest))
		staged.Complete()
		require.True(t, p.Has(newest))
		staged.Release()
		if !same {
			sending.Release()
		}
	}
}
