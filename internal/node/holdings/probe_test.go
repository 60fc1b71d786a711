package holdings

import (
	"context"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"halyard.example/kedge/internal/format/pb"
)

// withoutFile returns a set that holds a bundle, and the path that its file had.
func withoutFile(t *testing.T) (set *Set, path string, reported func() bool) {
	set = mounted(t, false)
	in := guest(t, set, index.ID)
	require.NoError(t, in.Put(t.Context(), chunk, good))
	require.NoError(t, in.Seal(t.Context(), index))
	require.Empty(t, set.probe(nil, time.Hour))
	paths, _ := filepath.Glob(filepath.Join(set.Caps.Dir, "*", "bundles", "*.bundle"))
	require.NoError(t, os.Rename(paths[0], paths[0]+"~"))
	return set, paths[0], func() bool {
		set.Lock()
		defer set.Unlock()
		return set.isReported(index.ID, set.Name)
	}
}

func TestAFileThatKeepsFailingIsReported(t *testing.T) {
	set, path, reported := withoutFile(t)
	require.NoError(t, os.Symlink(path, path))
	failed := set.probe(nil, time.Hour)
	require.Len(t, failed, 1)
	set.probe(failed, time.Hour)
	assert.True(t, reported())
}

// To open a pipe that has no writer takes for ever.
func TestTheFilesOfADiskThatHangsAreReported(t *testing.T) {
	set, path, reported := withoutFile(t)
	require.NoError(t, unix.Mkfifo(path, 0o600))
	ended := make(chan []*Holding)
	go func() { ended <- set.probe(nil, time.Millisecond) }()
	assert.Eventually(t, reported, time.Minute, time.Millisecond)
	trouble := func() string {
		set.Lock()
		defer set.Unlock()
		report := &pb.Report{Usage: &pb.Usage{}}
		set.Report(report)
		return report.DiskTrouble
	}
	assert.Eventually(t, func() bool { return trouble() != "" }, time.Minute, time.Millisecond)
	// The leader then tries to mend them, again and again, and no try may stay behind.
	ctx, cancel := context.WithCancel(t.Context())
	time.AfterFunc(time.Millisecond, cancel)
	assert.ErrorIs(t, set.CheckIndex(ctx, set.Get(index.ID).File), context.Canceled)
	f, err := os.OpenFile(path, os.O_RDWR, 0)
	require.NoError(t, err)
	defer f.Close()
	<-ended
	assert.Empty(t, trouble())
}
