package tier

import (
	"bytes"
	"os"
	"path/filepath"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"halyard.example/kedge/internal/format/bundle"
)

// hold opens a file, so that no other can get its inode, and returns a test for it.
func hold(t *testing.T, path string) (is func(other string) bool) {
	f, err := os.Open(path)
	require.NoError(t, err)
	t.Cleanup(func() { f.Close() })
	return func(other string) bool {
		a, _ := f.Stat()
		b, err := os.Stat(other)
		require.NoError(t, err)
		return os.SameFile(a, b)
	}
}

func TestADroppedFileIsWrittenOver(t *testing.T) {
	dir := t.TempDir()
	d, _ := mount(t, dir)
	old := commit(t, d, 1)
	isOld := hold(t, old.path)
	require.NoError(t, old.Remove())
	d.lock.Close() // a crash

	d, found := mount(t, dir)
	assert.Empty(t, found.Files)
	next := commit(t, d, 2)
	assert.True(t, isOld(next.path))
	assert.NoError(t, next.CheckIndex())
}

func TestSomeFilesAreNotWrittenOver(t *testing.T) {
	for name, change := range map[string]func(*Stored) error{
		"damaged": func(s *Stored) error { s.Damaged.Store(true); return nil },
		"linked":  func(s *Stored) error { return os.Link(s.path, filepath.Join(s.disk.root, "backup")) },
	} {
		t.Run(name, func(t *testing.T) {
			d, _ := mount(t, t.TempDir())
			old := commit(t, d, 1)
			isOld := hold(t, old.path)
			require.NoError(t, change(old))
			require.NoError(t, old.Remove())
			assert.Zero(t, dirBytes(d.dir))
			assert.False(t, isOld(commit(t, d, 2).path))
		})
	}
}

func TestReusablesGoSoonAfterTheRanks(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		d, _ := mount(t, t.TempDir())
		d.Expect(true)
		require.NoError(t, commit(t, d, 1).Remove())
		time.Sleep(time.Hour)
		assert.NotZero(t, dirBytes(d.dir))
		d.Expect(false)
		time.Sleep(2 * reusableLife)
		assert.Zero(t, dirBytes(d.dir))
	})
}

// Files of any size come and go. The directory stays under the cap, reusable files never
// keep a file out, and a file holds what was written, whatever was there before.
func TestReusablesStayUnderTheCap(t *testing.T) {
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
				require.NoError(r, held[0].Remove())
				held = held[1:]
			}
			size := rapid.Int64Range(1, 600<<10).Draw(r, "size")
			f := d.Create(id)
			fits := want+Footprint(size) <= d.limit
			require.Equal(r, fits, f.Reserve(0, size) == nil)
			if !fits {
				continue
			}
			data := bytes.Repeat([]byte{byte(id)}, int(size))
			require.NoError(r, f.Add(t.Context(), bundle.Ref{}, bundle.Seal(append(memory[:0], data...))))
			require.LessOrEqual(r, dirBytes(d.dir), d.limit)
			if rapid.Bool().Draw(r, "abort") {
				f.Abort()
				continue
			}
			s, err := f.Commit(t.Context(), &bundle.Index{ID: id, Shards: []bundle.Shard{{Bytes: size, Hashes: []bundle.Hash{bundle.Sum(data)}}}})
			require.NoError(r, err)
			require.NoError(r, s.CheckIndex())
			clear(memory)
			_, err = s.Read(bundle.Ref{}, memory)
			require.NoError(r, err)
			require.True(r, bytes.Equal(data, memory[:size]))
			held, want = append(held, s), want+s.bytes
			require.LessOrEqual(r, s.bytes, Footprint(size))
			require.LessOrEqual(r, dirBytes(d.dir), d.limit)
		}
		used, _ := d.Usage()
		require.Equal(r, want, used)
	})
}
