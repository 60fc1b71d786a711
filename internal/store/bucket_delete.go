package store

import (
	"context"
	"strings"

	"github.com/minio/minio-go/v7"
)

func (b *bucket) Delete(ctx context.Context, key string) error {
	name, isDir := strings.CutSuffix(key, "/")
	if err := checkKey(name); err != nil {
		return err
	}
	if !isDir {
		return b.remove(ctx, key)
	}
	names, err := b.entries(ctx, name)
	if err == nil {
		err = b.clearUploads(ctx, key, names)
	}
	if err != nil {
		return err
	}
	return b.remove(ctx, key) // another tool's mark for the directory, or the real one of a server over a file system
}

func (b *bucket) remove(ctx context.Context, key string) error {
	return ignoreMissing(b.call(ctx, key, usualTries, func(ctx context.Context) error {
		return b.client.RemoveObject(ctx, b.name.bucket, b.object(key), minio.RemoveObjectOptions{})
	}))
}

// Discard asks for a thousand at a time. A file that the answer does not call deleted is asked for by itself, which tells why.
func (b *bucket) Discard(ctx context.Context, keys []string) error {
	if err := checkKeys(keys); err != nil {
		return err
	}
	results, err := b.client.RemoveObjectsWithIter(ctx, b.name.bucket, func(yield func(minio.ObjectInfo) bool) {
		for _, key := range keys {
			if !yield(minio.ObjectInfo{Key: b.object(key)}) {
				return
			}
		}
	}, minio.RemoveObjectsOptions{})
	if err != nil {
		return err
	}
	gone := map[string]bool{}
	for result := range results {
		gone[result.ObjectName] = result.Err == nil
	}
	for _, key := range keys {
		if err == nil && !gone[b.object(key)] {
			err = b.remove(ctx, key)
		}
	}
	return err
}
