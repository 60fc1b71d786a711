package tier

import (
	"bytes"
	"context"
	"io"
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"sync"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
	"pgregory.net/rapid"

	"halyard.example/kedge/internal/base/errcode"
	"halyard.example/kedge/internal/format/bundle"
	"halyard.example/kedge/internal/node/affinity"
)

func noop() {}

// read verifies a shard of one byte.
func read(p *Pool, key Key, want byte) error {
	x := &bundle.Index{ID: key.Bundle, Shards: []bundle.Shard{{Rank: key.Rank, Bytes: 1, Hashes: []bundle.Hash{bundle.Sum([]byte{want})}}}}
	_, err := p.Read(x, bundle.Ref{Rank: key.Rank}, make([]byte, 1), nil)
	return err
}

// Under any sequence of calls the pool stays within its cap, a pinned buffer
// keeps its bytes, a label never shows another shard's, and Take fails only
// when the pins leave no room.
func TestPoolInvariants(t *testing.T) {
	const limit = 64 * Block
	rapid.Check(t, func(t *rapid.T) {
		p := NewPool(limit, noop)
		defer p.Close()
		type pin struct {
			*Buffer
			mark byte
		}
		var pins []pin
		var keys []Key
		var copies []*Kept
		// Shrinking a failure takes thousands of runs, whose mappings would exceed the kernel's limit.
		defer func() {
			for _, b := range pins {
				b.Release()
			}
			for _, k := range copies {
				k.Abort()
			}
		}()
		rank, size := rapid.Uint32Range(0, 3), rapid.Int64Range(0, 30*Block)
		take := func(t *rapid.T, take func(uint32, int64) (*Buffer, error), bytes int64) error {
			key := Key{uint64(len(keys) + 1), rank.Draw(t, "rank")}
			b, err := take(key.Rank, bytes)
			if err == nil {
				require.GreaterOrEqual(t, int64(len(b.Bytes())), bytes)
				b.Bytes()[0] = byte(key.Bundle)
				b.Label(key, nil)
				pins, keys = append(pins, pin{b, byte(key.Bundle)}), append(keys, key)
			}
			return err
		}
		t.Repeat(map[string]func(*rapid.T){
			"take": func(t *rapid.T) {
				bytes := size.Draw(t, "bytes")
				pinned := p.committed()
				for _, b := range pins {
					pinned += b.slab.size()
				}
				require.Equal(t, pinned+Round(bytes) <= limit, take(t, p.Take, bytes) == nil)
			},
			"keep": func(t *rapid.T) {
				k, bytes := p.Keep(false), 1+size.Draw(t, "bytes")
				if k.Promise(bytes, bytes) == nil {
					require.NoError(t, k.Add(context.Background(), bundle.Ref{}, bundle.Seal(make([]byte, 1+bytes/2))))
					k.Finish()
					copies = append(copies, k)
				}
			},
			"drop": func(*rapid.T) {
				if len(copies) > 0 {
					copies[0].Abort()
					copies = copies[1:]
				}
			},
			"release": func(t *rapid.T) {
				if len(pins) > 0 {
					i := rapid.IntRange(0, len(pins)-1).Draw(t, "pin")
					pins[i].Release()
					pins = slices.Delete(pins, i, i+1)
				}
			},
			"prepare": func(t *rapid.T) {
				r, bytes := rank.Draw(t, "rank"), size.Draw(t, "bytes")
				p.Claim(map[uint32]Claim{r: {bytes, affinity.Anywhere}})
				_, release := p.Prepare(r, bytes)
				release()
			},
			"": func(t *rapid.T) {
				require.LessOrEqual(t, p.used(), int64(limit))
				for _, b := range pins {
					require.Equal(t, b.mark, b.Bytes()[0])
				}
				for _, key := range keys {
					if err := read(p, key, byte(key.Bundle)); err != nil {
						require.ErrorIs(t, err, ErrAbsent)
					}
				}
			},
		})
	})
}

func TestACopyOnNewPagesPushesOutTheIdleOnes(t *testing.T) {
	const limit = 104 * Block
	p := NewPool(limit, noop)
	defer p.Close()
	buffer, err := p.Take(0, 40*Block)
	require.NoError(t, err)
	defer buffer.Release()
	keep := func(bytes int64) *Kept {
		k := p.Keep(false)
		require.NoError(t, k.Promise(bytes, bytes))
		require.NoError(t, k.Add(t.Context(), bundle.Ref{}, bundle.Seal(make([]byte, bytes))))
		k.Finish()
		return k
	}
	large, small := keep(40*Block), keep(1)
	large.Abort()
	small.Abort() // its segment is the next to be taken
	defer keep(40 * Block).Abort()
	used, _ := p.Usage()
	assert.LessOrEqual(t, used, int64(limit))
}

func TestCopiesLeaveRoomToRestoreTheLargest(t *testing.T) {
	p := NewPool(64*Block, noop)
	defer p.Close()
	require.NoError(t, p.Keep(false).Promise(20*Block, 20*Block))
	require.NoError(t, p.Keep(false).Promise(19*Block, 19*Block))
	require.ErrorIs(t, p.Keep(false).Promise(6*Block, 6*Block), ErrFull)
	require.NoError(t, p.Keep(false).Promise(5*Block, 5*Block))
	buffer, err := p.Stage(Key{1, 0}, 20*Block)
	require.NoError(t, err)
	buffer.Release()
}

func TestARankAlternatesBetweenItsPreparedBuffers(t *testing.T) {
	p := NewPool(1<<30, noop)
	p.Claim(map[uint32]Claim{0: {Block, affinity.Anywhere}})
	prepared, release := p.Prepare(0, Block)
	release()
	for _, b := range prepared {
		require.NoError(t, b.Allocated(t.Context()))
	}
	for id := uint64(1); id < 6; id++ {
		b, err := p.Take(0, Block)
		require.NoError(t, err)
		assert.Equal(t, prepared[(id+1)%2].ID(), b.ID())
		assert.True(t, id == 1 || p.Has(Key{id - 1, 0}))
		b.Label(Key{id, 0}, nil)
		b.Release()
	}
}

func TestOptionalBuffersLeaveTheApplicationItsMemory(t *testing.T) {
	p := NewPool(1<<30, noop)
	newMachine(p, 1<<30).job.Store(7<<27 - Block/2)
	p.Claim(map[uint32]Claim{0: {Block, affinity.Anywhere}})
	prepared, release := p.Prepare(0, Block)
	release()
	assert.Len(t, prepared, 1)
	assert.ErrorIs(t, p.Keep(true).Reserve(1, Block), ErrFull)
	assert.NoError(t, p.Keep(false).Promise(Block, Block))
}

func mount(t *testing.T, dir string) (*Disk, *Contents) {
	d, err := OpenDisk(dir, 1<<20, noop)
	require.NoError(t, err)
	t.Cleanup(func() { d.Close() })
	c, err := d.Mount("x")
	require.NoError(t, err)
	return d, c
}

// write returns a file of one chunk, ready to commit.
func write(t *testing.T, d *Disk, id uint64) (*File, *bundle.Index) {
	memory, free, err := Scratch(5000)
	require.NoError(t, err)
	t.Cleanup(free)
	data := append(memory[:0], bytes.Repeat([]byte{byte(id)}, 5000)...)
	f := d.Create(id)
	require.NoError(t, f.Reserve(3, 5000))
	require.NoError(t, f.Add(t.Context(), bundle.Ref{Rank: 3}, bundle.Seal(data)))
	return f, &bundle.Index{ID: id, Shards: []bundle.Shard{{Rank: 3, Bytes: 5000, Hashes: []bundle.Hash{bundle.Sum(data)}}}}
}

func commit(t *testing.T, d *Disk, id uint64) *Stored {
	f, x := write(t, d, id)
	s, err := f.Commit(t.Context(), x)
	require.NoError(t, err)
	return s
}

func TestMountAfterACrash(t *testing.T) {
	dir := t.TempDir()
	d, _ := mount(t, dir)
	one, two, cut := commit(t, d, 1), commit(t, d, 2), commit(t, d, 3)
	unfinished, _ := write(t, d, 4)
	require.NoError(t, os.Truncate(cut.path, 2*Block))
	for _, move := range [][2]string{{one.path, one.path + "~"}, {two.path, one.path}, {one.path + "~", two.path}} {
		require.NoError(t, os.Rename(move[0], move[1]))
	}
	foreign := filepath.Join(d.dir, "notes.part")
	require.NoError(t, os.WriteFile(foreign, nil, 0o600))
	d.Close()

	d, found := mount(t, dir)
	require.Len(t, found.Files, 2)
	assert.ErrorIs(t, found.Damaged[3], bundle.ErrCorrupt)
	assert.FileExists(t, foreign)
	memory, free, err := Scratch(5000)
	require.NoError(t, err)
	defer free()
	for _, s := range found.Files { // swapped, so known by what they hold
		_, err := s.Read(bundle.Ref{Rank: 3}, memory)
		require.NoError(t, err)
		assert.Equal(t, bytes.Repeat([]byte{byte(s.Index.ID)}, 5000), memory[:5000])
		require.NoError(t, s.Remove())
	}
	used, _ := d.Usage()
	assert.Zero(t, used)
	require.NoError(t, d.Close())
	assert.NoFileExists(t, unfinished.stem+".part")
	assert.Zero(t, dirBytes(d.dir))
	assert.FileExists(t, foreign)
}

func TestTheDiskKeepsToItsCap(t *testing.T) {
	d, _ := mount(t, t.TempDir())
	s := commit(t, d, 1)
	info, err := os.Stat(s.path)
	require.NoError(t, err)
	used, limit := d.Usage()
	assert.LessOrEqual(t, info.Size(), used)
	f, _ := write(t, d, 2)
	assert.ErrorIs(t, f.Reserve(4, limit-used), ErrFull)
	f.Abort()
	after, _ := d.Usage()
	assert.Equal(t, used, after)
}

func TestOpenDiskRefuses(t *testing.T) {
	dir := t.TempDir()
	mount(t, dir)
	second, err := OpenDisk(dir, 0, noop)
	require.NoError(t, err)
	defer second.Close()
	_, err = second.Mount("x")
	assert.ErrorContains(t, err, "another agent")
	_, err = second.Mount("another store")
	assert.NoError(t, err)

	var stat unix.Statfs_t
	require.NoError(t, unix.Statfs("/dev/shm", &stat))
	require.EqualValues(t, unix.TMPFS_MAGIC, stat.Type)
	memory, err := os.MkdirTemp("/dev/shm", "kedge-test")
	require.NoError(t, err)
	defer os.RemoveAll(memory)
	_, err = OpenDisk(memory, 0, noop)
	assert.Equal(t, errcode.Unsafe, errcode.CodeOf(err))
}

func TestARoomIsLentToOneAtATime(t *testing.T) {
	var users sync.WaitGroup
	rooms := NewPool(0, noop).Rooms
	for user := range byte(8) {
		users.Go(func() {
			for range 1000 {
				assert.NoError(t, rooms.WithTwo(func(first, second []byte) error {
					first[0], second[0] = user, ^user
					runtime.Gosched()
					assert.Equal(t, []byte{user, ^user}, []byte{first[0], second[0]})
					return nil
				}))
			}
		})
	}
	users.Wait()
}

func TestASenderThatFreezesHoldsUpNoOtherFile(t *testing.T) {
	d, _ := mount(t, t.TempDir())
	frozen, waiting := d.Create(1), make(chan struct{})
	require.NoError(t, frozen.Reserve(0, Block))
	for chunk := range uint32(leastWrites) {
		go func() {
			_ = frozen.Put(t.Context(), bundle.Ref{Chunk: chunk}, 1, func([]byte) (bundle.Sealed, error) {
				waiting <- struct{}{}
				<-t.Context().Done()
				return bundle.Sealed{}, io.ErrUnexpectedEOF
			})
		}()
		<-waiting
	}
	assert.NoError(t, commit(t, d, 2).CheckIndex())
}
