package store

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"strings"
	"time"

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
	var size int64
	if err := b.found(ctx, key, b.call(ctx, key, usualTries, func(ctx context.Context) error {
		body, info, _, err := b.client.GetObject(ctx, b.name.bucket, b.object(key), minio.GetObjectOptions{})
		if err != nil {
			return err
		}
		defer body.Close()
		if size = info.Size; size <= MaxSmall {
			data, err = io.ReadAll(body)
		}
		return err
	})); err != nil {
		return nil, err
	}
	return data, checkSmall(b.name.short()+"/"+key, size)
}

func (b *bucket) Read(ctx context.Context, key string, offset, length int64) (io.ReadCloser, error) {
	if err := checkKey(key); err != nil {
		return nil, err
	}
	if length < 0 {
		return nil, errcode.New(errcode.Invalid, "read %s: the length is negative", key)
	}
	r := &objectReader{ctx: ctx, bucket: b, key: key, left: min(length, beyondAnyFile)}
	var err error
	r.stream, err = b.openRange(ctx, key, max(-beyondAnyFile, min(offset, beyondAnyFile)), max(1, r.left))
	if err := b.found(ctx, key, err); err != nil {
		return nil, err
	}
	return r, nil
}

// stream is an answer's bytes.
type stream struct {
	io.ReadCloser
	offset  int64  // of the next
	version string // differs if the object is written again
}

// openRange returns a stream that begins at offset, and may be longer than length.
func (b *bucket) openRange(ctx context.Context, key string, offset, length int64) (body stream, err error) {
	asked, answered := fmt.Sprintf("bytes=%d-%d", offset, offset+length-1), fmt.Sprintf("bytes %d-", offset)
	if offset < 0 {
		asked, answered = fmt.Sprint("bytes=", offset), "bytes "
	}
	var options minio.GetObjectOptions
	options.Set("Range", asked)
	err = b.call(ctx, key, usualTries, func(ctx context.Context) (err error) {
		var info minio.ObjectInfo
		var header http.Header
		body.ReadCloser, info, header, err = b.client.GetObject(ctx, b.name.bucket, b.object(key), options)
		if minio.ToErrorResponse(err).StatusCode == http.StatusRequestedRangeNotSatisfiable {
			body.ReadCloser = http.NoBody
			return nil
		} else if err != nil {
			return err
		}
		got := header.Get("Content-Range")
		if wholeFileFits := got == "" && (offset == 0 || info.Size <= -offset || info.Size == 0); !wholeFileFits && !strings.HasPrefix(got, answered) {
			body.Close()
			return fmt.Errorf("asked for %s, it sent another range", asked)
		}
		_, _ = fmt.Sscanf(got, "bytes %d-", &body.offset) // a whole file has no range, and begins at 0
		body.version = fmt.Sprint(info.ETag, info.LastModified, header.Get(writerHeader))
		return nil
	})
	return body, err
}

// objectReader goes on from the last byte if an answer breaks off or falls silent. That never passes for a short file.
type objectReader struct {
	stream
	ctx    context.Context
	bucket *bucket
	key    string
	left   int64
	vain   int // answers in a row that gave no byte
}

func (r *objectReader) Read(p []byte) (int, error) {
	if r.left == 0 {
		return 0, io.EOF
	}
	began := time.Now()
	n, err := r.stream.Read(p[:min(int64(len(p)), r.left)])
	if r.offset, r.left = r.offset+int64(n), r.left-int64(n); n > 0 {
		r.vain = 0
	}
	if err == nil || errors.Is(err, io.EOF) {
		return n, err
	} else if r.left == 0 {
		return n, nil
	}
	if limit := patienceOf(r.ctx); time.Since(began) >= limit {
		r.ctx = withPatience(r.ctx, 2*limit)
	}
	again, err := r.bucket.explain(r.ctx, r.key, err, r.bucket.keys.current.Load())
	if r.vain++; again && r.vain < usualTries && r.resume() {
		return n, nil
	}
	return n, err
}

func (r *objectReader) resume() bool {
	rest, err := r.bucket.openRange(r.ctx, r.key, r.offset, r.left)
	if err != nil {
		return false
	}
	same := rest.version == r.version
	if same {
		r.stream, rest = rest, r.stream
	}
	rest.Close()
	return same
}
