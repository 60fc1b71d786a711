package tier

import (
	"context"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"halyard.example/kedge/internal/format/bundle"
	"halyard.example/kedge/internal/node/sched"
)

func spoil(t *testing.T, s *Stored) {
	f, err := os.OpenFile(s.path, os.O_WRONLY, 0)
	require.NoError(t, err)
	defer f.Close()
	_, err = f.WriteAt([]byte("rot"), Block+100)
	require.NoError(t, err)
}

func TestMountKeepsTheGoodFileOfAPair(t *testing.T) {
	for bad := range 2 {
		dir := t.TempDir()
		d, _ := mount(t, dir)
		commit(t, d, 1)
		commit(t, d, 1)
		paths, _ := filepath.Glob(filepath.Join(d.dir, "*"))
		require.Len(t, paths, 2)
		spoil(t, &Stored{path: paths[bad]})
		d.Close()

		_, found := mount(t, dir)
		require.Len(t, found.Files, 1)
		assert.Equal(t, paths[1-bad], found.Files[0].path)
		assert.Empty(t, found.Damaged)
		assert.NoFileExists(t, paths[bad])
	}
}

func TestMountDeletesNeitherOfTwoDamagedFiles(t *testing.T) {
	dir := t.TempDir()
	d, _ := mount(t, dir)
	one, other := commit(t, d, 1), commit(t, d, 1)
	spoil(t, one)
	spoil(t, other)
	d.Close()

	d, found := mount(t, dir)
	require.Len(t, found.Files, 1)
	assert.ErrorIs(t, found.Damaged[1], bundle.ErrCorrupt)
	assert.FileExists(t, one.path)
	assert.FileExists(t, other.path)
	require.NoError(t, found.Files[0].Remove())
	used, _ := d.Usage()
	assert.Zero(t, used)
}

func TestAMarkLastsUntilItIsLiftedOrItsFileGoes(t *testing.T) {
	dir := t.TempDir()
	d, _ := mount(t, dir)
	require.NoError(t, commit(t, d, 1).Mark(true))
	require.NoError(t, commit(t, d, 2).Mark(true))
	d.Close()

	d, found := mount(t, dir)
	require.Len(t, found.Files, 2)
	assert.Len(t, found.Damaged, 2)
	require.NoError(t, found.Files[0].Mark(false))
	require.NoError(t, found.Files[1].Remove())
	d.Close()
	left, _ := filepath.Glob(filepath.Join(d.dir, "*"))
	assert.Equal(t, []string{found.Files[0].path}, left)
}

// A directory that is not empty cannot be deleted, even by root.
func TestAFileThatCouldNotBeDeletedIsTriedAgain(t *testing.T) {
	d, _ := mount(t, t.TempDir())
	s := commit(t, d, 1)
	s.Damaged.Store(true)
	require.NoError(t, os.Remove(s.path))
	require.NoError(t, os.MkdirAll(s.path+"/obstacle", 0o700))
	require.Error(t, s.Remove())
	require.NoError(t, os.Remove(s.path+"/obstacle"))
	require.NoError(t, d.Tend())
	assert.NoDirExists(t, s.path)
	used, _ := d.Usage()
	assert.Zero(t, used)
}

func TestNoBufferShrinksOnceTheAgentIsStopping(t *testing.T) {
	life, stop := context.WithCancel(t.Context())
	p := Limits{Bytes: 1 << 20, Life: life}.NewPool(sched.New(), noop)
	b, err := p.Take(0, 8*Block)
	require.NoError(t, err)
	ranks, err := unix.Dup(b.Fd())
	require.NoError(t, err)
	defer unix.Close(ranks)
	stop()
	b.Release()
	_, _ = p.Take(0, Block)
	p.Close()
	var stat unix.Stat_t
	require.NoError(t, unix.Fstat(ranks, &stat))
	assert.EqualValues(t, 8*Block, stat.Size)
}
