package bundle

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"slices"

	"golang.org/x/sync/errgroup"

	"halyard.example/kedge/internal/base/idle"
	"halyard.example/kedge/internal/store"
)

// Source reads part of a file as store.Store's Read does: a negative offset
// counts from the end, and the stream stops early only where the file does.
type Source func(offset, length int64) (io.ReadCloser, error)

// InStore is the Source for a file in the store.
func InStore(ctx context.Context, s store.Store, key string) Source {
	return func(offset, length int64) (io.ReadCloser, error) { return s.Read(ctx, key, offset, length) }
}

// At is the Source for a file of the given size.
func At(r io.ReaderAt, size int64) Source {
	return func(offset, length int64) (io.ReadCloser, error) {
		if offset < 0 {
			offset = max(0, size+offset)
		}
		return io.NopCloser(io.NewSectionReader(r, offset, length)), nil
	}
}

// fill differs from io.ReadFull in keeping a short file, which is ErrCorrupt,
// apart from a broken stream.
func fill(r io.Reader, dst []byte) error {
	for len(dst) > 0 {
		n, err := r.Read(dst)
		dst = dst[n:]
		switch {
		case len(dst) == 0:
		case err == io.EOF:
			return corrupt("the file is too short")
		case err != nil:
			return err
		}
	}
	return nil
}

func readEnd(src Source, back, length int) ([]byte, error) {
	r, err := src(-int64(back), int64(length))
	if err != nil {
		return nil, err
	}
	defer r.Close()
	// The buffer grows with what is read, since a damaged trailer may give any length.
	b, err := io.ReadAll(r)
	if err == nil && len(b) < length {
		err = corrupt("the file is too short")
	}
	return b, err
}

// Unpack puts a chunk's verified bytes in dst, which has the chunk's size. Its
// only error is ErrCorrupt.
type Unpack func(dst []byte) error

// Stream reads the chunks in refs, each byte once and neighbours in one read,
// and visits them on up to workers goroutines. It stops at a visit's error.
func (l *Layout) Stream(src Source, refs []Ref, workers int, visit func(Ref, Unpack) error) error {
	return l.StreamPacked(src, refs, workers, func(ref Ref, p Packed, short error) error {
		return visit(ref, func(dst []byte) error {
			if short != nil {
				return short
			}
			_, err := l.Index.Unpack(ref, p, dst)
			return err
		})
	})
}

var storedChunks = idle.List[[]byte]{New: func() *[]byte { return new([]byte) }}

// StreamPacked is Stream for chunks as the file has them, unverified. A visit gets an ErrCorrupt if the file ends before its chunk does.
// The bytes last only until the visit returns.
func (l *Layout) StreamPacked(src Source, refs []Ref, workers int, visit func(ref Ref, p Packed, short error) error) error {
	refs = l.InOrder(refs)
	group, failed := errgroup.WithContext(context.Background())
	group.SetLimit(workers)
	read := func(run []Ref, bytes int64) error {
		r, err := src(l.Places[run[0]].Offset, bytes)
		if err != nil {
			return err
		}
		defer r.Close()
		for _, ref := range run {
			if failed.Err() != nil {
				break
			}
			length := int(l.Places[ref].Length)
			buffer := storedChunks.Get()
			*buffer = slices.Grow(*buffer, length)
			stored := (*buffer)[:length]
			short := fill(r, stored)
			if short != nil && !errors.Is(short, ErrCorrupt) {
				return short
			}
			group.Go(func() error {
				defer storedChunks.Put(buffer)
				return visit(ref, Packed{Form: l.Places[ref].Form, Data: stored}, short)
			})
		}
		return nil
	}
	var err error
	for len(refs) > 0 && err == nil && failed.Err() == nil {
		n, bytes := l.neighbours(refs)
		err = read(refs[:n], bytes)
		refs = refs[n:]
	}
	return cmp.Or(group.Wait(), err)
}

// InOrder returns the refs in the order in which a stream begins their visits.
func (l *Layout) InOrder(refs []Ref) []Ref {
	return slices.SortedStableFunc(slices.Values(refs), func(a, b Ref) int { return cmp.Compare(l.Places[a].Offset, l.Places[b].Offset) })
}

// neighbours returns how many of the first refs lie end to end, and their size.
func (l *Layout) neighbours(refs []Ref) (n int, bytes int64) {
	start := l.Places[refs[0]].Offset
	for n < len(refs) && l.Places[refs[n]].Offset == start+bytes {
		bytes += int64(l.Places[refs[n]].Length)
		n++
	}
	return n, bytes
}

// ReadShard writes the verified bytes of rank's shard to w, each at its offset
// in the shard and in any order.
func (l *Layout) ReadShard(src Source, rank uint32, w io.WriterAt) error {
	s := l.Index.Shard(rank)
	if s == nil {
		return fmt.Errorf("bundle %016x does not hold rank %d", l.Index.ID, rank)
	}
	buffer := make([]byte, min(ChunkBytes, s.Bytes))
	return l.Stream(src, s.Refs(), 1, func(ref Ref, unpack Unpack) error {
		offset, length := Extent(s.Bytes, ref.Chunk)
		if err := unpack(buffer[:length]); err != nil {
			return err
		}
		_, err := w.WriteAt(buffer[:length], offset)
		return err
	})
}
