package store_test

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"math"
	"math/rand/v2"
	"net"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"testing"
	"testing/iotest"

	"github.com/stretchr/testify/require"

	"halyard.example/kedge/internal/base/errcode"
	"halyard.example/kedge/internal/store"
	"halyard.example/kedge/internal/store/standin"
)

const testSecret = "a secret for the tests"

// serve runs a server until stop or the end of the test, and returns its address.
func serve(t testing.TB, config standin.Config) (address string, stop func()) {
	config.Secret = testSecret
	server, err := standin.New(t.Context(), config)
	require.NoError(t, err)
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	ctx, cancel := context.WithCancel(context.Background())
	done := make(chan error)
	go func() { done <- server.Serve(ctx, listener) }()
	stop = sync.OnceFunc(func() {
		cancel()
		require.NoError(t, <-done)
	})
	t.Cleanup(stop)
	return listener.Addr().String(), stop
}

func dial(t testing.TB, addresses ...string) store.Store {
	s, err := store.Dial(store.Scheme+strings.Join(addresses, ","), testSecret)
	require.NoError(t, err)
	t.Cleanup(func() { s.Close() })
	return s
}

func served(t testing.TB, dirs ...string) store.Store {
	var addresses []string
	for _, dir := range dirs {
		address, _ := serve(t, standin.Config{Dir: dir})
		addresses = append(addresses, address)
	}
	return dial(t, addresses...)
}

// eachBackend runs test on each kind of store, all of whose files lie under root.
func eachBackend(t *testing.T, test func(t *testing.T, s store.Store, root string)) {
	for name, open := range map[string]func(*testing.T, string) store.Store{
		"directory": func(_ *testing.T, root string) store.Store { return store.NewDirectory(root + "/new/store") },
		"served":    func(t *testing.T, root string) store.Store { return served(t, root+"/a") },
		"striped":   func(t *testing.T, root string) store.Store { return served(t, root+"/a", root+"/b", root+"/c") },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			root := t.TempDir()
			test(t, open(t, root), root)
		})
	}
}

func noise(n int) []byte {
	data := make([]byte, n)
	_, _ = rand.NewChaCha8([32]byte{byte(n)}).Read(data)
	return data
}

func requireFile(t *testing.T, s store.Store, key string, want []byte) {
	t.Helper()
	got, err := s.Get(t.Context(), key)
	require.NoError(t, err)
	require.True(t, bytes.Equal(want, got), "%s differs", key)
}

func requireList(t *testing.T, s store.Store, dir string, want ...string) {
	t.Helper()
	got, err := s.List(t.Context(), dir)
	require.NoError(t, err)
	require.Equal(t, want, got)
}

func TestFilesComeBackAndArePrivate(t *testing.T) {
	eachBackend(t, func(t *testing.T, s store.Store, root string) {
		const key = "odd ?&%#/ü/file"
		_, err := s.Get(t.Context(), key)
		require.ErrorIs(t, err, fs.ErrNotExist)
		_, err = s.Read(t.Context(), key, 0, 1)
		require.ErrorIs(t, err, fs.ErrNotExist)
		for _, size := range []int{0, 1, store.BlockBytes, 2*store.BlockBytes + 17, 5} {
			require.NoError(t, s.Put(t.Context(), key, bytes.NewReader(noise(size))))
			requireFile(t, s, key, noise(size))
		}
		require.NoError(t, filepath.Walk(root, func(path string, info fs.FileInfo, err error) error {
			if err == nil && path != root {
				require.Zero(t, info.Mode().Perm()&0o077, path)
				require.False(t, store.IsUnfinished(info.Name()), path)
			}
			return err
		}))
	})
}

func TestReadRanges(t *testing.T) {
	const size = store.BlockBytes + 100
	data := noise(size)
	eachBackend(t, func(t *testing.T, s store.Store, _ string) {
		require.NoError(t, s.Put(t.Context(), "f", bytes.NewReader(data)))
		for _, c := range []struct{ offset, length, from, to int64 }{
			{0, math.MaxInt64, 0, size}, {7, 9, 7, 16}, {4099, size, 4099, size}, {70001, 300001, 70001, 370002}, {7, 0, 7, 7}, {-10, 4, size - 10, size - 6},
			{-10, 99, size - 10, size}, {-2 * size, 5, 0, 5}, {size + 1, 5, 0, 0},
		} {
			r, err := s.Read(t.Context(), "f", c.offset, c.length)
			require.NoError(t, err)
			got, err := io.ReadAll(r)
			require.NoError(t, errors.Join(err, r.Close()))
			require.True(t, bytes.Equal(data[c.from:c.to], got), "%+v", c)
		}
	})
}

func TestFailedBodyKeepsTheOldFile(t *testing.T) {
	eachBackend(t, func(t *testing.T, s store.Store, _ string) {
		require.NoError(t, s.Create(t.Context(), "d/f", []byte("old")))
		for _, size := range []int{0, 10, store.BlockBytes + 10} {
			body := io.MultiReader(bytes.NewReader(noise(size)), iotest.ErrReader(io.ErrUnexpectedEOF))
			require.ErrorIs(t, s.Put(t.Context(), "d/f", body), io.ErrUnexpectedEOF)
			requireFile(t, s, "d/f", []byte("old"))
			requireList(t, s, "d", "f")
		}
	})
}

func TestOneCreateWins(t *testing.T) {
	eachBackend(t, func(t *testing.T, s store.Store, _ string) {
		errs := make([]error, 32)
		var group sync.WaitGroup
		for i := range errs {
			group.Go(func() { errs[i] = s.Create(t.Context(), "log/1", []byte{byte(i)}) })
		}
		group.Wait()
		var winners []byte
		for i, err := range errs {
			if err == nil {
				winners = append(winners, byte(i))
			} else {
				require.ErrorIs(t, err, fs.ErrExist)
			}
		}
		require.Len(t, winners, 1)
		requireFile(t, s, "log/1", winners)
	})
}

func TestListAndDelete(t *testing.T) {
	eachBackend(t, func(t *testing.T, s store.Store, root string) {
		requireList(t, s, "")
		for _, key := range []string{"d/a", "d/a.b", "d/e/1", "d/e/2", "d/e/3"} {
			require.NoError(t, s.Create(t.Context(), key, nil))
		}
		dirs, _ := filepath.Glob(root + "/*/d/e")
		more, _ := filepath.Glob(root + "/*/*/d/e")
		require.NoError(t, os.WriteFile(filepath.Join(append(dirs, more...)[0], store.UnfinishedPrefix+"x"), nil, 0o600))
		requireList(t, s, "d/", "a", "a.b", "e/")
		requireList(t, s, "d/e", "1", "2", "3")
		require.NoError(t, s.Delete(t.Context(), "d/e/"))
		requireList(t, s, "d/e", "1", "2", "3")
		for _, key := range []string{"d/e/1", "d/e/2", "d/e/3", "d/e/", "d/e/", "d/a", "d/a", "no/such"} {
			require.NoError(t, s.Delete(t.Context(), key))
		}
		requireList(t, s, "d", "a.b")
	})
}

func TestBadKeysAreRefused(t *testing.T) {
	eachBackend(t, func(t *testing.T, s store.Store, _ string) {
		for _, key := range []string{"", ".", "/", "../x", "/x", "a//b", "a/../../b", "a\x00", store.UnfinishedPrefix + "x"} {
			_, getErr := s.Get(t.Context(), key)
			for _, err := range []error{getErr, s.Put(t.Context(), key, strings.NewReader("x")), s.Delete(t.Context(), key)} {
				require.Equal(t, errcode.Invalid, errcode.CodeOf(err), "%q: %v", key, err)
			}
		}
	})
}

// An unmounted store must not look like one that has no checkpoints.
func TestVanishedStoreIsUnreachable(t *testing.T) {
	eachBackend(t, func(t *testing.T, s store.Store, root string) {
		require.NoError(t, s.Create(t.Context(), "log/1", nil))
		require.NoError(t, os.RemoveAll(root))
		_, getErr := s.Get(t.Context(), "log/1")
		_, listErr := s.List(t.Context(), "log")
		for _, err := range []error{getErr, listErr, s.Create(t.Context(), "log/1", nil), s.Delete(t.Context(), "log/1")} {
			require.Equal(t, errcode.Unreachable, errcode.CodeOf(err))
			require.NotErrorIs(t, err, fs.ErrNotExist)
		}
	})
}

func TestStripesSurviveRestartAndMergeIntoADirectory(t *testing.T) {
	a, b, merged := t.TempDir(), t.TempDir(), t.TempDir()
	first := served(t, a, b)
	for i := range 20 {
		require.NoError(t, first.Create(t.Context(), fmt.Sprint("d/", i), noise(i)))
	}
	for _, dir := range []string{a, b} {
		require.DirExists(t, dir+"/d")
		require.NoError(t, os.CopyFS(merged, os.DirFS(dir)))
	}
	var locations []string
	for _, s := range []store.Store{first, served(t, b, a), store.NewDirectory(merged)} {
		for i := range 20 {
			requireFile(t, s, fmt.Sprint("d/", i), noise(i))
		}
		location, err := s.Location(t.Context())
		require.NoError(t, err)
		locations = append(locations, location)
	}
	require.Equal(t, locations[0], locations[1])
	require.NotEqual(t, locations[0], locations[2])
}

// The leader counts slots by a bundle's position, so positions must go round any number of stripes.
func TestBundlesGoRoundTheStripes(t *testing.T) {
	first := store.Spread("checkpoints/7-9/00/00000000000000ff.bundle")
	for key, position := range map[string]uint64{"3f/0000000000000123": 63, "00/0000000000000abc-64": 64, "27/0000000000000001-999": 999} {
		require.Equal(t, first+position, store.Spread("checkpoints/7-9/"+key+".bundle"), key)
	}
}
