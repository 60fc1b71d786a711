package storetest

import (
	"cmp"
	"errors"
	"io"
	"io/fs"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"halyard.example/kedge/internal/store"
)

const pieceBytes = 1 << 20

// pourer hands a sink Noise(size). It spoils whatever is freed, as a drain does by using the memory again.
type pourer struct {
	data   []byte
	handed int64
}

func newPourer(t *testing.T, size int) *pourer {
	memory, err := unix.Mmap(-1, 0, size+2*store.PieceAlignment, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_ANON|unix.MAP_PRIVATE)
	require.NoError(t, err)
	t.Cleanup(func() { _ = unix.Munmap(memory) })
	return &pourer{data: memory[:copy(memory, Noise(size))]}
}

// until hands over no more than the sink awaits, last piece first, until so many bytes are freed.
func (p *pourer) until(sink store.Sink, freed int64) error {
	for size := int64(len(p.data)); ; time.Sleep(time.Millisecond) {
		progress, err := sink.Progress()
		if clear(p.data[:progress.Freed]); progress.Sent < progress.Freed || progress.Sent > p.handed {
			return errors.New("it counts bytes wrongly")
		} else if err != nil || progress.Freed >= freed {
			return err
		}
		if p.handed == size {
			continue
		}
		for offset := (min(progress.Awaited, size) - 1) / pieceBytes * pieceBytes; offset >= p.handed; offset -= pieceBytes {
			sink.Add(p.data[offset:min(offset+pieceBytes, size)], offset)
		}
		if p.handed = min(size, (progress.Awaited+pieceBytes-1)/pieceBytes*pieceBytes); p.handed == size {
			sink.End(size)
		}
	}
}

// PourNoise pours Noise(size).
func PourNoise(t *testing.T, s store.Store, key string, size int) error {
	return s.Pour(t.Context(), key, 2*int64(size)+pieceBytes, func(sink store.Sink) error {
		defer sink.Recall()
		return newPourer(t, size).until(sink, int64(size))
	})
}

func pour(t *testing.T, name string) {
	s := Open(t, name)
	for _, size := range []int{77, 6 << 20, large} {
		require.NoError(t, PourNoise(t, s, "d/f", size))
		RequireFile(t, s, "d/f", Noise(size))
	}
}

func pourGivenUp(t *testing.T, name string) {
	s := Open(t, name)
	require.ErrorIs(t, s.Pour(t.Context(), "f", large, func(sink store.Sink) error {
		defer sink.Recall()
		sink.Add(newPourer(t, large).data[pieceBytes:], pieceBytes)
		sink.End(large)
		if progress, err := sink.Progress(); progress.Freed != 0 || err != nil {
			return cmp.Or(err, errors.New("it went past a gap"))
		}
		return io.ErrNoProgress
	}), io.ErrNoProgress)
	_, err := s.Get(t.Context(), "f")
	require.ErrorIs(t, err, fs.ErrNotExist)
}

// unfinished checks that a sweep can find a half-written file, and that only the deletion of its own directory ends it.
func unfinished(t *testing.T, name string) {
	s, sweeper := Open(t, name), Open(t, name)
	deleting := func(keys ...string) func() error {
		return func() (err error) {
			for _, key := range keys {
				err = errors.Join(err, sweeper.Delete(t.Context(), key))
			}
			return err
		}
	}
	write := func(dir string, meanwhile func() error) error {
		return s.Pour(t.Context(), dir+"/e/f", large, func(sink store.Sink) error {
			defer sink.Recall()
			p := newPourer(t, large)
			if err := p.until(sink, 1); err != nil {
				return err
			}
			inside, errInside := sweeper.List(t.Context(), dir+"/e")
			above, errAbove := sweeper.List(t.Context(), dir)
			if err := errors.Join(errInside, errAbove); err != nil || len(inside) != 0 || len(above) != 1 {
				t.Errorf("a half-written file's directory lists %q, and its parent %q: %v", inside, above, err)
			}
			if err := meanwhile(); err != nil {
				t.Error(err)
			}
			return p.until(sink, large)
		})
	}
	require.NoError(t, write("live", deleting("live/e2/", "live/", "liv/")))
	RequireFile(t, s, "live/e/f", Noise(large))
	require.Error(t, write("dead", deleting("dead/e/", "dead/")))
	RequireList(t, s, "", "live/")
	if uploads := sweeper.Properties().Uploads; uploads != nil {
		require.NoError(t, write("live/a", func() error { return uploads.Clear(t.Context(), "liv") }))
		require.Error(t, write("live/b", func() error { return uploads.Clear(t.Context(), "live") }))
		RequireList(t, s, "live/b/e")
		RequireFile(t, s, "live/a/e/f", Noise(large))
	}
}
