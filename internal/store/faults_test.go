package store_test

import (
	"bytes"
	"context"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"halyard.example/kedge/internal/base/errcode"
	"halyard.example/kedge/internal/base/vfs"
	"halyard.example/kedge/internal/store"
	"halyard.example/kedge/internal/store/standin"
)

// Opening a FIFO blocks in the kernel, as a call to a hung file server does.
func TestCallsReturnFromAHungFileSystem(t *testing.T) {
	root := t.TempDir()
	require.NoError(t, syscall.Mkfifo(root+"/hung", 0o600))
	for _, s := range []store.Store{store.NewDirectory(root), served(t, root)} {
		ctx, cancel := context.WithTimeout(t.Context(), 100*time.Millisecond)
		_, err := s.Read(ctx, "hung", 0, 1)
		cancel()
		require.ErrorIs(t, err, context.DeadlineExceeded)
	}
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

func TestFullStoreRefusesBundlesUntilOneIsDeleted(t *testing.T) {
	dir := t.TempDir()
	require.NoError(t, os.WriteFile(dir+"/old.bundle", noise(2<<20), 0o600))
	address, _ := serve(t, standin.Config{Dir: dir, Capacity: 3 << 20})
	s := dial(t, address)
	put := func(size int) error { return s.Put(t.Context(), "new.bundle", bytes.NewReader(noise(size))) }
	for _, size := range []int{2 << 20, 40 << 20} {
		err := put(size)
		require.Equal(t, errcode.NoRoom, errcode.CodeOf(err), err)
		require.ErrorContains(t, err, "--capacity")
	}
	require.NoError(t, s.Create(t.Context(), "tombstone", []byte("old")))
	require.NoError(t, s.Delete(t.Context(), "old.bundle"))
	for range 4 {
		require.NoError(t, put(1<<20))
	}
}

func TestFullStoreRefusesSmallFilesToo(t *testing.T) {
	address, _ := serve(t, standin.Config{Dir: t.TempDir(), Capacity: 1000})
	s := dial(t, address)
	require.NoError(t, s.Create(t.Context(), "filler", noise(1000)))
	require.Equal(t, errcode.NoRoom, errcode.CodeOf(s.Create(t.Context(), "log/1", noise(1))))
	require.Equal(t, errcode.NoRoom, errcode.CodeOf(s.Put(t.Context(), "filler", bytes.NewReader(noise(1)))))
	requireFile(t, s, "filler", noise(1000))
	require.NoError(t, s.Delete(t.Context(), "filler"))
	require.NoError(t, s.Create(t.Context(), "log/1", noise(1000)))
}

func TestEveryKindOfStoreChecksWhoCanReadAFile(t *testing.T) {
	root, err := os.MkdirTemp("/tmp", "kedge-test") // t.TempDir is out of other users' reach
	require.NoError(t, err)
	defer os.RemoveAll(root)
	for _, s := range []store.Store{store.NewDirectory(root + "/a"), served(t, root+"/b"), served(t, root+"/c", root+"/d")} {
		require.NoError(t, s.Create(t.Context(), "key", nil))
		require.NoError(t, s.Properties().Owners.CheckPrivate(t.Context(), "key"))
		require.NoError(t, filepath.WalkDir(root, func(path string, _ fs.DirEntry, _ error) error { return os.Chmod(path, 0o755) }))
		require.ErrorContains(t, s.Properties().Owners.CheckPrivate(t.Context(), "key"), "chmod 600")
	}
}

func TestSecrets(t *testing.T) {
	address, _ := serve(t, standin.Config{Dir: t.TempDir()})
	t.Setenv(store.SecretEnv, "")
	t.Setenv(store.SecretFileEnv, "")
	_, err := store.Open(store.Scheme + address)
	require.ErrorContains(t, err, store.SecretFileEnv)

	file := t.TempDir() + "/secret"
	secret, err := store.EnsureSecret(t.Context(), file, vfs.Private)
	require.NoError(t, err)
	again, err := store.EnsureSecret(t.Context(), file, vfs.Private)
	require.NoError(t, err)
	require.Equal(t, secret, again)
	t.Setenv(store.SecretFileEnv, file)
	s, err := store.Open(store.Scheme + address)
	require.NoError(t, err)
	require.Equal(t, errcode.Denied, errcode.CodeOf(s.Put(t.Context(), "x", bytes.NewReader(noise(1<<20)))))

	require.NoError(t, os.WriteFile(file+"2", []byte(testSecret+"\r\n"), 0o600))
	s, err = store.Open(store.Scheme + address + "?secret-file=" + file + "2")
	require.NoError(t, err)
	requireList(t, s, "")
	require.NoError(t, s.Close())
}

func TestBadLocationsAreRefused(t *testing.T) {
	t.Setenv(store.SecretEnv, testSecret)
	for _, location := range []string{"", "gs://bucket", "kedge://", "kedge://host", "kedge://a:1,", "kedge://a:1,a:1", "kedge://a:1/path"} {
		_, err := store.Open(location)
		require.Equal(t, errcode.Invalid, errcode.CodeOf(err), location)
	}
}

func TestServerDeathIsNotTheEndOfAFile(t *testing.T) {
	dir := t.TempDir()
	require.NoError(t, os.WriteFile(dir+"/f", noise(8<<20), 0o600))
	address, stop := serve(t, standin.Config{Dir: dir, Rate: 100_000})
	s := dial(t, address)
	r, err := s.Read(t.Context(), "f", 0, 8<<20)
	require.NoError(t, err)
	defer r.Close()
	stop()
	_, err = io.ReadAll(r)
	require.Equal(t, errcode.Unreachable, errcode.CodeOf(err))
	require.Equal(t, errcode.Unreachable, errcode.CodeOf(s.Put(t.Context(), "g", bytes.NewReader(noise(1<<20)))))
}

func TestCountersLeaveOutSmallFiles(t *testing.T) {
	s := served(t, t.TempDir(), t.TempDir())
	for _, key := range []string{"d/1.bundle", "d/manifest"} {
		require.NoError(t, s.Put(t.Context(), key, bytes.NewReader(noise(1<<20))))
		r, err := s.Read(t.Context(), key, 0, 1000)
		require.NoError(t, err)
		_, err = io.Copy(io.Discard, r)
		require.NoError(t, err)
		require.NoError(t, r.Close())
	}
	counters, err := store.ReadCounters(t.Context(), s)
	require.NoError(t, err)
	require.Equal(t, []int64{1 << 20, 1000, 4}, []int64{counters.BytesWritten, counters.BytesRead, counters.Operations})
	require.Positive(t, counters.Busy)
}
