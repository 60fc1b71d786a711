package ledger

import (
	"bytes"
	"context"
	"fmt"
	"runtime"
	"slices"
	"sync"

	"halyard.example/kedge/internal/format/bundle"
	"halyard.example/kedge/internal/format/pb"
	"halyard.example/kedge/internal/store"
)

// Usable reports whether a checkpoint of the log is not lost, or is whole again.
func Usable(ctx context.Context, st store.Store, d *pb.DurableEntry) bool {
	return !d.Lost || Whole(ctx, st, d)
}

// Whole looks for all the files of a checkpoint of the log. Like a restore, it reads what a loss was
// blamed on, since a file may be back, and release 0.2.0 takes the good files of later ones for damaged.
func Whole(ctx context.Context, st store.Store, d *pb.DurableEntry) bool {
	record, err := ReadManifest(ctx, st, d)
	if err != nil {
		return false
	}
	if missing, err := SpoiledBundles(ctx, st, d.Dir, record); err != nil || len(missing) > 0 {
		return false
	}
	for position, b := range record.Bundles {
		blamed := b.Id == d.LostBundle || slices.Contains(d.Bad, uint32(position))
		if blamed && VerifyBundle(bundle.InStore(ctx, st, BundleKey(d.Dir, position, b.Id)), b, runtime.GOMAXPROCS(0), func(int64) {}) != nil {
			return false
		}
	}
	return true
}

var buffers = sync.Pool{New: func() any { return new([bundle.ChunkBytes]byte) }}

// VerifyBundle checks every chunk of a file against b, and calls read with the size of each good one.
func VerifyBundle(src bundle.Source, b *pb.Bundle, workers int, read func(int64)) error {
	layout, err := bundle.Open(src)
	if err != nil {
		return err
	}
	if !bytes.Equal(layout.Index.Root(), b.Root) {
		return fmt.Errorf("%w: the file is not the bundle that the manifest names", bundle.ErrCorrupt)
	}
	return layout.Stream(src, layout.Index.Refs(), workers, func(ref bundle.Ref, unpack bundle.Unpack) error {
		buffer := buffers.Get().(*[bundle.ChunkBytes]byte)
		defer buffers.Put(buffer)
		_, length := bundle.Extent(layout.Index.Shard(ref.Rank).Bytes, ref.Chunk)
		if err := unpack(buffer[:length]); err != nil {
			return err
		}
		read(int64(length))
		return nil
	})
}
