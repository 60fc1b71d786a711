package tier

import (
	"testing"

	"github.com/stretchr/testify/require"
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
func offerOnly(t *testing.T, limit int64) (*Pool, *fakeTicket) {
	p, ticket := NewPool(limit, noop), new(fakeTicket)
	t.Cleanup(p.Close)
	p.Claim(map[uint32]int64{0: 4 * Block})
	p.Favour([]uint64{newest.Bundle})
	b, err := p.Take(0, 4*Block)
	require.NoError(t, err)
	b.Label(newest, true)
	b.Release()
	p.Offer(0, 4*Block, ticket, func(b *Buffer) { ticket.buffer = b })
	return p, ticket
}

func TestNewestShardIsOfferedOnlyUnderATightCap(t *testing.T) {
	_, ticket := offerOnly(t, 8*Block)
	require.Nil(t, ticket.buffer)
	p, ticket := offerOnly(t, 5*Block)
	require.NotNil(t, ticket.buffer)
	found, _ := p.Read(newest, make([]byte, 8), 0)
	require.True(t, found)
}

func TestAnOfferCostsNeitherRoomNorItsShard(t *testing.T) {
	p, ticket := offerOnly(t, 5*Block)
	require.NotNil(t, p.Find(newest))
	require.Nil(t, ticket.buffer)

	p, ticket = offerOnly(t, 5*Block)
	_, err := p.Take(1, 4*Block)
	require.NoError(t, err)
	require.Nil(t, ticket.buffer)
}

func TestATakenOfferIsTheRanksAlone(t *testing.T) {
	p, ticket := offerOnly(t, 5*Block)
	ticket.taken = true
	found, _ := p.Read(newest, make([]byte, 8), 0)
	require.False(t, found)
	require.Nil(t, p.Find(newest))
	_, err := p.Take(1, 4*Block)
	require.ErrorIs(t, err, ErrFull)

	ticket.buffer.Redeem()
	ticket.buffer.Release()
	_, err = p.Take(1, 4*Block)
	require.NoError(t, err)
}
