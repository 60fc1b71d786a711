package agent

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"halyard.example/kedge/internal/format/pb"
)

func TestEveryTierCarriesCompressedBytes(t *testing.T) {
	t.Parallel()
	for name, change := range map[string]func(*Config){"disk": func(*Config) {}, "diskless": diskless} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			s, data := newSite(t), ocean(1)
			owner, partner := s.start("owner", change), s.start("partner", change)
			b := saveAndEnd(t, data, owner, partner)
			usage := partner.Report().Usage
			assert.InEpsilon(t, shardBytes/2, usage.DiskUsed+usage.MemoryUsed, 0.1)
			assert.InEpsilon(t, shardBytes/2, partner.drain(t, &pb.Source{Bundle: b}).StoredBytes, 0.1)

			restored := func(n *node, holders ...*node) *pb.TierBytes {
				got, report, err := n.restore(t, &pb.Source{Bundle: b, Holders: peers(holders...)})
				require.NoError(t, err)
				require.True(t, bytes.Equal(data, got))
				return report.Tiers
			}
			restored(s.start("before"), owner)
			// The second time, the buffer has been unpacked.
			for range 2 {
				assert.EqualValues(t, shardBytes, restored(owner).Memory)
			}
			restored(s.start("after"), owner)
			assert.Empty(t, owner.do(t, &pb.Task{Kind: pb.Task_CHECK, Source: &pb.Source{Bundle: b}}).Error)
			if name == "disk" { // a new agent knows no proofs
				partner.stop()
				partner = s.start("partner")
				restored(s.start("cold"), partner)
				partner.drain(t, &pb.Source{Bundle: b})
				restored(partner)
			}
			assert.Empty(t, blamed(owner, partner))
		})
	}
}

// The attempt is open, so the buffer's compressed chunks may yet be sent.
func TestARestoreLeavesABufferAloneThatIsBeingSaved(t *testing.T) {
	t.Parallel()
	s, data := newSite(t), ocean(1)
	owner, partner := s.start("owner", diskless), s.start("partner", diskless)
	checkpoint(t, owner.open(t, "first", 0, 1), 1, data)
	b := owner.sealed(t, 1)
	for _, n := range []*node{owner, partner} {
		got, _, err := n.restore(t, &pb.Source{Bundle: b})
		require.NoError(t, err)
		require.True(t, bytes.Equal(data, got))
		owner.Obey(&pb.Orders{Partners: peers(partner)})
		partner.until(t, "a copy", holds(b.Id, false))
	}
}

func TestADamagedCompressedChunkIsNeitherServedNorDrained(t *testing.T) {
	t.Parallel()
	s := newSite(t)
	owner, partner := s.start("owner"), s.start("partner")
	b := saveAndEnd(t, ocean(1), owner, partner)
	flip(t, partner.file(t, b.Id), 1)
	for range 2 { // with its proof, and then with none
		assert.True(t, partner.do(t, &pb.Task{Kind: pb.Task_DRAIN, Source: &pb.Source{Bundle: b}, StoreKey: "d/bundle"}).Corrupt)
		spare := s.start(fmt.Sprint("spare", rand.Uint32()))
		assert.True(t, spare.do(t, &pb.Task{Kind: pb.Task_FETCH, Source: &pb.Source{Bundle: b, Holders: peers(partner)}}).Corrupt)
		partner.stop()
		partner = s.start("partner")
	}
}

// A restore unpacks a shard in its buffer, which is then the nearest copy for a drain, a repair and a peer.
func TestWhatARestoreHasUnpackedIsPackedAgain(t *testing.T) {
	t.Parallel()
	for name, change := range map[string]func(*Config){"disk": func(*Config) {}, "diskless": diskless} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			s, data := newSite(t), ocean(1)
			owner, partner, spare := s.start("owner", change), s.start("partner", change), s.start("spare", change)
			b := saveAndEnd(t, data, owner, partner)
			for _, n := range []*node{owner, spare} {
				_, _, err := n.restore(t, &pb.Source{Bundle: b, Holders: peers(partner)})
				require.NoError(t, err)
			}
			heir := s.start("heir", change)
			for n, from := range map[*node]*node{spare: partner, heir: owner} {
				require.Empty(t, n.do(t, &pb.Task{Kind: pb.Task_FETCH, Source: &pb.Source{Bundle: b, Holders: peers(from)}}).Error)
				if name == "disk" {
					assert.InEpsilon(t, shardBytes/2, n.Report().Usage.DiskUsed, 0.1, n.peer.Name)
				}
			}
			for _, n := range []*node{owner, spare, heir} {
				assert.InEpsilon(t, shardBytes/2, n.drain(t, &pb.Source{Bundle: b}).StoredBytes, 0.1, n.peer.Name)
			}
		})
	}
}
