package store_test

import (
	"context"
	"io/fs"
	"os"
	"path/filepath"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"halyard.example/kedge/internal/base/errcode"
	"halyard.example/kedge/internal/store"
)

// Opening a FIFO blocks in the kernel, as a call to a hung file server does.
func TestCallsReturnFromAHungFileSystem(t *testing.T) {
	root := t.TempDir()
	require.NoError(t, syscall.Mkfifo(root+"/hung", 0o600))
	ctx, cancel := context.WithTimeout(t.Context(), 100*time.Millisecond)
	defer cancel()
	_, err := store.NewDirectory(root).Read(ctx, "hung", 0, 1)
	require.ErrorIs(t, err, context.DeadlineExceeded)
	writer, err := os.OpenFile(root+"/hung", os.O_RDWR, 0)
	require.NoError(t, err)
	require.NoError(t, writer.Close())
}

func TestLocationFollowsLinksBeforeTheStoreExists(t *testing.T) {
	root, err := filepath.EvalSymlinks(t.TempDir())
	require.NoError(t, err)
	require.NoError(t, os.Symlink(root, root+"/link"))
	location, err := store.NewDirectory(root + "/link/a/b").Location(t.Context())
	require.NoError(t, err)
	require.Equal(t, root+"/a/b", location)
	require.NoDirExists(t, root+"/a")
}

func TestFileSystemErrorsNameTheNextStep(t *testing.T) {
	for errno, code := range map[syscall.Errno]errcode.Code{syscall.ENOSPC: errcode.NoRoom, syscall.EDQUOT: errcode.NoRoom, syscall.EROFS: errcode.Denied, syscall.EACCES: errcode.Denied} {
		require.Equal(t, code, errcode.CodeOf(store.Explain(&fs.PathError{Err: errno})))
	}
	file := t.TempDir() + "/file"
	require.NoError(t, os.WriteFile(file, nil, 0o600))
	require.ErrorContains(t, store.NewDirectory(file).Create(t.Context(), "x", nil), "names a directory")
}

func TestADirectoryChecksWhoCanReadAFile(t *testing.T) {
	root, err := os.MkdirTemp("/tmp", "kedge-test") // t.TempDir is out of other users' reach
	require.NoError(t, err)
	defer os.RemoveAll(root)
	s := store.NewDirectory(root + "/a")
	require.NoError(t, s.Create(t.Context(), "key", nil))
	require.NoError(t, s.Properties().Owners.CheckPrivate(t.Context(), "key"))
	require.NoError(t, filepath.WalkDir(root, func(path string, _ fs.DirEntry, _ error) error { return os.Chmod(path, 0o755) }))
	require.ErrorContains(t, s.Properties().Owners.CheckPrivate(t.Context(), "key"), "chmod 600")
}

func TestBadLocationsAreRefused(t *testing.T) {
	for location, wayOn := range map[string]string{"": "--store", "gs://bucket": "s3://", "kedge://a:1": "kedge store serve"} {
		_, err := store.Open(location)
		require.Equal(t, errcode.Invalid, errcode.CodeOf(err), location)
		require.ErrorContains(t, err, wayOn)
	}
}
