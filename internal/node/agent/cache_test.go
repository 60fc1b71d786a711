package agent

import (
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"halyard.example/kedge/internal/base/errcode"
	"halyard.example/kedge/internal/format/bundle"
	"halyard.example/kedge/internal/format/pb"
)

// cache has a node drop a bundle that saveAndEnd made, and returns its file in the cache, if it has a disk.
func (n *node) cache(t *testing.T, id uint64) (path string) {
	n.Obey(&pb.Orders{Drop: []uint64{id}, Cached: &pb.CachedCall{Run: "first", Seq: 1}})
	report := n.until(t, "a cached bundle", func(r *pb.Report) bool { return slices.Contains(r.Cached, id) })
	require.Empty(t, report.Holdings)
	paths, _ := filepath.Glob(filepath.Join(n.config.Dir, "*", "bundles", "*.cached"))
	return append(paths, "")[0]
}

// newCached leaves the bundle in the store, and in the caches of a and b.
func newCached(t *testing.T) (s *saved, ofA, ofB string) {
	s = newSaved(t)
	s.source.Holders, s.source.Cachers = nil, peers(s.a, s.b)
	return s, s.a.cache(t, s.id()), s.b.cache(t, s.id())
}

func TestARestoreReadsCachesBeforeTheStore(t *testing.T) {
	s, _, _ := newCached(t)
	assert.EqualValues(t, shardBytes, s.mustRestore(s.a).Disk)
	moved := s.start("c")
	assert.EqualValues(t, shardBytes, s.mustRestore(moved).Peer)
	assert.Zero(t, s.a.Report().Usage.StoreRead+moved.Report().Usage.StoreRead)

	s.b.stop()
	assert.EqualValues(t, shardBytes, s.mustRestore(s.start("b")).Disk, "it outlasts its agent")
	s.a.stop()
	assert.EqualValues(t, shardBytes, s.mustRestore(s.start("d")).Store, "the cachers are gone, and the leader does not know yet")
}

func TestADisklessNodeCachesInMemory(t *testing.T) {
	s := &saved{site: newSite(t), data: state(1, shardBytes)}
	s.a, s.b = s.start("a", diskless), s.start("b", diskless)
	s.source = &pb.Source{Bundle: saveAndEnd(t, s.data, s.a, s.b), Cachers: peers(s.b)}
	s.b.cache(t, s.id())
	assert.EqualValues(t, shardBytes, s.mustRestore(s.b).Memory)
	assert.EqualValues(t, shardBytes, s.mustRestore(s.start("c", diskless)).Peer)
}

func TestABadCacheGivesNoWrongByteAndBlamesNobody(t *testing.T) {
	for name, harm := range map[string]func(t *testing.T, path string){
		"a flipped bit": func(t *testing.T, path string) { flip(t, path, 1) },
		"deleted":       func(t *testing.T, path string) { require.NoError(t, os.Remove(path)) },
		"cut short":     func(t *testing.T, path string) { require.NoError(t, os.Truncate(path, bundle.ChunkBytes/2)) },
		"written over by another job's": func(t *testing.T, path string) {
			other := newSite(t).start("x")
			file, err := os.ReadFile(other.file(t, saveAndEnd(t, state(2, shardBytes), other).Id))
			require.NoError(t, err)
			require.NoError(t, os.WriteFile(path, file, 0o600))
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			s, ofA, ofB := newCached(t)
			harm(t, ofA)
			harm(t, ofB)
			assert.Positive(t, s.mustRestore(s.b).Store)
			assert.Empty(t, blamed(s.a, s.b))

			require.NoError(t, os.Remove(s.stored))
			_, _, err := s.start("c").restore(t, s.source)
			assert.Equal(t, errcode.Lost, errcode.CodeOf(err))
		})
	}
}

func TestACacheOfAnotherBundleWithTheSameIDIsNotRead(t *testing.T) {
	s, _, _ := newCached(t)
	other := newSite(t).start("x")
	s.source.Bundle.Root, s.source.StoreKey = saveAndEnd(t, state(2, shardBytes), other).Root, "c/none"
	_, report, err := s.a.restore(t, s.source)
	require.Error(t, err)
	assert.Zero(t, report.Tiers.GetDisk()+report.Tiers.GetPeer())
}

func TestTheCacheHasOnlyWhatTheLeaderNames(t *testing.T) {
	s, ofA, _ := newCached(t)
	s.a.Obey(&pb.Orders{})
	assert.NotEmpty(t, s.a.Report().Cached, "a leader that cannot tell changes nothing")
	s.a.Obey(&pb.Orders{Cached: &pb.CachedCall{Run: "first", Seq: 2}})
	s.a.until(t, "an empty cache", func(r *pb.Report) bool { return len(r.Cached) == 0 })
	assert.NoFileExists(t, ofA)
}

func TestABadFileIsWrittenAgainFromWhatIsGoodInItAndInACache(t *testing.T) {
	s, _, ofB := newCached(t)
	s.source.Cachers = peers(s.b)
	s.flipStore(0)
	flip(t, ofB, 1)
	require.Empty(t, s.b.do(t, &pb.Task{Kind: pb.Task_DRAIN, Source: s.source, StoreKey: s.source.StoreKey}).Error)
	s.source.Cachers = nil
	assert.EqualValues(t, shardBytes, s.mustRestore(s.start("c")).Store)
}
