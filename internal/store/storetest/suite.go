// Package storetest has the tests that every backend of the store must pass.
package storetest

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"math"
	"math/rand/v2"
	"strings"
	"sync"
	"testing"
	"testing/iotest"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"halyard.example/kedge/internal/base/errcode"
	"halyard.example/kedge/internal/store"
)

// large is more than any backend writes at once.
const large = 13<<20 + 17

// Run tries a backend. place returns the name of a new, empty store.
func Run(t *testing.T, place func(*testing.T) string) {
	for name, test := range map[string]func(*testing.T, string){
		"probe": probe, "files come back": filesComeBack, "ranges": ranges, "failed body": failedBody, "list and delete": listAndDelete,
		"bad keys": badKeys, "racing creates": racingCreates, "racing puts": racingPuts, "vanished": vanished, "cancelled": cancelled,
		"pour": pour, "pour given up": pourGivenUp, "unfinished": unfinished, "discard": discard,
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			test(t, place(t))
		})
	}
	t.Run("location", func(t *testing.T) {
		one, other := place(t), place(t)
		require.Equal(t, location(t, one), location(t, one))
		require.NotEqual(t, location(t, one), location(t, other))
	})
}

func discard(t *testing.T, name string) {
	s, keys := Open(t, name), []string{"d/a", "d/b & <c>", "d/kept"}
	require.NoError(t, store.Each(s, len(keys), func(i int) error { return s.Put(t.Context(), keys[i], strings.NewReader("x")) }))
	require.Equal(t, errcode.Invalid, errcode.CodeOf(s.Discard(t.Context(), []string{"d/kept", "../d"})))
	require.NoError(t, s.Discard(t.Context(), nil))
	require.NoError(t, s.Discard(t.Context(), []string{keys[0], "d/missing", keys[1]}))
	RequireList(t, s, "d", "kept")
}

// Open is store.Open until the end of the test.
func Open(t testing.TB, name string) store.Store {
	s, err := store.Open(name)
	require.NoError(t, err)
	t.Cleanup(func() { s.Close() })
	return s
}

// Noise returns the same n bytes each time.
func Noise(n int) []byte {
	data := make([]byte, n)
	_, _ = rand.NewChaCha8([32]byte{byte(n)}).Read(data)
	return data
}

// RequireFile ends the test unless key holds want.
func RequireFile(t *testing.T, s store.Store, key string, want []byte) {
	t.Helper()
	got, err := s.Get(t.Context(), key)
	require.NoError(t, err)
	require.True(t, bytes.Equal(want, got), "%s differs", key)
}

// RequireList ends the test unless dir has just those names.
func RequireList(t *testing.T, s store.Store, dir string, want ...string) {
	t.Helper()
	got, err := s.List(t.Context(), dir)
	require.NoError(t, err)
	require.Equal(t, want, got)
}

func location(t *testing.T, name string) string {
	location, err := Open(t, name).Location(t.Context())
	require.NoError(t, err)
	return location
}

func probe(t *testing.T, name string) {
	s := Open(t, name)
	require.NoError(t, store.Probe(t.Context(), s))
	RequireList(t, s, "")
}

func filesComeBack(t *testing.T, name string) {
	const key = "odd ?&%#+/ü/file"
	s := Open(t, name)
	_, err := s.Get(t.Context(), key)
	require.ErrorIs(t, err, fs.ErrNotExist)
	for length := range int64(2) {
		_, err = s.Read(t.Context(), key, 0, length)
		require.ErrorIs(t, err, fs.ErrNotExist)
	}
	for _, size := range []int{0, 1, 4 << 10, 2 << 20, 4<<20 + 17, 6 << 20, 12 << 20, 3 * large, 5} {
		require.NoError(t, s.Put(t.Context(), key, bytes.NewReader(Noise(size))))
		RequireFile(t, Open(t, name), key, Noise(size))
	}
	RequireList(t, s, "", "odd ?&%#+/")
}

// ranges reads them all at once.
func ranges(t *testing.T, name string) {
	s, data := Open(t, name), Noise(large)
	require.NoError(t, errors.Join(s.Put(t.Context(), "f", bytes.NewReader(data)), s.Create(t.Context(), "empty", nil)))
	var reads sync.WaitGroup
	for _, c := range []struct{ offset, length, from, to int64 }{
		{0, math.MaxInt64, 0, large}, {7, 9, 7, 16}, {4099, large, 4099, large}, {70001, 300001, 70001, 370002}, {7, 0, 7, 7}, {-10, 4, large - 10, large - 6},
		{-10, 99, large - 10, large}, {-2 * large, 5, 0, 5}, {large + 1, 5, 0, 0}, {large, 1, 0, 0}, {0, 1, 0, 1}, {large - 1, math.MaxInt64, large - 1, large},
	} {
		for key, want := range map[string][]byte{"f": data[c.from:c.to], "empty": nil} {
			reads.Go(func() {
				if r, err := s.Read(t.Context(), key, c.offset, c.length); assert.NoError(t, err, "%s %+v", key, c) {
					got, err := io.ReadAll(r)
					assert.NoError(t, errors.Join(err, r.Close()))
					assert.True(t, bytes.Equal(want, got), "%s %+v", key, c)
				}
			})
		}
	}
	reads.Wait()
}

func failedBody(t *testing.T, name string) {
	s := Open(t, name)
	require.NoError(t, s.Create(t.Context(), "d/f", []byte("old")))
	for _, size := range []int{0, 10, 2<<20 + 10, large} {
		body := io.MultiReader(bytes.NewReader(Noise(size)), iotest.ErrReader(io.ErrUnexpectedEOF))
		require.ErrorIs(t, s.Put(t.Context(), "d/f", body), io.ErrUnexpectedEOF)
		RequireFile(t, s, "d/f", []byte("old"))
		RequireList(t, s, "d", "f")
	}
}

func listAndDelete(t *testing.T, name string) {
	s := Open(t, name)
	RequireList(t, s, "")
	for _, key := range []string{"d/a", "d/a.b", "d/e/1", "d/e/2", "d/e/3", "d2/a"} {
		require.NoError(t, s.Create(t.Context(), key, nil))
	}
	RequireList(t, s, ".", "d/", "d2/")
	RequireList(t, s, "d/", "a", "a.b", "e/")
	require.NoError(t, s.Delete(t.Context(), "d/e/"))
	RequireList(t, s, "d/e", "1", "2", "3")
	for _, key := range []string{"d/e/1", "d/e/2", "d/e/3", "d/e/", "d/e/", "d/a", "d/a", "no/such"} {
		require.NoError(t, s.Delete(t.Context(), key))
	}
	RequireList(t, s, "d", "a.b")
}

func badKeys(t *testing.T, name string) {
	s := Open(t, name)
	for _, key := range []string{"", ".", "/", "../x", "/x", "a//b", "a/../../b", "a\x00", ".kedge-unfinished-x"} {
		_, getErr := s.Get(t.Context(), key)
		for _, err := range []error{getErr, s.Put(t.Context(), key, strings.NewReader("x")), s.Create(t.Context(), key, nil), s.Delete(t.Context(), key)} {
			require.Equal(t, errcode.Invalid, errcode.CodeOf(err), "%q: %v", key, err)
		}
	}
}

// racingCreates has several writers with the same bytes, so those cannot tell a writer that it has won.
func racingCreates(t *testing.T, name string) {
	var writers [32]store.Store
	for i := range writers {
		writers[i] = Open(t, name)
	}
	for round := range 8 {
		key := fmt.Sprint("log/", round)
		var errs [len(writers)]error
		var race sync.WaitGroup
		for i, s := range writers {
			race.Go(func() { errs[i] = s.Create(t.Context(), key, Noise(i%4)) })
		}
		race.Wait()
		var winners []int
		for i, err := range errs {
			if err == nil {
				winners = append(winners, i)
			} else {
				require.ErrorIs(t, err, fs.ErrExist)
			}
		}
		require.Len(t, winners, 1)
		RequireFile(t, writers[0], key, Noise(winners[0]%4))
	}
}

func racingPuts(t *testing.T, name string) {
	var race sync.WaitGroup
	sizes := []int{1, 2, large, large + 1}
	for _, size := range sizes {
		s := Open(t, name)
		race.Go(func() {
			assert.NoError(t, s.Put(t.Context(), "d/f", bytes.NewReader(Noise(size))))
			got, err := s.Get(t.Context(), "d/f")
			assert.NoError(t, err)
			assert.Contains(t, sizes, len(got))
			assert.True(t, bytes.Equal(got, Noise(len(got))), "the file is a mixture")
		})
	}
	race.Wait()
}

// vanished checks that a store which has been moved away does not look like one that has no checkpoints.
func vanished(t *testing.T, name string) {
	s, mover := Open(t, name), Open(t, name)
	require.NoError(t, s.Create(t.Context(), "log/1", nil))
	require.NoError(t, errors.Join(mover.Delete(t.Context(), "log/1"), mover.Delete(t.Context(), "log/")))
	_, getErr := s.Get(t.Context(), "log/1")
	_, readErr := s.Read(t.Context(), "checkpoints/1", 0, 1)
	_, listErr := s.List(t.Context(), "log")
	for _, err := range []error{getErr, readErr, listErr, s.Create(t.Context(), "log/1", nil), s.Put(t.Context(), "lease/1", strings.NewReader("")), s.Delete(t.Context(), "log/")} {
		require.Equal(t, errcode.Unreachable, errcode.CodeOf(err))
		require.NotErrorIs(t, err, fs.ErrNotExist)
	}
}

func cancelled(t *testing.T, name string) {
	s := Open(t, name)
	require.NoError(t, s.Create(t.Context(), "d/f", nil))
	ctx, cancel := context.WithCancel(t.Context())
	cancel()
	_, getErr := s.Get(ctx, "d/f")
	_, listErr := s.List(ctx, "d")
	for _, err := range []error{getErr, listErr, s.Put(ctx, "d/f", strings.NewReader("x")), s.Put(ctx, "d/g", strings.NewReader("")), s.Create(ctx, "d/g", nil), s.Delete(ctx, "d/f")} {
		require.ErrorIs(t, err, context.Canceled)
	}
	RequireList(t, s, "d", "f")
	RequireFile(t, s, "d/f", nil)
}
