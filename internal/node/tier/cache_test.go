package tier

import (
	"bytes"
	"context"
	"os"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
	"pgregory.net/rapid"

	"halyard.example/kedge/internal/format/bundle"
)

func TestACachedFileStaysWhileThereIsRoomAndOutlastsItsAgent(t *testing.T) {
	dir := t.TempDir()
	d, _ := mount(t, dir)
	old := commit(t, d, 1)
	isOld := hold(t, old.path)
	require.NoError(t, old.Cache(true))
	used, _ := d.Usage()
	assert.Zero(t, used)
	assert.False(t, isOld(commit(t, d, 2).path))
	d.Close()

	d, found := mount(t, dir)
	require.Len(t, found.Files, 1, "it is no copy")
	require.Len(t, d.Cached(), 1)
	assert.True(t, isOld(d.Cached()[0].path), "nothing was written for it")
	assert.NoError(t, d.Cached()[0].CheckIndex())

	require.True(t, d.Uncache(func(*bundle.Index) bool { return true }))
	assert.True(t, isOld(commit(t, d, 3).path), "it is written over like any dropped file")
}

func TestTheDisksCacheCausesNoRefusalAndStaysUnderTheCap(t *testing.T) {
	memory, free, err := Scratch(1 << 20)
	require.NoError(t, err)
	defer free()
	rapid.Check(t, func(r *rapid.T) {
		d, _ := mount(t, t.TempDir())
		var held []*Stored
		var want int64
		for id := range uint64(8) {
			for len(held) > 0 && rapid.Bool().Draw(r, "drop") {
				want -= held[0].bytes
				require.NoError(r, held[0].Cache(rapid.Bool().Draw(r, "own")))
				held = held[1:]
			}
			size := rapid.Int64Range(1, 600<<10).Draw(r, "size")
			f := d.Create(id)
			fits := want+Footprint(size) <= d.limit
			if require.Equal(r, fits, f.Reserve(0, size) == nil); !fits {
				continue
			}
			data := bytes.Repeat([]byte{byte(id)}, int(size))
			require.NoError(r, f.Add(t.Context(), bundle.Ref{}, bundle.Seal(append(memory[:0], data...))))
			require.LessOrEqual(r, dirBytes(d.dir), d.limit)
			s, err := f.Commit(t.Context(), &bundle.Index{ID: id, Shards: []bundle.Shard{{Bytes: size, Hashes: []bundle.Hash{bundle.Sum(data)}}}})
			require.NoError(r, err)
			held, want = append(held, s), want+s.bytes
			for _, cached := range d.Cached() {
				require.NoError(r, cached.CheckIndex())
			}
		}
	})
}

func TestTheNodesOwnBundleLeavesTheCacheLast(t *testing.T) {
	d, _ := mount(t, t.TempDir())
	own, partners := commit(t, d, 1), commit(t, d, 2)
	require.NoError(t, own.Cache(true))
	require.NoError(t, partners.Cache(false))
	require.NoError(t, d.reserve(d.limit-own.bytes))
	d.trim(false)
	require.Len(t, d.Cached(), 1)
	assert.EqualValues(t, 1, d.Cached()[0].Index.ID)
}

func TestTheCacheGoesWhenTheFileSystemHasLessThanTheCapPromised(t *testing.T) {
	for _, refusal := range []error{unix.ENOSPC, unix.EDQUOT} {
		d, _ := mount(t, t.TempDir())
		require.NoError(t, commit(t, d, 1).Cache(true))
		assert.NoError(t, d.despiteCache(func() error {
			if dirBytes(d.dir) > 0 {
				return refusal
			}
			return nil
		}))
	}
}

func TestTheCacheLeavesOtherProgramsAsMuchAsItTakes(t *testing.T) {
	d, _ := mount(t, t.TempDir())
	require.NoError(t, commit(t, d, 1).Cache(true))
	require.NoError(t, d.Tend())
	require.Len(t, d.Cached(), 1)
	d.cache[0].bytes = 1 << 60
	require.NoError(t, d.Tend())
	assert.Zero(t, dirBytes(d.dir))
}

func TestAnotherJobMayDeleteTheCacheOfOneThatRuns(t *testing.T) {
	dir := t.TempDir()
	running, needy := mountAs(t, dir, "running"), mountAs(t, dir, "needy")
	kept := commit(t, running, 1)
	require.NoError(t, commit(t, running, 2).Cache(true))
	needy.space = needy.survey()
	needy.used = 1 << 40
	needy.reclaim()
	assert.NoError(t, kept.CheckIndex())
	assert.ErrorIs(t, running.Cached()[0].CheckIndex(), os.ErrNotExist)
}

func keepFilled(t require.TestingT, p *Pool, id byte, size int64) (*Kept, error) {
	k := p.Keep(false)
	if err := k.Promise(size, size); err != nil {
		k.Abort()
		return nil, err
	}
	require.NoError(t, k.Add(context.Background(), bundle.Ref{}, bundle.Seal(bytes.Repeat([]byte{id}, int(size)))))
	k.Finish()
	return k, nil
}

func TestACachedCopyStaysInMemoryWhileThereIsRoom(t *testing.T) {
	p := NewPool(64<<20, noop)
	defer p.Close()
	old, err := keepFilled(t, p, 1, 40*Block)
	require.NoError(t, err)
	old.Cache(&bundle.Index{ID: 1}, true)
	for range 3 {
		k, err := keepFilled(t, p, 2, 40*Block)
		require.NoError(t, err)
		k.Abort()
	}
	p.budget.takenAt = p.budget.takenAt.Add(-2 * surplusLife) // the ranks have died
	_, _ = p.review()
	require.Len(t, p.Cache.All(), 1)
	chunk, err := p.Cache.All()[0].Read(bundle.Ref{}, make([]byte, 40*Block))
	require.NoError(t, err)
	assert.Equal(t, bytes.Repeat([]byte{1}, 40*Block), chunk.Data)
	used, _ := p.Usage()
	assert.Equal(t, p.aside(), used, "it counts as free")
}

// Two pools are asked for the same, and only one of them has a cache.
func TestTheMemorysCacheCausesNoRefusalAndGivesNoWrongByte(t *testing.T) {
	rapid.Check(t, func(r *rapid.T) {
		limit := rapid.SampledFrom([]int64{200 * Block, 6 << 20, 64 << 20}).Draw(r, "limit")
		plain, caching := NewPool(limit, noop), NewPool(limit, noop)
		defer plain.Close()
		defer caching.Close()
		var copies [][2]*Kept
		var ids []byte
		var cached []*Lingering
		for id := range byte(24) {
			size := rapid.Int64Range(1, min(limit/4, bundle.ChunkBytes)).Draw(r, "size")
			switch rapid.IntRange(0, 2).Draw(r, "action") {
			case 0:
				a, refused := keepFilled(r, plain, id, size)
				b, err := keepFilled(r, caching, id, size)
				if require.Equal(r, refused == nil, err == nil); err == nil {
					copies, ids = append(copies, [2]*Kept{a, b}), append(ids, id)
				}
			case 1:
				a, refused := plain.Take(0, size)
				b, err := caching.Take(0, size)
				if require.Equal(r, refused == nil, err == nil); err == nil {
					a.Release()
					b.Release()
				}
			case 2:
				if len(copies) > 0 {
					copies[0][0].Abort()
					copies[0][1].Cache(&bundle.Index{ID: uint64(ids[0])}, false)
					copies, ids, cached = copies[1:], ids[1:], append(cached, caching.Cache.All()...)
				}
			}
			caching.mu.Lock()
			used := caching.used()
			caching.mu.Unlock()
			require.LessOrEqual(r, used, limit)
		}
		room := make([]byte, bundle.ChunkBytes)
		for _, l := range cached {
			if chunk, err := l.Read(bundle.Ref{}, room); err == nil {
				require.Equal(r, len(chunk.Data), bytes.Count(chunk.Data, []byte{byte(l.Index.ID)}))
			}
		}
		for _, both := range copies {
			both[0].Abort()
			both[1].Abort()
		}
	})
}
