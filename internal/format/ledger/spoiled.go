package ledger

import (
	"context"
	"errors"
	"io/fs"
	"slices"

	"halyard.example/kedge/internal/format/bundle"
	"halyard.example/kedge/internal/format/pb"
	"halyard.example/kedge/internal/store"
)

// A file is spoiled if the store says that it is not there, or gives bytes that cannot be its own.
// Any other error proves nothing, since a file system answers so while one of its servers is away.

// BundleSpoiled reads the last bytes of a bundle's file, which differ if it has been cut or has grown. No size
// is on record, since each node that writes the file may compress it differently.
func BundleSpoiled(ctx context.Context, st store.Store, dir string, record *pb.Record, position int) bool {
	err := bundle.CheckEnd(bundle.InStore(ctx, st, BundleKey(dir, position, record.Bundles[position].Id)))
	return errors.Is(err, fs.ErrNotExist) || errors.Is(err, bundle.ErrCorrupt)
}

// SpoiledBundles returns the positions of those of record's bundles that dir lacks, or has only a part of. A checkpoint is whole if there are none.
func SpoiledBundles(ctx context.Context, st store.Store, dir string, record *pb.Record) (positions []uint32, err error) {
	good, err := FindBundles(ctx, st, dir, record)
	if err == nil {
		err = store.Each(st, len(good), func(position int) error {
			good[position] = good[position] && !BundleSpoiled(ctx, st, dir, record, position)
			return ctx.Err()
		})
	}
	if err != nil {
		return nil, err
	}
	return lacking(good), nil
}

// ManifestSpoiled reads a manifest and its copy, and reports whether either is.
func ManifestSpoiled(ctx context.Context, st store.Store, dir string, id uint64) bool {
	key := manifestKey(dir, id)
	return slices.ContainsFunc([]string{key, key + twinSuffix}, func(key string) bool {
		data, err := st.Get(ctx, key)
		if err == nil {
			err = Decode(data, &pb.Record{})
		}
		return errors.Is(err, fs.ErrNotExist) || errors.Is(err, ErrDamaged) || errors.Is(err, store.ErrOversized)
	})
}
