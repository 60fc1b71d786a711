package store

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"io"
	"path"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/minio/minio-go/v7"
)

// upload writes one object: by one request if it has one part, and else as S3's multipart upload.
//
// No listing of objects shows such an upload, and MinIO lists uploads only by their whole key. So a note lies beside
// it, named like a directory's unfinished write. That shows the directory to a sweep, and names the key to Delete.
type upload struct {
	*bucket
	key, writer string

	begin   sync.Once
	noted   bool
	id      string
	byCRC   bool
	unbegun error
	opened  time.Time

	mu    sync.Mutex
	parts []minio.CompletePart
}

func newUpload(b *bucket, key string) *upload {
	return &upload{bucket: b, key: key, writer: rand.Text()}
}

func (u *upload) note() string {
	dir, name := path.Split(u.key)
	return dir + unfinishedPrefix + u.writer + "-" + name + noteSuffix
}

// noteSuffix keeps a note from passing for the kind of file that it names.
const noteSuffix = ".upload"

func (u *upload) start(ctx context.Context) error {
	u.noted = true
	if err := u.call(ctx, u.key, usualTries, func(ctx context.Context) error {
		_, err := u.client.PutObject(ctx, u.name.bucket, u.object(u.note()), strings.NewReader(""), 0, "", "", writtenBy(u.writer))
		return err
	}); err != nil {
		return err
	}
	return u.openChecked(ctx)
}

func (u *upload) open(ctx context.Context, byCRC bool) error {
	options := writtenBy(u.writer)
	if u.byCRC = byCRC; byCRC {
		options.UserMetadata[crcAlgorithmHeader] = "CRC32C"
	}
	return u.call(ctx, u.key, usualTries, func(ctx context.Context) (err error) {
		u.id, err = u.client.NewMultipartUpload(ctx, u.name.bucket, u.object(u.key), options)
		// An upload whose ID was lost on the way can be found only through the note.
		u.noted = u.noted && err == nil
		return err
	})
}

func (u *upload) send(ctx context.Context, p *part) error {
	if p.only {
		sum, err := digest(p.bytes())
		if err != nil {
			return err
		}
		return u.putWhole(ctx, u.key, u.writer, func() io.Reader { return p.body() }, p.length, sum)
	}
	if u.begin.Do(func() { u.unbegun, u.opened = u.start(ctx), time.Now() }); u.unbegun != nil {
		return u.unbegun
	}
	options, err := u.partOptions(p.bytes(), p.sum)
	if err != nil {
		return err
	}
	return u.insist(ctx, func(whole context.Context) error {
		return p.try(whole, u.byCRC, func(ctx context.Context, body io.Reader) error {
			sent, err := u.client.PutObjectPart(ctx, u.name.bucket, u.object(u.key), u.id, p.number, body, p.length, options)
			if err == nil && !u.byCRC {
				err = u.arrived(whole, u.key, options.Md5Base64, sent.ETag)
			}
			if err == nil {
				u.mu.Lock()
				defer u.mu.Unlock()
				u.parts = append(u.parts, minio.CompletePart{PartNumber: p.number, ETag: sent.ETag, ChecksumCRC32C: options.CustomHeader.Get(crcHeader)})
			}
			return err
		})
	})
}

// complete comes once every part is confirmed.
func (u *upload) complete(ctx context.Context) error {
	if u.id == "" {
		return nil
	}
	slices.SortFunc(u.parts, func(a, b minio.CompletePart) int { return cmp.Compare(a.PartNumber, b.PartNumber) })
	err := u.insist(ctx, func(ctx context.Context) error {
		_, err := u.client.CompleteMultipartUpload(ctx, u.name.bucket, u.object(u.key), u.id, u.parts, minio.PutObjectOptions{})
		return err
	})
	if errors.Is(err, errUploadGone) { // as it is after a try whose answer was lost
		if won, _ := u.wrote(ctx, u.writer, u.key, false); won {
			return nil
		}
	}
	return err
}

// tidy removes what is left of the upload. It goes on after ctx has ended, but waits only until then. Whatever it fails to remove, the note leads Delete to.
func (u *upload) tidy(ctx context.Context, completed bool) {
	if !u.noted {
		return
	}
	done := make(chan struct{})
	go func() {
		defer close(done)
		ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), tidyWithin)
		defer cancel()
		if completed || u.id == "" || u.abort(ctx, u.key, u.id) == nil {
			_ = u.remove(ctx, u.note())
		}
	}()
	select {
	case <-done:
	case <-ctx.Done():
	}
}

func (b *bucket) abort(ctx context.Context, key, id string) error {
	return b.call(ctx, key, usualTries, func(ctx context.Context) error {
		if err := b.client.AbortMultipartUpload(ctx, b.name.bucket, b.object(key), id); minio.ToErrorResponse(err).Code != minio.NoSuchUpload {
			return err
		}
		return nil
	})
}

func (b *bucket) Clear(ctx context.Context, dir string) error {
	if err := checkKey(dir); err != nil {
		return err
	}
	names, err := b.endings(ctx, dir+"/", true)
	if err != nil {
		return err
	}
	return b.clearUploads(ctx, dir+"/", names)
}

// clearUploads acts on the notes among the paths below dir. An allocation that has ended in a drain leaves one for each node.
func (b *bucket) clearUploads(ctx context.Context, dir string, paths []string) error {
	notes := slices.DeleteFunc(paths, func(p string) bool { _, name := path.Split(p); return !IsUnfinished(name) })
	return Each(b, len(notes), func(i int) error {
		within, name := path.Split(notes[i])
		return b.clearUpload(ctx, dir+within, name)
	})
}

// clearUpload ends every upload of the file that a note in dir names, and then removes the note.
func (b *bucket) clearUpload(ctx context.Context, dir, note string) error {
	_, name, _ := strings.Cut(strings.TrimPrefix(note, unfinishedPrefix), "-")
	name, more := strings.CutSuffix(name, noteSuffix) // not so for what a copy has brought from a directory
	key := dir + name
	for page := (minio.ListMultipartUploadsResult{}); more; more = page.IsTruncated {
		after := page
		if err := b.call(ctx, key, usualTries, func(ctx context.Context) (err error) {
			page, err = b.client.ListMultipartUploads(ctx, b.name.bucket, b.object(key), after.NextKeyMarker, after.NextUploadIDMarker, "", 0)
			return err
		}); err != nil {
			return err
		}
		for _, found := range page.Uploads {
			if found.Key != b.object(key) {
				continue
			}
			if err := b.abort(ctx, key, found.UploadID); err != nil {
				return err
			}
		}
	}
	return b.remove(ctx, dir+note)
}
