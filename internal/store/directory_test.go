package store_test

import (
	"io/fs"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"halyard.example/kedge/internal/base/errcode"
	"halyard.example/kedge/internal/base/vfs"
	"halyard.example/kedge/internal/store"
	"halyard.example/kedge/internal/store/storetest"
)

var (
	noise       = storetest.Noise
	requireFile = storetest.RequireFile
	requireList = storetest.RequireList
)

func TestDirectoryConforms(t *testing.T) {
	storetest.Run(t, func(t *testing.T) string { return t.TempDir() + "/new/store" })
}

func TestFilesArePrivate(t *testing.T) {
	root := t.TempDir()
	s := store.NewDirectory(root + "/new/store")
	require.NoError(t, s.Put(t.Context(), "odd ?&%#/ü/file", strings.NewReader("x")))
	require.NoError(t, filepath.Walk(root, func(path string, info fs.FileInfo, err error) error {
		if err == nil && path != root {
			require.Zero(t, info.Mode().Perm()&0o077, path)
			require.False(t, store.IsUnfinished(info.Name()), path)
		}
		return err
	}))
}

// The pattern is GlusterFS's default cluster.rsync-hash-regex.
func TestACreatedFileBeginsOnTheBrickOfItsName(t *testing.T) {
	var made []string
	defer vfs.Observe(func(op vfs.Op) {
		if op.Verb == vfs.Created {
			made = append(made, filepath.Base(op.Path))
		}
	})()
	require.NoError(t, store.NewDirectory(t.TempDir()).Create(t.Context(), "log/7.copy", nil))
	require.Len(t, made, 1)
	require.Equal(t, "7.copy", regexp.MustCompile(`^\.(.+)\.[^.]+$`).ReplaceAllString(made[0], "$1"))
	require.True(t, store.IsUnfinished(made[0]))
}

func TestACrashedWriteIsHiddenAndCleared(t *testing.T) {
	root := t.TempDir()
	s := store.NewDirectory(root)
	require.NoError(t, os.Mkdir(root+"/d", 0o700))
	require.NoError(t, os.WriteFile(root+"/d/"+store.UnfinishedPrefix+"x", nil, 0o600))
	requireList(t, s, "d")
	require.NoError(t, s.Delete(t.Context(), "d/"))
	requireList(t, s, "")
}

func TestRemovedRootIsUnreachable(t *testing.T) {
	root := t.TempDir()
	s := store.NewDirectory(root + "/store")
	require.NoError(t, s.Create(t.Context(), "log/1", nil))
	require.NoError(t, os.RemoveAll(root))
	_, getErr := s.Get(t.Context(), "log/1")
	_, listErr := s.List(t.Context(), "log")
	for _, err := range []error{getErr, listErr, s.Create(t.Context(), "log/1", nil), s.Delete(t.Context(), "log/1")} {
		require.Equal(t, errcode.Unreachable, errcode.CodeOf(err))
		require.NotErrorIs(t, err, fs.ErrNotExist)
	}
}
