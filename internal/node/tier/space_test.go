package tier

import (
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func mountAs(t *testing.T, dir, identity string) *Disk {
	d, err := OpenDisk(dir, 0, noop)
	require.NoError(t, err)
	t.Cleanup(func() { d.Close() })
	_, err = d.Mount(identity)
	require.NoError(t, err)
	return d
}

func TestAJobDeletesOnlyWhatAnEndedJobCalledDispensable(t *testing.T) {
	dir := t.TempDir()
	ended, running := mountAs(t, dir, "ended"), mountAs(t, dir, "running")
	durable, onlySaved, inUse := commit(t, ended, 1), commit(t, ended, 2), commit(t, running, 1)
	purged := commit(t, ended, 5)
	require.NoError(t, ended.MarkDispensable([]uint64{1, 5}))
	require.NoError(t, running.MarkDispensable([]uint64{1}))
	require.NoError(t, ended.Close())

	d := mountAs(t, dir, "new")
	d.Look = func(string, []uint64, time.Time) []uint64 { return []uint64{1, 2} }
	commit(t, d, 3)
	assert.FileExists(t, durable.path, "there was room")
	d.space.room = 0
	commit(t, d, 4)
	assert.NoFileExists(t, durable.path)
	assert.FileExists(t, onlySaved.path)
	assert.FileExists(t, inUse.path)
	assert.FileExists(t, purged.path)
	assert.Len(t, d.Others(), 2)
}

func TestTheCapFollowsTheFreeSpace(t *testing.T) {
	d := mountAs(t, t.TempDir(), "x")
	d.limit = 0 // the disk was full
	require.False(t, d.Create(1).Reserve(0, Block) == nil)
	require.NoError(t, d.Tend())
	assert.True(t, d.Create(1).Reserve(0, Block) == nil)
}

func TestADiskOutlivesCleaners(t *testing.T) {
	dir := filepath.Join(t.TempDir(), "node")
	d := mountAs(t, dir, "x")
	s := commit(t, d, 1)
	long := time.Now().AddDate(0, -1, 0)
	require.NoError(t, os.Chtimes(s.path, long, long))
	d.touched = long
	require.NoError(t, d.Tend())
	info, err := os.Stat(s.path)
	require.NoError(t, err)
	assert.True(t, info.ModTime().After(long.Add(time.Hour)))

	require.NoError(t, os.RemoveAll(dir))
	assert.ErrorIs(t, s.Probe(), os.ErrNotExist)
	require.NoError(t, d.Tend())
	assert.NoError(t, commit(t, d, 2).Probe())
	second, err := OpenDisk(dir, 0, noop)
	require.NoError(t, err)
	_, err = second.Mount("x")
	assert.ErrorContains(t, err, "another agent")
}
