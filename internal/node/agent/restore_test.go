package agent

import (
	"bytes"
	"fmt"
	"math"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"halyard.example/kedge/internal/base/errcode"
	"halyard.example/kedge/internal/format/bundle"
	"halyard.example/kedge/internal/format/pb"
	"halyard.example/kedge/internal/node/tier"
)

// saved is one bundle in a's memory, on the disks of a and b, and in the store.
type saved struct {
	*site
	a, b   *node
	data   []byte
	source *pb.Source
	stored string
}

func newSaved(t *testing.T) *saved {
	s := &saved{site: newSite(t), data: state(1, shardBytes)}
	s.a, s.b = s.start("a"), s.start("b")
	s.source = &pb.Source{Bundle: saveAndEnd(t, s.data, s.a, s.b), Holders: peers(s.a, s.b)}
	s.b.evict(s.id())
	report := s.a.do(t, &pb.Task{Kind: pb.Task_DRAIN, Source: s.source, StoreKey: "c/bundle"})
	require.Empty(t, report.Error)
	s.source.StoreKey, s.stored = "c/bundle", filepath.Join(s.dir, "store", "c", "bundle")
	info, err := os.Stat(s.stored)
	require.NoError(t, err)
	require.Equal(t, info.Size(), report.StoredBytes)
	return s
}

func (s *saved) id() uint64 { return s.source.Bundle.Id }

func (s *saved) flipMemory(chunk int) {
	buffer, err := s.a.held.Pool.Stage(tier.Key{Bundle: s.id()}, shardBytes)
	require.NoError(s.t, err)
	defer buffer.Release()
	buffer.Bytes()[chunk*bundle.ChunkBytes] ^= 1
}

// flipStore changes the chunk wherever the drain put it.
func (s *saved) flipStore(chunk uint32) {
	layout, err := bundle.Open(bundle.InStore(s.t.Context(), s.a.store, s.source.StoreKey))
	require.NoError(s.t, err)
	file, err := os.ReadFile(s.stored)
	require.NoError(s.t, err)
	file[layout.Places[bundle.Ref{Chunk: chunk}].Offset+100] ^= 1
	require.NoError(s.t, os.WriteFile(s.stored, file, 0o600))
}

func (s *saved) mustRestore(n *node) *pb.TierBytes {
	s.t.Helper()
	data, report, err := n.restore(s.t, s.source)
	require.NoError(s.t, err)
	require.True(s.t, bytes.Equal(s.data, data))
	return report.Tiers
}

func blamed(nodes ...*node) (names []string) {
	for _, n := range nodes {
		for _, d := range n.Report().Damage {
			names = append(names, d.Node)
		}
	}
	slices.Sort(names)
	return slices.Compact(names)
}

// Every combination of bad copies of one chunk: it comes from the first good
// tier, the rest from memory, and exactly the bad copies that were read are reported.
func TestEachChunkComesFromTheFastestGoodTier(t *testing.T) {
	t.Parallel()
	for bad := range 16 {
		t.Run(fmt.Sprintf("%04b", bad), func(t *testing.T) {
			t.Parallel()
			s := newSaved(t)
			s.a.sources.HedgeDelay = patience // however busy the machine's disk is
			spoil := []func(){
				func() { s.flipMemory(1) },
				func() { flip(t, s.a.file(t, s.id()), 1) },
				func() { flip(t, s.b.file(t, s.id()), 1) },
				func() { s.flipStore(1) },
			}
			good := len(spoil)
			for i := len(spoil) - 1; i >= 0; i-- {
				if bad&(1<<i) != 0 {
					spoil[i]()
				} else {
					good = i
				}
			}
			if good == len(spoil) {
				_, report, err := s.a.restore(t, s.source)
				assert.Equal(t, errcode.Lost, errcode.CodeOf(err))
				assert.Equal(t, s.id(), report.CorruptBundle)
			} else {
				want := [4]int64{shardBytes - bundle.ChunkBytes}
				want[good] += bundle.ChunkBytes
				got := s.mustRestore(s.a)
				assert.Equal(t, want, [4]int64{got.Memory, got.Disk, got.Peer, got.Store})
			}
			assert.Equal(t, [][]string{nil, {"a"}, {"a"}, {"a", "b"}, {"", "a", "b"}}[good], blamed(s.a, s.b))
		})
	}
}

func TestANodeReportsItsDamagedCopyUntilItIsMended(t *testing.T) {
	t.Parallel()
	for name, spoil := range map[string]func(*saved){
		"memory": func(s *saved) { s.flipMemory(1) },
		"disk":   func(s *saved) { s.a.evict(s.id()); flip(s.t, s.a.file(s.t, s.id()), 1) },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			s := newSaved(t)
			spoil(s)
			require.True(t, s.a.do(t, &pb.Task{Kind: pb.Task_CHECK, Source: s.source}).Corrupt)
			s.a.Obey(&pb.Orders{DamageSeen: math.MaxUint64})
			require.Equal(t, []string{"a"}, blamed(s.a))
			require.Empty(t, s.a.do(t, &pb.Task{Kind: pb.Task_FETCH, Source: s.source}).Error)
			require.Empty(t, blamed(s.a))
		})
	}
}

func TestGoodChunksOfBadCopiesAddUp(t *testing.T) {
	t.Parallel()
	s := newSaved(t)
	s.a.evict(s.id())
	s.source.StoreKey = ""
	for ref, place := range s.b.held.Get(s.id()).File.Places {
		if place.Offset == tier.Block {
			flip(t, s.a.file(t, s.id()), int(ref.Chunk))
			require.NoError(t, os.Truncate(s.b.file(t, s.id()), tier.Block+tier.Round(int64(place.Length))+77))
		}
	}
	assert.EqualValues(t, shardBytes, s.mustRestore(s.start("c")).Peer)
}

func TestAnUnreachableCopyIsNotCalledCorrupt(t *testing.T) {
	t.Parallel()
	s := newSaved(t)
	s.source.StoreKey = ""
	s.a.stop()
	flip(t, s.b.file(t, s.id()), 0)
	_, report, err := s.start("c", func(c *Config) { c.RestoreWait = 500 * time.Millisecond }).restore(t, s.source)
	assert.Equal(t, errcode.Unreachable, errcode.CodeOf(err))
	assert.Zero(t, report.CorruptBundle)
}

func TestAStoreThatCannotBeReadEndsTheRestore(t *testing.T) {
	t.Parallel()
	s := newSaved(t)
	s.source.Holders = nil
	c := s.start("c", func(c *Config) { c.RestoreWait = 500 * time.Millisecond })
	require.NoError(t, os.Rename(c.config.Store, c.config.Store+"-unmounted"))
	_, _, err := c.restore(t, s.source)
	assert.Equal(t, errcode.Unreachable, errcode.CodeOf(err))
}

func TestAFrozenHolderIsGoneAround(t *testing.T) {
	t.Parallel()
	s := newSaved(t)
	s.source.Holders = []*pb.Peer{frozen(t), s.b.peer}
	c := s.start("c")
	assert.EqualValues(t, shardBytes, s.mustRestore(c).Peer)
	assert.Zero(t, c.sources.StoreRead.Load())
}

func TestTheStoreIsReadOnceAndOnlyWhenGranted(t *testing.T) {
	t.Parallel()
	s := newSaved(t)
	s.source.Holders = nil
	c := s.start("c")
	c.Obey(&pb.Orders{Tasks: []*pb.Task{{Id: 1, Kind: pb.Task_STAGE, Source: s.source, Ranks: s.source.Bundle.Ranks}}})
	assert.Zero(t, c.until(t, "a request", (*pb.Report).GetWantsStore).Usage.StoreRead)
	assert.EqualValues(t, shardBytes, s.mustRestore(c).Store)
	assert.InDelta(t, shardBytes, c.sources.StoreRead.Load(), 1000)
	c.until(t, "the end of the request", func(r *pb.Report) bool { return !r.WantsStore })
}

func TestAnotherBundleInTheStoreIsRefused(t *testing.T) {
	t.Parallel()
	s := newSaved(t)
	s.source.Holders = nil
	require.NoError(t, os.Rename(newSaved(t).stored, s.stored))
	_, _, err := s.start("c").restore(t, s.source)
	assert.Equal(t, errcode.Lost, errcode.CodeOf(err))
}

func TestAStagedShardIsRestoredFromMemory(t *testing.T) {
	t.Parallel()
	s := newSaved(t)
	c := s.start("c", func(c *Config) { c.Memory = tier.Round(shardBytes) })
	require.Empty(t, c.do(t, &pb.Task{Kind: pb.Task_STAGE, Source: s.source, Ranks: s.source.Bundle.Ranks}).Error)
	assert.EqualValues(t, shardBytes, s.mustRestore(c).Memory)
	assert.Empty(t, c.Report().Holdings)
}

func TestCheckFindsDamageAndFetchMendsIt(t *testing.T) {
	t.Parallel()
	for name, spoil := range map[string]func(s *saved, path string) error{
		"memory":    func(s *saved, _ string) error { s.flipMemory(2); return nil },
		"a chunk":   func(s *saved, path string) error { s.a.evict(s.id()); flip(s.t, path, 0); return nil },
		"the index": func(_ *saved, path string) error { return os.Truncate(path, tier.Block+tier.Round(shardBytes)) },
		"deleted":   func(_ *saved, path string) error { return os.Remove(path) },
		"swapped": func(s *saved, path string) error {
			other := saveAndEnd(s.t, state(2, shardBytes), s.start("c"), s.b)
			return os.Rename(s.b.file(s.t, other.Id), path)
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			s := newSaved(t)
			do := func(kind pb.Task_Kind) *pb.TaskReport { return s.a.do(t, &pb.Task{Kind: kind, Source: s.source}) }
			require.Empty(t, do(pb.Task_CHECK).Error)
			require.NoError(t, spoil(s, s.a.file(t, s.id())))
			assert.True(t, do(pb.Task_CHECK).Corrupt)
			assert.Equal(t, []string{"a"}, blamed(s.a))
			require.Empty(t, do(pb.Task_FETCH).Error)
			assert.Empty(t, do(pb.Task_CHECK).Error)
			s.a.file(t, s.id())
		})
	}
}

func TestADrainMendsTheStoreFromGoodChunks(t *testing.T) {
	t.Parallel()
	s := newSaved(t)
	do := func(kind pb.Task_Kind) *pb.TaskReport {
		return s.b.do(t, &pb.Task{Kind: kind, Source: s.source, StoreKey: s.source.StoreKey})
	}
	s.flipStore(0)
	flip(t, s.b.file(t, s.id()), 1)
	assert.True(t, do(pb.Task_CHECK_STORE).Corrupt)
	require.Empty(t, do(pb.Task_DRAIN).Error)
	assert.Empty(t, do(pb.Task_CHECK_STORE).Error)
}

func TestADrainWithNoGoodChunkWritesNothing(t *testing.T) {
	t.Parallel()
	s := newSaved(t)
	flip(t, s.b.file(t, s.id()), 1)
	report := s.b.do(t, &pb.Task{Kind: pb.Task_DRAIN, Source: &pb.Source{Bundle: s.source.Bundle}, StoreKey: "c/second"})
	assert.True(t, report.Corrupt)
	assert.NoFileExists(t, filepath.Join(s.dir, "store", "c", "second"))
}

func TestFetchMakesANewCopy(t *testing.T) {
	t.Parallel()
	s := newSaved(t)
	for i, change := range []func(*Config){diskless, func(*Config) {}, func(c *Config) { c.Memory = 1 }} {
		n := s.start(fmt.Sprint("new", i), change)
		require.Empty(t, n.do(t, &pb.Task{Kind: pb.Task_FETCH, Source: s.source}).Error)
		assert.True(t, holds(s.id(), n.held.Disk != nil)(n.Report()))
		data, _, err := s.start(fmt.Sprint("reader", i)).restore(t, &pb.Source{Bundle: s.source.Bundle, Holders: peers(n)})
		require.NoError(t, err)
		assert.True(t, bytes.Equal(s.data, data))
	}
}

// The holder has lost its file by the time of the repair.
func TestASpareMakesItsCopyFromWhatItRestored(t *testing.T) {
	t.Parallel()
	for name, change := range map[string]func(*Config){"disk": func(*Config) {}, "diskless": diskless} {
		t.Run(name, func(t *testing.T) {
			s, data := newSite(t), ocean(1)
			owner, partner, spare := s.start("owner"), s.start("partner"), s.start("spare", change)
			source := &pb.Source{Bundle: saveAndEnd(t, data, owner, partner), Holders: peers(partner)}
			got, _, err := spare.restore(t, source)
			require.NoError(t, err)
			require.Equal(t, data, got)
			require.NoError(t, os.Remove(partner.file(t, source.Bundle.Id)))
			require.Empty(t, spare.do(t, &pb.Task{Kind: pb.Task_FETCH, Source: source}).Error)
			spare.evict(source.Bundle.Id)
			assert.Empty(t, spare.do(t, &pb.Task{Kind: pb.Task_CHECK, Source: source}).Error)
			got, _, err = spare.restore(t, source)
			require.NoError(t, err)
			assert.Equal(t, data, got)
		})
	}
}

func TestARankThatOpensAfterTheOthersHaveClosedGetsTheSameAnswer(t *testing.T) {
	a := newSite(t).start("a")
	first := a.open(t, "run", 0, 2)
	a.Obey(&pb.Orders{Runs: []*pb.RunOrders{{Id: "run", Number: 1, Choices: []*pb.Choice{{}}}}})
	first.Close(true)
	a.until(t, "the run's end", func(r *pb.Report) bool { return len(r.Runs) == 0 })
	info, _, err := a.open(t, "run", 1, 2).Probe(timeout(t))
	require.NoError(t, err)
	assert.Zero(t, info.ID)
}
