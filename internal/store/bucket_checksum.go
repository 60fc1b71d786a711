package store

import (
	"context"
	"crypto/md5"
	"crypto/rand"
	"encoding/base64"
	"encoding/binary"
	"encoding/hex"
	"errors"
	"hash/crc32"
	"io"
	"net/http"
	"path"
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

func digest(body io.Reader) (string, error) {
	sum := md5.New()
	_, err := io.Copy(sum, body)
	return base64.StdEncoding.EncodeToString(sum.Sum(nil)), err
}

var errGarbled = errors.New("it has taken other bytes than were sent")

// arrived checks the tag with which the server has answered a write to key, whose digest is sum. A proxy may have dropped the sum.
// A tag is the MD5 of what came, but an encrypting server's only looks so.
func (b *bucket) arrived(ctx context.Context, key, sum, tag string) error {
	if told := digestIn(tag); told == "" || told == sum {
		return nil
	}
	if b.onlyTags.Load() == nil {
		dir, _ := path.Split(key)
		trial := dir + unfinishedPrefix + rand.Text()
		claimed, _ := digest(strings.NewReader("a"))
		actual, _ := digest(strings.NewReader("b"))
		sent, err := b.client.PutObject(ctx, b.name.bucket, b.object(trial), strings.NewReader("b"), 1, claimed, "", writtenBy(rand.Text()))
		if err == nil {
			_ = b.remove(ctx, trial) // no listing shows it
		} else if minio.ToErrorResponse(err).Code != "BadDigest" {
			return err
		}
		b.onlyTags.Store(new(digestIn(sent.ETag) == actual))
	}
	if *b.onlyTags.Load() {
		return errGarbled
	}
	return nil
}

// digestIn returns "" for a tag that is no MD5.
func digestIn(tag string) string {
	sum, err := hex.DecodeString(tag)
	if err != nil || len(sum) != md5.Size {
		return ""
	}
	return base64.StdEncoding.EncodeToString(sum)
}

// crc is a CRC32C: a polynomial over the bits, whose highest bit stands for 1.
type crc uint32

func crcOf(data []byte) crc { return crc(crc32.Checksum(data, crc32.MakeTable(crc32.Castagnoli))) }

// then returns the sum of c's bytes followed by so many, whose own sum is next. Each of those multiplies c by x to the 8th.
func (c crc) then(next crc, bytes int) crc {
	for power := crc(1 << (31 - 8)); bytes > 0; bytes, power = bytes/2, power.times(power) {
		if bytes%2 == 1 {
			c = c.times(power)
		}
	}
	return c ^ next
}

func (c crc) times(other crc) (product crc) {
	for ; c != 0; c, other = c<<1, other>>1^(other&1)*crc32.Castagnoli {
		product ^= (c >> 31) * other
	}
	return product
}

// partOptions has the sum that the upload was begun for.
func (u *upload) partOptions(body io.Reader, sum crc) (options minio.PutObjectPartOptions, err error) {
	if options.DisableContentSha256 = true; !u.byCRC {
		options.Md5Base64, err = digest(body)
		return options, err
	}
	options.CustomHeader = http.Header{crcHeader: {base64.StdEncoding.EncodeToString(binary.BigEndian.AppendUint32(nil, uint32(sum)))}}
	return options, nil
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
	options, _ := u.partOptions(strings.NewReader("a"), crcOf([]byte("a")))
	err = u.call(ctx, u.key, usualTries, func(ctx context.Context) error {
		_, err := u.client.PutObjectPart(ctx, u.name.bucket, u.object(u.key), u.id, 1, strings.NewReader("b"), 1, options)
		code := minio.ToErrorResponse(err).Code
		if refused = code == "BadDigest" || code == badChecksum; refused {
			return nil
		}
		return err
	})
	return refused, err
}
