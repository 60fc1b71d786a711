package store

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"strings"

	"github.com/minio/minio-go/v7"

	"halyard.example/kedge/internal/base/errcode"
)

// beyondAnyFile keeps the sums in a range from overflowing, here and in servers.
const beyondAnyFile = 1 << 60

func (b *bucket) Get(ctx context.Context, key string) ([]byte, error) {
	if err := checkKey(key); err != nil {
		return nil, err
	}
	var data []byte
	if err := b.found(ctx, key, b.call(ctx, key, usualTries, func() error {
		body, _, _, err := b.client.GetObject(ctx, b.name.bucket, b.object(key), minio.GetObjectOptions{})
		if err != nil {
			return err
		}
		defer body.Close()
		data, err = io.ReadAll(body)
		return err
	})); err != nil {
		return nil, err
	}
	return data, nil
}

func (b *bucket) Read(ctx context.Context, key string, offset, length int64) (io.ReadCloser, error) {
	if err := checkKey(key); err != nil {
		return nil, err
	}
	if length < 0 {
		return nil, errcode.New(errcode.Invalid, "read %s: the length is negative", key)
	}
	body, err := b.openRange(ctx, key, max(-beyondAnyFile, min(offset, beyondAnyFile)), max(1, min(length, beyondAnyFile)))
	if err := b.found(ctx, key, err); err != nil {
		return nil, err
	}
	return &objectReader{ctx: ctx, bucket: b, key: key, limited: io.LimitReader(body, length), Closer: body}, nil
}

// openRange returns a stream that begins at offset, and may be longer than length.
func (b *bucket) openRange(ctx context.Context, key string, offset, length int64) (body io.ReadCloser, err error) {
	asked, answered := fmt.Sprintf("bytes=%d-%d", offset, offset+length-1), fmt.Sprintf("bytes %d-", offset)
	if offset < 0 {
		asked, answered = fmt.Sprint("bytes=", offset), "bytes "
	}
	var options minio.GetObjectOptions
	options.Set("Range", asked)
	err = b.call(ctx, key, usualTries, func() (err error) {
		var info minio.ObjectInfo
		var header http.Header
		body, info, header, err = b.client.GetObject(ctx, b.name.bucket, b.object(key), options)
		if minio.ToErrorResponse(err).StatusCode == http.StatusRequestedRangeNotSatisfiable {
			body = http.NoBody
			return nil
		} else if err != nil {
			return err
		}
		got := header.Get("Content-Range")
		if wholeFileFits := got == "" && (offset == 0 || info.Size <= -offset || info.Size == 0); !wholeFileFits && !strings.HasPrefix(got, answered) {
			body.Close()
			return fmt.Errorf("asked for %s, it sent another range", asked)
		}
		return nil
	})
	return body, err
}

// objectReader keeps a broken connection from passing for a short file.
type objectReader struct {
	ctx     context.Context
	bucket  *bucket
	key     string
	limited io.Reader
	io.Closer
}

func (r *objectReader) Read(p []byte) (int, error) {
	n, err := r.limited.Read(p)
	if err != nil && !errors.Is(err, io.EOF) {
		_, err = r.bucket.explain(r.ctx, r.key, err, r.bucket.keys.current.Load())
	}
	return n, err
}
