package agent

import (
	"bytes"
	"context"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"halyard.example/kedge/internal/format/pb"
	"halyard.example/kedge/internal/node/snapshot"
	"halyard.example/kedge/internal/node/tier"
	"halyard.example/kedge/internal/node/transfer"
)

// tight is what package need asks for, in states, for shards that pack to 0.52.
const tight = 2.71

func states(n float64) func(*Config) {
	return func(c *Config) { c.Diskless, c.Keep, c.Memory = true, 1, int64(n*shardBytes) }
}

// pair is two diskless partners with a rank each. The test is their leader.
type pair struct {
	nodes  [2]*node
	ranks  [2]snapshot.Rank
	orders []*pb.RunOrders
}

func newPair(t *testing.T, memory float64) *pair {
	s, p := newSite(t), &pair{}
	for i, name := range []string{"a", "b"} {
		p.nodes[i] = s.start(name, states(memory))
		p.ranks[i] = p.nodes[i].open(t, "run", uint32(i), 2)
	}
	p.obey(func(int, *pb.Orders) {})
	return p
}

func (p *pair) obey(more func(i int, o *pb.Orders)) {
	for i, n := range p.nodes {
		o := &pb.Orders{Partners: peers(p.nodes[1-i]), Copies: 2, Runs: p.orders}
		more(i, o)
		n.Obey(o)
	}
}

func (p *pair) call(t *testing.T, i int, seq uint64, data []byte) *pb.Bundle {
	r := request(seq, len(data))
	r.Required = true
	c, err := p.ranks[i].Begin(timeout(t), r)
	require.NoError(t, err)
	fill(c, data)
	return p.nodes[i].sealed(t, seq)
}

// copy has one node call only once the other has sealed, and returns when each holds both bundles.
func (p *pair) copy(t *testing.T, seq uint64) (b [2]*pb.Bundle) {
	for _, i := range []uint64{seq % 2, 1 - seq%2} {
		b[i] = p.call(t, int(i), seq, ocean(2*seq+i))
	}
	for i, n := range p.nodes {
		n.until(t, "the partner's copy", holds(b[1-i].Id, false))
	}
	return b
}

func (p *pair) saved(seq uint64) {
	p.orders = outcome("run", &pb.Outcome{Seq: seq, Step: int64(10 * seq), Id: seq})
}

// verify reads every chunk of every copy, as a peer would.
func (p *pair) verify(t *testing.T) {
	for _, n := range p.nodes {
		r := n.Report()
		require.LessOrEqual(t, r.Usage.MemoryUsed, r.Usage.MemoryCap)
		for _, h := range r.Holdings {
			for _, ref := range n.held.Get(h.Bundle).Index.Refs() {
				_, release, err := n.held.Read(t.Context(), h.Bundle, ref, true)
				require.NoError(t, err)
				release()
			}
		}
	}
}

func TestTwoPartnersSaveBesideADrainInLittleMemory(t *testing.T) {
	t.Parallel()
	p := newPair(t, tight)
	var last [2]*pb.Bundle
	for seq := uint64(1); seq < 10; seq++ {
		b := p.copy(t, seq)
		p.verify(t)
		p.saved(seq)
		p.obey(func(i int, o *pb.Orders) {
			if o.Drop = []uint64{last[1-i].GetId()}; seq > 2 { // the first stays in the drain
				o.Drop = append(o.Drop, last[i].Id)
			}
		})
		p.verify(t)
		last = b
	}
	for i, n := range p.nodes {
		assert.Len(t, n.Report().Holdings, 3)
		p.ranks[i].Close(true)
	}
	got, _, err := p.nodes[1].restore(t, &pb.Source{Bundle: last[0]})
	require.NoError(t, err)
	assert.True(t, bytes.Equal(ocean(18), got))
}

func refusesAPeer(r *pb.Report) bool { return r.Usage.Refusals > r.Usage.OwnRefusals }

// The copy would fit in the buffer, but could never leave it.
func TestACopyThatWouldLeaveNoRoomForARestoreIsRefused(t *testing.T) {
	t.Parallel()
	p := newPair(t, tight)
	pinned := p.copy(t, 1)
	p.saved(1)
	p.obey(func(_ int, o *pb.Orders) { o.Lasting = []uint64{pinned[0].Id, pinned[1].Id} })
	b := p.call(t, 0, 2, ocean(4))
	p.call(t, 1, 2, ocean(5))
	assert.False(t, holds(b.Id, false)(p.nodes[1].until(t, "a refusal", refusesAPeer)))
	p.obey(func(int, *pb.Orders) {})
	p.nodes[1].until(t, "the copy", holds(b.Id, false))
	p.verify(t)
}

func TestStateThatStopsCompressingCostsNoSavedCopy(t *testing.T) {
	t.Parallel()
	p := newPair(t, tight)
	saved := p.copy(t, 1)
	p.saved(1)
	p.obey(func(int, *pb.Orders) {})
	noise := []uint64{p.call(t, 0, 2, state(1, shardBytes)).Id, p.call(t, 1, 2, state(2, shardBytes)).Id}
	for _, n := range p.nodes {
		r := n.until(t, "a refusal", refusesAPeer)
		assert.True(t, holds(saved[0].Id, false)(r) && holds(saved[1].Id, false)(r))
	}
	p.orders = outcome("run", &pb.Outcome{Seq: 2, Skip: &pb.Skip{Cause: "partner"}})
	p.obey(func(_ int, o *pb.Orders) { o.Drop = noise })
	p.copy(t, 3)
	p.verify(t)
}

func TestAHedgeIsTakenOnlyIntoSpareRoom(t *testing.T) {
	t.Parallel()
	for memory, want := range map[float64]error{tight: tier.ErrFull, 4: nil} {
		p := newPair(t, memory)
		p.copy(t, 1)
		p.saved(1)
		p.obey(func(int, *pb.Orders) {})
		p.call(t, 0, 2, ocean(4))
		hedge := transfer.Offer{Bundle: 1, Run: transfer.RunOf("run"), Seq: 2, Packed: shardBytes / 2, State: shardBytes, Hedge: true}
		_, err := p.nodes[0].held.Receive(timeout(t), hedge)
		assert.ErrorIs(t, err, want)
		assert.False(t, refusesAPeer(p.nodes[0].Report()))
	}
}

func TestOneBufferDrainsStraightToTheStore(t *testing.T) {
	t.Parallel()
	a := newSite(t).start("a", states(1.25))
	p := &pair{nodes: [2]*node{a}, ranks: [2]snapshot.Rank{a.open(t, "run", 0, 1)}}
	for seq := uint64(1); seq < 4; seq++ {
		b := p.call(t, 0, seq, ocean(seq))
		assert.InEpsilon(t, shardBytes/2, a.drain(t, &pb.Source{Bundle: b}).StoredBytes, 0.1)
		p.saved(seq)
		a.Obey(&pb.Orders{Runs: p.orders})
		require.True(t, holds(b.Id, false)(a.Report()))
		a.Obey(&pb.Orders{Runs: p.orders, Dispensable: []uint64{b.Id}})
	}
}

func TestACallJustAfterASaveTakesNoSecondBuffer(t *testing.T) {
	t.Parallel()
	p := newPair(t, 10)
	var last [2]*pb.Bundle
	for seq := uint64(1); seq < 6; seq++ {
		b := p.copy(t, seq)
		p.saved(seq)
		p.obey(func(_ int, o *pb.Orders) { o.Drop = []uint64{last[0].GetId(), last[1].GetId()} })
		last = b
		for _, n := range p.nodes {
			require.Less(t, float64(n.Report().Usage.MemoryUsed), tight*shardBytes)
		}
	}
}

func TestAnOfferWaitsUntilTheNodesOwnSnapshotIsPacked(t *testing.T) {
	t.Parallel()
	p := newPair(t, 10)
	impatient, cancel := context.WithCancel(t.Context())
	cancel()
	offer := func(run string, seq uint64) error {
		_, err := p.nodes[0].held.Receive(impatient, transfer.Offer{Bundle: seq, Run: transfer.RunOf(run), Seq: seq, Packed: 1, State: 1})
		return err
	}
	require.ErrorIs(t, offer("run", 1), context.Canceled)
	require.NoError(t, offer("another", 1))
	c, err := p.ranks[0].Begin(timeout(t), request(1, shardBytes))
	require.NoError(t, err)
	require.ErrorIs(t, offer("run", 1), context.Canceled)
	fill(c, ocean(1))
	p.nodes[0].sealed(t, 1)
	require.NoError(t, offer("run", 1))
	require.ErrorIs(t, offer("run", 2), context.Canceled)
	p.ranks[0].Close(true)
	require.NoError(t, offer("run", 2))
}
