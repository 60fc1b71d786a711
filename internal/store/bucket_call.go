package store

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"net/http"
	"strings"
	"time"

	"github.com/minio/minio-go/v7"
	"github.com/minio/minio-go/v7/pkg/credentials"

	"halyard.example/kedge/internal/base/errcode"
)

func newTransport(secure bool) (*http.Transport, error) {
	transport, err := minio.DefaultTransport(secure)
	if err != nil {
		return nil, err
	}
	transport.ResponseHeaderTimeout = 0         // watchful has that limit
	transport.TLSHandshakeTimeout = time.Minute // all of a job's agents connect at once
	transport.MaxIdleConnsPerHost = callsAtOnce
	transport.DialContext = dial
	return transport, nil
}

// refusePage fails an answer of success that no bucket has given, as from a proxy during maintenance.
func refusePage(response *http.Response, err error) (*http.Response, error) {
	if err != nil || response.StatusCode >= http.StatusMultipleChoices || !isPage(response) {
		return response, err
	}
	response.Body.Close()
	return nil, errors.New("a web page came in place of its answer")
}

func isPage(response *http.Response) bool {
	if response.Header.Get("X-Amz-Request-Id") != "" {
		return false
	}
	if response.Request.Method == http.MethodPut { // a bucket answers with a tag, and no body
		n, _ := io.CopyN(io.Discard, response.Body, 1)
		return n > 0 || response.Header.Get("ETag") == "" && !response.Request.URL.Query().Has("partNumber") // an upload's end checks its parts
	}
	return response.ContentLength != 0 && strings.HasPrefix(response.Header.Get("Content-Type"), "text/html")
}

// explain classifies a request's failure and adds the next step. It wraps none of the library's errors:
// they may hold secrets, and a connection's io.EOF is not the end of a file.
func (b *bucket) explain(ctx context.Context, key string, err error, used *credentials.Value) (again bool, _ error) {
	if ctx.Err() != nil {
		return false, fmt.Errorf("store %s: %w", b.name.short(), ctx.Err())
	}
	answer, _ := errors.AsType[minio.ErrorResponse](err)
	said := err.Error()
	if answer.XMLName.Local != "" {
		said = answer.Code + ": " + said
	} else if answer.StatusCode != 0 {
		// The library makes up a code for a bare status. But a proxy's "404" does not say that a file is missing.
		answer.Code, said = "", fmt.Sprint("HTTP status ", answer.StatusCode)
	}
	fail := func(code errcode.Code, what, next string) error {
		return errcode.New(code, "store %s %s (%s): %s", b.name.short(), what, censor(said, used, b.keys.current.Load()), next)
	}
	server := b.client.EndpointURL().String()
	switch answer.Code {
	case minio.NoSuchKey:
		return false, &fs.PathError{Op: "open", Path: b.name.short() + "/" + key, Err: fs.ErrNotExist}
	case minio.NoSuchUpload:
		return false, fmt.Errorf("store %s: write %s: %w", b.name.short(), key, errUploadGone)
	case minio.NoSuchBucket:
		if b.seen.Load() {
			return false, fail(errcode.Unreachable, "has vanished", "put its bucket back")
		}
		return false, fail(errcode.Invalid, "has no bucket at "+server, "check the name and AWS_ENDPOINT_URL; for a new job, make the bucket first")
	case "QuotaExceeded", "XMinioAdminBucketQuotaExceeded":
		answer.StatusCode = http.StatusInsufficientStorage
	case "ExpiredToken", "InvalidToken", "InvalidTokenId", "TokenRefreshRequired", minio.InvalidAccessKeyID: // MinIO forgets a session that has ended
		if renewable := b.keys.file != "" && used.SessionToken != ""; renewable {
			return true, fmt.Errorf("%w: %w", errKeysExpired, fail(errcode.Denied, "refuses access", b.keys.advice()))
		}
		answer.StatusCode = http.StatusForbidden
	case "SlowDown":
		answer.StatusCode = http.StatusTooManyRequests
	case "RequestTimeTooSkewed":
		return false, fail(errcode.Denied, "refuses this machine's time", "set its clock")
	case "BadDigest", badChecksum, "IncompleteBody", "RequestTimeout":
		answer.StatusCode = http.StatusRequestTimeout
	}
	_, untrusted := errors.AsType[*tls.CertificateVerificationError](err)
	switch status := answer.StatusCode; {
	case untrusted:
		return false, fail(errcode.Denied, "is not trusted", "check AWS_ENDPOINT_URL, or set SSL_CERT_FILE to your site's certificates")
	case status == http.StatusPreconditionFailed:
		return false, &fs.PathError{Op: "create", Path: b.name.short() + "/" + key, Err: fs.ErrExist}
	case status == http.StatusInsufficientStorage:
		return false, errcode.New(errcode.NoRoom, "the store is full (%s): %s", censor(said, used), makeRoom)
	case status == http.StatusForbidden, status == http.StatusUnauthorized:
		return true, fail(errcode.Denied, "refuses access", b.keys.advice())
	case status == http.StatusTooManyRequests:
		return true, &fs.PathError{Op: "ask for", Path: b.name.short() + "/" + key,
			Err: errcode.New(errcode.Unreachable, "%w (%s): store %s is at its limit", errBusy, censor(said, used, b.keys.current.Load()), b.name.short())}
	case status == http.StatusNotImplemented:
		return false, fail(errcode.Invalid, "does not support a request that Kedge needs", useAnotherServer)
	case status >= 300 && status < 500 && status != http.StatusNotFound && status != http.StatusRequestTimeout && status != http.StatusConflict:
		return false, fail(errcode.Invalid, "refuses a request", "check AWS_ENDPOINT_URL and AWS_REGION")
	}
	return true, &fs.PathError{Op: "ask for", Path: b.name.short() + "/" + key, Err: fail(errcode.Unreachable, "does not answer", "check the server at "+server)}
}

var (
	errUploadGone  = errors.New("the upload has been cleared away")
	errBusy        = errors.New("the server asks for fewer requests")
	errKeysExpired = errors.New("the keys have expired")
)

// Denies reports whether a store's error is a refusal that will last. Keys that have expired in their file are not one, since whatever wrote them renews them.
func Denies(err error) bool {
	return errcode.CodeOf(err) == errcode.Denied && !errors.Is(err, errKeysExpired)
}
