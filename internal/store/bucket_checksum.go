package store

import (
	"context"
	"crypto/md5"
	"encoding/base64"
	"hash"
	"hash/crc32"
	"io"
	"net/http"
	"strings"

	"github.com/minio/minio-go/v7"

	"halyard.example/kedge/internal/base/errcode"
)

// Each write has a sum, so that the server refuses bytes that were changed on their way. Every server knows MD5, which takes
// a core 1.5 s for a GiB. CRC32C takes a thirtieth of that, but some servers ignore it in silence.
const (
	crcHeader          = "X-Amz-Checksum-Crc32c"
	crcAlgorithmHeader = "X-Amz-Checksum-Algorithm"
	// MinIO's name for BadDigest.
	badChecksum = "XAmzContentChecksumMismatch"
)

func sumOf(body io.Reader, sum hash.Hash) (string, error) {
	_, err := io.Copy(sum, body)
	return base64.StdEncoding.EncodeToString(sum.Sum(nil)), err
}

func digest(body io.Reader) (string, error) { return sumOf(body, md5.New()) }

// partOptions has the sum that the upload was begun for.
func (u *upload) partOptions(body io.Reader) (options minio.PutObjectPartOptions, err error) {
	if options.DisableContentSha256 = true; !u.byCRC {
		options.Md5Base64, err = digest(body)
		return options, err
	}
	sum, err := sumOf(body, crc32.New(crc32.MakeTable(crc32.Castagnoli)))
	options.CustomHeader = http.Header{crcHeader: {sum}}
	return options, err
}

// openChecked begins the upload with CRC32C if the server is shown to enforce that, and otherwise with MD5.
func (u *upload) openChecked(ctx context.Context) error {
	if known := u.checksCRC.Load(); known != nil {
		return u.open(ctx, *known)
	}
	enforced := false
	err := u.open(ctx, true)
	if err == nil {
		enforced, err = u.refusesWrongSum(ctx)
	}
	if err != nil && errcode.CodeOf(err) != errcode.Invalid {
		return err
	}
	if u.checksCRC.Store(&enforced); enforced {
		return nil
	}
	if u.id != "" {
		if err := u.abort(ctx, u.key, u.id); err != nil {
			return err
		}
	}
	return u.open(ctx, false)
}

func (u *upload) refusesWrongSum(ctx context.Context) (refused bool, err error) {
	options, _ := u.partOptions(strings.NewReader("a"))
	err = u.call(ctx, u.key, usualTries, func() error {
		_, err := u.client.PutObjectPart(ctx, u.name.bucket, u.object(u.key), u.id, 1, strings.NewReader("b"), 1, options)
		code := minio.ToErrorResponse(err).Code
		if refused = code == "BadDigest" || code == badChecksum; refused {
			return nil
		}
		return err
	})
	return refused, err
}
