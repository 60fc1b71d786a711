package agent

import (
	"bytes"
	"errors"
	"fmt"
	"os"
	"strings"
	"sync"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"halyard.example/kedge/internal/base/vfs"
	"halyard.example/kedge/internal/format/bundle"
	"halyard.example/kedge/internal/format/pb"
	"halyard.example/kedge/internal/node/snapshot"
)

// hangDisk keeps every new file on a node's disk waiting, until thaw.
func (n *node) hangDisk(t *testing.T) (thaw func()) {
	thawed := make(chan struct{})
	stop := vfs.Observe(func(op vfs.Op) {
		if op.Verb == vfs.Created && strings.HasPrefix(op.Path, n.config.Dir+"/") {
			<-thawed
		}
	})
	thaw = sync.OnceFunc(func() {
		stop()
		close(thawed)
	})
	t.Cleanup(thaw)
	return thaw
}

// Two nodes are each other's only partner.
func TestANodeDoesWithoutADiskThatHangs(t *testing.T) {
	s := newSite(t)
	sick, well := s.start("sick"), s.start("well")
	partner := map[*node]*node{sick: well, well: sick}
	thaw := sick.hangDisk(t)
	ranks := map[*node]snapshot.Rank{sick: sick.open(t, "run", 0, 2), well: well.open(t, "run", 1, 2)}
	save := func(seq uint64) map[*node]*pb.Bundle {
		bundles := map[*node]*pb.Bundle{}
		for n, k := range ranks {
			n.Obey(&pb.Orders{Partners: peers(partner[n])})
			checkpoint(t, k, seq, ocean(seq))
			bundles[n] = n.sealed(t, seq)
		}
		for _, b := range bundles {
			well.until(t, "a synced copy", holds(b.Id, true))
			sick.until(t, "a copy", holds(b.Id, false))
		}
		got, _, err := s.start(fmt.Sprint("reader", seq)).restore(t, &pb.Source{Bundle: bundles[sick], Holders: peers(sick)})
		require.NoError(t, err)
		assert.True(t, bytes.Equal(ocean(seq), got))
		for n := range bundles {
			n.Obey(&pb.Orders{Partners: peers(partner[n]), Runs: outcome("run", &pb.Outcome{Seq: seq, Step: 10 * int64(seq), Id: seq})})
		}
		sick.until(t, "a free buffer", func(*pb.Report) bool {
			h := sick.held.Get(bundles[sick].Id)
			return h == nil || h.Own == nil
		})
		return bundles
	}
	for seq := uint64(1); seq <= 3; seq++ {
		save(seq)
		assert.Contains(t, sick.Report().DiskTrouble, "does not answer")
		assert.Empty(t, well.Report().DiskTrouble)
	}
	thaw()
	sick.until(t, "the end of the stall", func(*pb.Report) bool { return sick.held.Disk.Stalled() == nil })
	sick.until(t, "a synced copy", holds(save(4)[sick].Id, true))
	assert.Empty(t, sick.Report().DiskTrouble)
}

// To open a pipe that has no writer takes for ever.
func TestARestoreGoesAroundItsOwnDiskIfThatHangs(t *testing.T) {
	t.Parallel()
	for _, from := range []string{"partner", "store"} {
		t.Run(from, func(t *testing.T) {
			t.Parallel()
			s := newSaved(t)
			if from == "store" {
				s.source.Holders = peers(s.a)
			}
			for chunk := range bundle.Chunks(shardBytes) {
				s.flipMemory(chunk)
			}
			s.a.evict(s.id())
			path := s.a.file(t, s.id())
			require.NoError(t, errors.Join(unix.Mkfifo(path+"~", 0o600), os.Rename(path+"~", path)))
			t.Cleanup(func() {
				if f, err := os.OpenFile(path, os.O_RDWR, 0); assert.NoError(t, err) {
					f.Close()
				}
			})
			tiers := s.mustRestore(s.a)
			assert.EqualValues(t, shardBytes, map[string]int64{"partner": tiers.Peer, "store": tiers.Store}[from])
			assert.Empty(t, blamed(s.a))
		})
	}
}

func TestARestoreDoesNotWaitBehindARepairThatIsStuck(t *testing.T) {
	s, data := newSite(t), state(1, 20*bundle.ChunkBytes)
	owner, partner, spare := s.start("owner"), s.start("partner"), s.start("spare")
	source := &pb.Source{Bundle: saveAndEnd(t, data, owner, partner), Holders: peers(partner)}
	spare.hangDisk(t)
	spare.Obey(&pb.Orders{Tasks: []*pb.Task{{Id: 1, Kind: pb.Task_FETCH, Source: source}}})
	spare.until(t, "a stall", func(r *pb.Report) bool { return r.DiskTrouble != "" })
	got, _, err := spare.restore(t, source)
	require.NoError(t, err)
	assert.True(t, bytes.Equal(data, got))
}

func TestANodeWithNeitherDiskNorMemoryGivesUpACopyThatTheStoreHas(t *testing.T) {
	t.Parallel()
	s := newSite(t)
	a, b := s.start("a", func(c *Config) { c.Memory = shardBytes * 5 / 4 }), s.start("b")
	a.breakDisk(t)
	a.Obey(&pb.Orders{Partners: peers(b)})
	k := a.open(t, "run", 0, 1)
	checkpoint(t, k, 1, ocean(1))
	saved := a.sealed(t, 1)
	b.until(t, "a synced copy", holds(saved.Id, true))
	a.Obey(&pb.Orders{Partners: peers(b), Runs: outcome("run", &pb.Outcome{Seq: 1, Step: 10, Id: 7, Durable: true}), Dispensable: []uint64{saved.Id}})
	k.Close(true)
	a.until(t, "the withdrawal", func(r *pb.Report) bool { return len(r.Holdings) == 0 })
	got, _, err := a.restore(t, &pb.Source{Bundle: saved, Holders: peers(b)})
	require.NoError(t, err)
	assert.True(t, bytes.Equal(ocean(1), got))
}

// No drain starts on any node while one of them reads the store.
func TestARepairThatWaitsForItsDiskLetsGoOfTheStore(t *testing.T) {
	s := newSaved(t)
	spare := s.start("spare")
	thaw := spare.hangDisk(t)
	source := &pb.Source{Bundle: s.source.Bundle, StoreKey: s.source.StoreKey}
	spare.Obey(&pb.Orders{StoreGranted: true, Tasks: []*pb.Task{{Id: 1, Kind: pb.Task_FETCH, Source: source}}})
	spare.until(t, "a stall", func(r *pb.Report) bool { return r.DiskTrouble != "" })
	spare.until(t, "the end of its turn", func(r *pb.Report) bool { return !r.WantsStore })
	thaw()
	spare.until(t, "a synced copy", holds(s.id(), true))
}
