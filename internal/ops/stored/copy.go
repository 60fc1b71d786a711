package stored

import (
	"bufio"
	"bytes"
	"cmp"
	"context"
	"fmt"
	"io"
	"runtime"
	"sync"
	"sync/atomic"

	"golang.org/x/sync/errgroup"

	"halyard.example/kedge/internal/base/errcode"
	"halyard.example/kedge/internal/format/bundle"
	"halyard.example/kedge/internal/format/codec"
	"halyard.example/kedge/internal/format/ledger"
	"halyard.example/kedge/internal/format/pb"
	"halyard.example/kedge/internal/store"
)

// copiesAtOnce is more than bundlesAtOnce, since each copy also waits for the other store.
const copiesAtOnce = 8

// Record returns the checkpoint's manifest, or nil if that cannot be read.
func (k *Checkpoint) Record() *pb.Record { return k.record }

// CopyBundles gives dir of another store each bundle that it lacks or has damaged, and reads all of them back.
// It returns their size there. It calls done, from several goroutines, so that the sum comes to the checkpoint's bytes.
func (k *Checkpoint) CopyBundles(ctx context.Context, from, to store.Store, dir string, done func(bytes int64)) (int64, error) {
	present, err := ledger.Resume(ctx, to, dir, k.record)
	if err != nil {
		return 0, err
	}
	isPresent := map[int]bool{}
	for _, position := range present {
		isPresent[int(position)] = true
	}
	var size atomic.Int64
	workers := max(2, runtime.GOMAXPROCS(0)/min(copiesAtOnce, max(1, len(k.bundles))))
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(copiesAtOnce)
	for i, b := range k.bundles {
		group.Go(func() error {
			source, key := ledger.BundleKey(k.dir, i, b.Id), ledger.BundleKey(dir, i, b.Id)
			copied, counted := bundle.InStore(ctx, to, key), &atomic.Int64{}
			half := func(n int64) { counted.Add(n / 2); done(n / 2) }
			var err error
			if isPresent[i] {
				err = ledger.VerifyBundle(copied, b, workers, half)
			}
			if !isPresent[i] || isDamage(err) {
				done(-counted.Swap(0))
				if err := copyBundle(ctx, bundle.InStore(ctx, from, source), to, key, b, workers, half); isDamage(err) {
					return errcode.New(errcode.Lost, "read %s: %w", source, err)
				} else if err != nil {
					return fmt.Errorf("copy %s: %w", source, err)
				}
				err = ledger.VerifyBundle(copied, b, workers, half)
			}
			if err != nil {
				return fmt.Errorf("read the copy %s back: %w", key, err)
			}
			done(b.Bytes - counted.Load())
			return addSize(&size, copied)
		})
	}
	err = group.Wait()
	return size.Load(), err
}

func addSize(size *atomic.Int64, src bundle.Source) error {
	layout, err := bundle.Open(src)
	if err != nil {
		return err
	}
	for _, place := range layout.Places {
		size.Add(int64(place.Length))
	}
	return nil
}

func copyBundle(ctx context.Context, src bundle.Source, to store.Store, key string, b *pb.Bundle, workers int, read func(int64)) error {
	layout, err := bundle.Open(src)
	if err != nil {
		return err
	} else if !bytes.Equal(layout.Index.Root(), b.Root) {
		return fmt.Errorf("%w: the file is not the bundle that the manifest names", bundle.ErrCorrupt)
	}
	body, pipe := io.Pipe()
	unread := make(chan error, 1)
	go func() {
		err := repack(layout, src, pipe, b.Id, workers, read)
		pipe.CloseWithError(err)
		unread <- err
	}()
	err = to.Put(store.WithSize(ctx, b.Bytes+b.Bytes/16), key, body) // with ample room for the index
	body.CloseWithError(err)
	return cmp.Or(<-unread, err)
}

// chunkRoom is for one chunk, as the program had it and compressed.
type chunkRoom struct{ raw, packed [bundle.ChunkBytes]byte }

var chunkRooms = sync.Pool{New: func() any { return new(chunkRoom) }}

// turn is a chunk's to be written.
type turn struct{ comes, ends chan struct{} }

// repack writes a bundle's file anew from chunks that have decoded to their hashes. It compresses those that a hurried drain left raw.
// It keeps their order, so that two commands at once write the same file, and neither spoils a read of the other's.
func repack(layout *bundle.Layout, src bundle.Source, w io.Writer, id uint64, workers int, read func(int64)) error {
	out, header := bufio.NewWriter(w), bundle.Header(id)
	written, end := bundle.Layout{Index: layout.Index, Places: map[bundle.Ref]bundle.Place{}}, int64(len(header))
	if _, err := out.Write(header); err != nil {
		return err
	}
	refs, turns := layout.InOrder(layout.Index.Refs()), map[bundle.Ref]turn{}
	last := make(chan struct{})
	close(last)
	for _, ref := range refs {
		turns[ref] = turn{comes: last, ends: make(chan struct{})}
		last = turns[ref].ends
	}
	if err := layout.StreamPacked(src, refs, workers, func(ref bundle.Ref, p bundle.Packed, short error) error {
		defer func() { <-turns[ref].comes; close(turns[ref].ends) }()
		if short != nil {
			return short
		}
		room := chunkRooms.Get().(*chunkRoom)
		defer chunkRooms.Put(room)
		chunk, err := layout.Index.Seal(ref, p, room.raw[:])
		if err != nil {
			return err
		} else if p.Codec == codec.Raw {
			chunk, _ = bundle.Pack(chunk.Bytes(), room.packed[:], nil) // it then stays raw
		}
		read(int64(layout.Index.Len(ref)))
		<-turns[ref].comes
		written.Places[ref] = bundle.Place{Offset: end, Form: chunk.Form()}
		end += int64(len(chunk.Bytes()))
		_, err = out.Write(chunk.Bytes())
		return err
	}); err != nil {
		return err
	}
	return cmp.Or(written.WriteTail(out), out.Flush())
}
