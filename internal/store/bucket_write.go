package store

import (
	"bytes"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"path"

	"github.com/minio/minio-go/v7"
)

// writerHeader carries a random word for each write. An object that has it is that write's,
// however many times the request was sent, and by whom: Kedge, a library or a proxy.
const writerHeader = "X-Amz-Meta-Kedge-Writer"

func writtenBy(writer string) minio.PutObjectOptions {
	return minio.PutObjectOptions{UserMetadata: map[string]string{writerHeader: writer}, DisableContentSha256: true}
}

// wrote reports whether key is writer's. It asks with a GET, since the answer to a HEAD does not say why it has failed.
func (b *bucket) wrote(ctx context.Context, writer, key string, empty bool) (bool, error) {
	var options minio.GetObjectOptions
	if !empty {
		options.Set("Range", "bytes=0-0")
	}
	found := ""
	err := b.call(ctx, key, usualTries, func(ctx context.Context) error {
		body, _, header, err := b.client.GetObject(ctx, b.name.bucket, b.object(key), options)
		if err == nil {
			found = header.Get(writerHeader)
			_, _ = io.CopyN(io.Discard, body, 2) // so that the connection is kept
			body.Close()
		} else if minio.ToErrorResponse(err).Code == minio.InvalidRange {
			return nil
		}
		return err
	})
	if errors.Is(err, fs.ErrNotExist) {
		err = fmt.Errorf("store %s: the write of %s was undone, or never took effect", b.name.short(), key)
	}
	return found == writer, err
}

// Create is always one request. Some servers check a condition on that, and not on an upload in parts.
func (b *bucket) Create(ctx context.Context, key string, data []byte) error {
	if err := checkKey(key); err != nil {
		return err
	}
	if err := b.checkRoot(ctx); err != nil {
		return err
	}
	if ctx.Value(harmless{}) != nil { // its refusal shows as much as testConditions would
		if err := b.create(ctx, key, data); err != nil {
			b.tested.CompareAndSwap(false, errors.Is(err, fs.ErrExist))
			return err
		}
	}
	if err := b.testConditions(ctx, key); err != nil {
		return err
	}
	return b.found(ctx, key, b.create(ctx, key, data))
}

// testConditions comes before the first Create, since some servers ignore a condition in silence. Its file lies beside key.
func (b *bucket) testConditions(ctx context.Context, key string) error {
	if b.tested.Load() {
		return nil
	}
	dir, _ := path.Split(key)
	trial := dir + unfinishedPrefix + rand.Text()
	if err := b.create(ctx, trial, nil); err != nil {
		return err
	}
	err := b.create(ctx, trial, nil)
	_ = b.remove(ctx, trial) // it is empty, and no listing shows it
	if !errors.Is(err, fs.ErrExist) {
		return b.Properties().expect(err, false, "the server at "+b.client.EndpointURL().String()+" ignores If-None-Match, so two leaders could both write there")
	}
	b.tested.Store(true)
	return nil
}

func (b *bucket) create(ctx context.Context, key string, data []byte) error {
	data = bytes.Clone(data) // net/http may read a body after its call returns
	sum, _ := digest(bytes.NewReader(data))
	writer := rand.Text()
	options := writtenBy(writer)
	options.SetMatchETagExcept("*")
	unproven := false
	err := b.call(ctx, key, usualTries, func(ctx context.Context) error {
		sent, err := b.client.PutObject(ctx, b.name.bucket, b.object(key), bytes.NewReader(data), int64(len(data)), sum, "", options)
		unproven = err == nil && b.arrived(ctx, key, sum, sent.ETag) != nil
		return err
	})
	if unproven { // the name is this writer's now
		return b.putWhole(ctx, key, writer, func() io.Reader { return bytes.NewReader(data) }, int64(len(data)), sum)
	}
	if errors.Is(err, fs.ErrExist) {
		if won, unsettled := b.wrote(ctx, writer, key, len(data) == 0); won || unsettled != nil {
			return unsettled
		}
	}
	return err
}

// putWhole writes an object by one request.
func (b *bucket) putWhole(ctx context.Context, key, writer string, body func() io.Reader, length int64, sum string) error {
	garbled := false
	err := b.call(ctx, key, usualTries, func(ctx context.Context) error {
		sent, err := b.client.PutObject(ctx, b.name.bucket, b.object(key), body(), length, sum, "", writtenBy(writer))
		if err == nil {
			err = b.arrived(ctx, key, sum, sent.ETag)
			garbled = errors.Is(err, errGarbled)
		}
		return err
	})
	if garbled {
		_ = b.remove(ctx, key) // or a later drain would find it, and count it as written
	}
	return err
}

// Pour sets no limit on silence. Its sockets hold whole parts, so only its caller can tell whether bytes move.
func (b *bucket) Pour(ctx context.Context, key string, limit int64, fill func(Sink) error) error {
	return b.write(withPatience(ctx, 0), key, limit, func(sink *partSink) error {
		sink.tended = true
		return fill(sink)
	})
}

// heldParts bounds what a Put takes of the heap.
const heldParts = 4

type sizeLimit struct{}

// WithSize returns a context for the Put of a file of at most limit bytes. A bucket takes a large file only in large parts.
func WithSize(ctx context.Context, limit int64) context.Context {
	return context.WithValue(ctx, sizeLimit{}, limit)
}

func (b *bucket) Put(ctx context.Context, key string, body io.Reader) error {
	limit, _ := ctx.Value(sizeLimit{}).(int64)
	return b.write(ctx, key, limit, func(sink *partSink) error {
		for size := int64(0); ; {
			if err := sink.await(func(p Progress) bool { return size < p.Freed+heldParts*sink.partBytes }); err != nil {
				return err
			}
			buf := make([]byte, min(max(size, 4<<10), blockBytes))
			n, err := fill(buf, body)
			if err != nil {
				return err
			}
			sink.Add(buf[:n], size)
			if size += int64(n); n < len(buf) {
				sink.End(size)
				return sink.await(func(p Progress) bool { return p.Freed == size })
			}
		}
	})
}

func (b *bucket) write(ctx context.Context, key string, limit int64, fill func(*partSink) error) error {
	if err := checkKey(key); err != nil {
		return err
	}
	if err := b.checkRoot(ctx); err != nil {
		return err
	}
	u := newUpload(b, key)
	sink := newPartSink(ctx, limit, u.send)
	err := fill(sink)
	if unsent := sink.finish(err == nil); err == nil {
		err = unsent
	}
	if err == nil {
		err = u.complete(ctx)
	}
	u.tidy(ctx, err == nil)
	return b.found(ctx, key, err)
}
