package store_test

import (
	"bytes"
	"cmp"
	"crypto/rand"
	"errors"
	"io"
	"io/fs"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"halyard.example/kedge/internal/node/tier"
	"halyard.example/kedge/internal/store"
)

func TestPour(t *testing.T) {
	memory, free, err := tier.Scratch(3 * store.PieceAlignment)
	require.NoError(t, err)
	defer free()
	_, _ = rand.Read(memory)
	data := memory[:2*store.PieceAlignment+77]
	directory, err := store.Open(t.TempDir())
	require.NoError(t, err)
	// Any other store gets the pieces through Put.
	for name, s := range map[string]store.Store{"directory": directory, "other": struct{ store.Store }{directory}} {
		pour := func(failure error) error {
			return store.Pour(t.Context(), s, name, 1<<20, func(sink store.Sink) error {
				defer sink.Recall()
				sink.Add(data[store.PieceAlignment:], store.PieceAlignment)
				if taken, err := sink.Taken(); taken != 0 || err != nil || failure != nil {
					return cmp.Or(err, failure, errors.New("it went past a gap"))
				}
				sink.Add(data[:store.PieceAlignment], 0)
				for ; ; time.Sleep(time.Millisecond) {
					if taken, err := sink.Taken(); err != nil || taken == int64(len(data)) {
						return err
					}
				}
			})
		}
		require.ErrorIs(t, pour(io.ErrNoProgress), io.ErrNoProgress)
		_, err := s.Get(t.Context(), name)
		require.ErrorIs(t, err, fs.ErrNotExist)
		require.NoError(t, pour(nil))
		got, err := s.Get(t.Context(), name)
		require.NoError(t, err)
		require.True(t, bytes.Equal(data, got))
	}
}

func TestADivertedDrainNeverCountsAsStored(t *testing.T) {
	elsewhere := t.TempDir()
	t.Setenv("KEDGE_TEST_DIVERT_DRAIN", elsewhere)
	s, err := store.Open(t.TempDir())
	require.NoError(t, err)
	require.ErrorContains(t, store.Pour(t.Context(), s, "bundle", 1, func(store.Sink) error { return nil }), "not in the store")
	require.FileExists(t, filepath.Join(elsewhere, "bundle"))
	_, err = s.Get(t.Context(), "bundle")
	require.ErrorIs(t, err, fs.ErrNotExist)
}
