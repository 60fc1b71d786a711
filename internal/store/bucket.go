package store

import (
	"cmp"
	"context"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"io/fs"
	"net/http"
	"slices"
	"strings"
	"sync/atomic"

	"github.com/minio/minio-go/v7"
	"github.com/minio/minio-go/v7/pkg/s3utils"

	"halyard.example/kedge/internal/base/errcode"
)

const useAnotherServer = "put the store on a server that honours If-None-Match and shows each write at once, such as MinIO"

// bucket is a store under a prefix in an S3 bucket.
type bucket struct {
	name      Name
	location  string
	way       string
	keyFile   string
	client    *minio.Core
	transport *http.Transport
	keys      *accessKeys
	// As for a directory, the absence of what has been seen is an outage, and not an empty store.
	seen atomic.Bool // the bucket
	used atomic.Bool // a landmark

	tested    atomic.Bool          // the server has refused a conditional write
	checksCRC atomic.Pointer[bool] // nil until that has been tried
	onlyTags  atomic.Pointer[bool] // it ignores MD5 sums, but its tags are those; likewise
}

func openBucket(name Name) (Store, error) {
	endpoint, err := name.endpoint()
	if err != nil {
		return nil, err
	}
	b := &bucket{name: name, keyFile: cmp.Or(name.setting(keyFileOption), inHome(".kedge/key.pem"))}
	if b.location, err = name.location(); err != nil {
		return nil, err
	}
	if b.keys, err = findKeys(name); err != nil {
		return nil, err
	}
	b.way = wayTo(name, b.keys)
	secure := endpoint.Scheme == "https"
	if b.transport, err = newTransport(secure); err != nil {
		return nil, err
	}
	b.client, err = minio.NewCore(endpoint.Host, &minio.Options{
		Creds: b.keys.signer, Secure: secure, Transport: watchful{b.transport},
		Region:     cmp.Or(name.setting(regionOption), s3utils.GetRegionFromURL(*endpoint), "us-east-1"),
		MaxRetries: 1, // call tries again, with new keys if there are any
	})
	if err != nil {
		return nil, errcode.New(errcode.Invalid, "store %s: %w: check AWS_ENDPOINT_URL", name.short(), err)
	}
	return b, nil
}

func (b *bucket) Properties() Properties {
	expectUsed := func() {
		b.seen.Store(true)
		b.used.Store(true)
	}
	address := sha256.Sum256([]byte(b.client.EndpointURL().Host))
	return Properties{
		KeyFile: b.keyFile, Uploads: b, Beside: b.beside, ExpectUsed: expectUsed, Way: b.way, Gateway: binary.BigEndian.Uint64(address[:]), AtOnce: callsAtOnce,
		Exclusive: "make a conditional write", Otherwise: useAnotherServer,
	}
}

func (b *bucket) Location(context.Context) (string, error) { return b.location, nil }

func (b *bucket) beside(location string) (Store, error) {
	name, err := Parse(location[:max(0, strings.LastIndex(location, "@"))])
	name.options = b.name.options
	if there, _ := name.location(); err != nil || there != location {
		return nil, errcode.New(errcode.Invalid, "%s is not on the server of %s", location, b.location)
	}
	return openBucket(name)
}

func (b *bucket) Close() error {
	b.transport.CloseIdleConnections()
	return nil
}

// object returns the bucket's name for a key, or for the start of one.
func (b *bucket) object(key string) string { return strings.TrimPrefix(b.name.prefix+"/"+key, "/") }

func (b *bucket) List(ctx context.Context, dir string) ([]string, error) {
	if err := checkDir(dir); err != nil {
		return nil, err
	}
	all, err := b.entries(ctx, dir)
	var names []string
	for _, name := range all {
		// Some tools mark a directory by an object of its name.
		if name != "" && !IsUnfinished(name) {
			names = append(names, name)
		}
	}
	slices.Sort(names)
	return slices.Compact(names), err
}

// entries lists a directory with its unfinished writes.
func (b *bucket) entries(ctx context.Context, dir string) ([]string, error) {
	start := strings.TrimSuffix(dir, "/") + "/"
	if dir == "" || dir == "." {
		start = ""
	}
	names, err := b.endings(ctx, start, false)
	if err != nil {
		return nil, err
	} else if len(names) == 0 {
		return nil, b.checkRoot(ctx)
	}
	return names, b.found(ctx, dir, nil)
}

// endings returns what follows start in the keys that begin so: whole, or up to their next slash.
func (b *bucket) endings(ctx context.Context, start string, whole bool) (names []string, err error) {
	options := minio.ListObjectsOptions{Prefix: b.object(start), Recursive: whole, FetchOwner: new(false)}
	err = b.call(ctx, start, usualTries, func(ctx context.Context) error {
		names = nil
		for object := range b.client.ListObjectsIter(ctx, b.name.bucket, options) {
			if object.Err != nil {
				return object.Err
			}
			names = append(names, strings.TrimPrefix(object.Key, options.Prefix))
		}
		return ctx.Err() // the library ends a cancelled listing as if it were whole
	})
	return names, err
}

// checkRoot fails if the store has vanished.
func (b *bucket) checkRoot(ctx context.Context) error {
	if !b.used.Load() {
		return nil
	}
	for _, name := range landmarks {
		if found, err := b.endings(ctx, name, false); err != nil || slices.Contains(found, "") || slices.Contains(found, "/") {
			return err
		}
	}
	// MinIO lists nothing at the store's top while an object has the prefix for its name.
	if found, err := b.endings(ctx, "log/", false); err != nil || len(found) > 0 {
		return err
	}
	return errcode.New(errcode.Unreachable, "store %s has vanished from its bucket: put its files back", b.name.short())
}

// found passes on the result of a request for key, unless it failed because the whole store is gone.
func (b *bucket) found(ctx context.Context, key string, err error) error {
	if err == nil && isLandmark(key) {
		b.used.Store(true)
	} else if errors.Is(err, fs.ErrNotExist) {
		return cmp.Or(b.checkRoot(ctx), err)
	}
	return err
}
