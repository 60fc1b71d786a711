package reader

import (
	"context"
	"fmt"
	"io"
	"slices"
	"sort"

	"golang.org/x/sync/errgroup"

	"halyard.example/kedge/internal/base/errcode"
	"halyard.example/kedge/internal/format/bundle"
)

// windowBytes is how much Copy reads ahead of what it has written.
const windowBytes = 16 * bundle.ChunkBytes

// Read returns the whole of a rank's region or file.
func (c *Checkpoint) Read(ctx context.Context, rank int, name string) ([]byte, error) {
	s, start, length, err := c.locate(ctx, rank, name, 0, -1)
	if err != nil {
		return nil, err
	}
	data := make([]byte, length)
	if err := c.fill(ctx, s, data, start); err != nil {
		return nil, err
	}
	return data, nil
}

// ReadAt fills dst from offset in a rank's region or file. It reads only the
// chunks, of 2 MiB, that the range touches. A range past the end is an error.
func (c *Checkpoint) ReadAt(ctx context.Context, rank int, name string, dst []byte, offset int64) error {
	s, start, _, err := c.locate(ctx, rank, name, offset, int64(len(dst)))
	if err != nil {
		return err
	}
	return c.fill(ctx, s, dst, start)
}

// Copy writes length bytes from offset in a rank's region or file to w, in order.
// A negative length means the rest. No byte is written before it is verified.
func (c *Checkpoint) Copy(ctx context.Context, w io.Writer, rank int, name string, offset, length int64) error {
	s, start, length, err := c.locate(ctx, rank, name, offset, length)
	if err != nil {
		return err
	}
	var writing errgroup.Group
	var filled, written []byte
	for end := start + length; start < end; {
		n := min(end-start, windowBytes-start%windowBytes)
		filled = slices.Grow(filled[:0], int(n))[:n]
		err := c.fill(ctx, s, filled, start)
		if failed := writing.Wait(); failed != nil {
			return failed
		} else if err != nil {
			return err
		}
		filled, written, start = written, filled, start+n
		data := written
		writing.Go(func() error {
			_, err := w.Write(data)
			return err
		})
	}
	return writing.Wait()
}

// Scan reads all of a rank in one pass. It calls visit, concurrently and in any
// order, with each piece of each region; region is a position in Regions. The
// data lasts until visit returns.
func (c *Checkpoint) Scan(ctx context.Context, rank int, visit func(region int, offset int64, data []byte) error) error {
	s, err := c.shard(ctx, rank)
	if err != nil {
		return err
	}
	return c.scan(ctx, s, 0, s.Bytes, false, func(start int64, data []byte) error {
		end := start + int64(len(data))
		i := sort.Search(len(s.Regions), func(i int) bool { return s.Regions[i].Offset+s.Regions[i].Bytes > start })
		for ; i < len(s.Regions) && s.Regions[i].Offset < end; i++ {
			r := s.Regions[i]
			if from, to := max(start, r.Offset), min(end, r.Offset+r.Bytes); from < to {
				if err := visit(i, from-r.Offset, data[from-start:to-start]); err != nil {
					return err
				}
			}
		}
		return nil
	})
}

// locate returns where a range of a region lies in its shard.
func (c *Checkpoint) locate(ctx context.Context, rank int, name string, offset, length int64) (s *shard, start, n int64, err error) {
	s, r, err := c.region(ctx, rank, name)
	if err != nil {
		return nil, 0, 0, err
	}
	if offset < 0 || offset > r.Bytes || length > r.Bytes-offset {
		return nil, 0, 0, errcode.New(errcode.Invalid, "the range at offset %d does not fit region %q of rank %d, which has %d bytes", offset, name, rank, r.Bytes)
	}
	if length < 0 {
		length = r.Bytes - offset
	}
	return s, r.Offset + offset, length, nil
}

func (c *Checkpoint) region(ctx context.Context, rank int, name string) (s *shard, r bundle.Region, err error) {
	if s, err = c.shard(ctx, rank); err != nil {
		return nil, r, err
	}
	i, found := s.position(name)
	if !found {
		return nil, r, errcode.New(errcode.Invalid, "region %q %w in rank %d of checkpoint %d, which has %s", name, ErrNotFound, rank, c.ID, names(s.Regions))
	}
	return s, s.Regions[i], nil
}

func names(regions []bundle.Region) string {
	const most = 12
	var shown []string
	for _, r := range regions[:min(most, len(regions))] {
		shown = append(shown, r.Name)
	}
	if len(regions) > most {
		return fmt.Sprintf("%q and %d more", shown, len(regions)-most)
	}
	return fmt.Sprintf("%q", shown)
}

func (c *Checkpoint) fill(ctx context.Context, s *shard, dst []byte, start int64) error {
	return c.scan(ctx, s, start, int64(len(dst)), len(dst) < bundle.ChunkBytes, func(at int64, data []byte) error {
		copy(dst[at-start:], data)
		return nil
	})
}

// scan visits the verified pieces of a range of the shard.
func (c *Checkpoint) scan(ctx context.Context, s *shard, start, length int64, small bool, visit func(at int64, data []byte) error) error {
	if length == 0 {
		return nil
	}
	var refs []bundle.Ref
	for chunk := start / bundle.ChunkBytes; chunk*bundle.ChunkBytes < start+length; chunk++ {
		refs = append(refs, bundle.Ref{Rank: s.Rank, Chunk: uint32(chunk)})
	}
	return c.eachChunk(ctx, s.part.key, s.layout, refs, 8, small, func(ref bundle.Ref, chunk []byte) error {
		at, n := bundle.Extent(s.Bytes, ref.Chunk)
		from, to := max(start, at), min(start+length, at+int64(n))
		return visit(from, chunk[from-at:to-at])
	})
}
