// Package store is the shared store: a directory, or a prefix in an S3 bucket.
// Package storetest has the suite that every backend passes.
package store

import (
	"context"
	"io"
)

// Store holds files under slash-separated keys. A file appears whole or not at
// all. Errors wrap fs.ErrNotExist and fs.ErrExist where those apply; any other
// error leaves it unknown whether a write took effect. Any number of calls may run at once.
type Store interface {
	Properties() Properties
	// Location is the same for every user of one store, and differs for a copy.
	Location(ctx context.Context) (string, error)
	// Put replaces key with what body yields, and returns once file and
	// directories are synced. If body fails, the store keeps what it had.
	Put(ctx context.Context, key string, body io.Reader) error
	// Pour is Put for a file of at most limit bytes, which fill gives to a sink. Fill returns once all is freed, or it fails.
	// If the store hangs, Pour returns when ctx ends, and fill may return later.
	Pour(ctx context.Context, key string, limit int64, fill func(Sink) error) error
	// Create is Put for a small file, except that it fails if key exists.
	Create(ctx context.Context, key string, data []byte) error
	// Get returns the whole of a file of at most MaxSmall bytes.
	Get(ctx context.Context, key string) ([]byte, error)
	// Read streams length bytes from offset, or fewer if the file ends first. A
	// negative offset counts from the end of the file.
	Read(ctx context.Context, key string, offset, length int64) (io.ReadCloser, error)
	// List returns the sorted names in dir, those of directories with a trailing
	// slash, and unfinished writes left out. A missing dir is empty.
	List(ctx context.Context, dir string) ([]string, error)
	// Delete removes a file. For a key with a trailing slash it removes the
	// directory's unfinished writes, then the directory if that left it empty.
	// A missing key is no error.
	Delete(ctx context.Context, key string) error
	// Discard removes many files of one directory, with fewer operations than Delete. A power cut may bring them back.
	Discard(ctx context.Context, keys []string) error
	Close() error
}
