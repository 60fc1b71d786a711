package s3server

import (
	"crypto/hmac"
	"crypto/sha256"
	"encoding/hex"
	"fmt"
	"net/http"
	"regexp"
	"strings"
	"time"

	"halyard.example/kedge/internal/base/errcode"
)

// Keys are the one pair that a server accepts.
type Keys struct{ ID, Secret string }

// Whoever sees a request can test guesses against its signature.
const leastSecret = 16

func (k Keys) check() error {
	if k.ID == "" || len(k.Secret) < leastSecret {
		return errcode.New(errcode.Invalid, "the server needs an access key with a secret of %d characters or more: "+
			"give --credentials-file, which is created if absent, or set AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY", leastSecret)
	}
	return nil
}

const (
	algorithm     = "AWS4-HMAC-SHA256"
	payloadHeader = "X-Amz-Content-Sha256"
	dateHeader    = "X-Amz-Date"
)

var authorization = regexp.MustCompile(`^` + algorithm + ` Credential=([^/]+)/([^,]+), ?SignedHeaders=([^,]+), ?Signature=(\w+)$`)

// verify checks a Signature Version 4. It compares no clocks.
func (k Keys) verify(r *http.Request) error {
	said := authorization.FindStringSubmatch(r.Header.Get("Authorization"))
	switch {
	case said == nil:
		return refusal{http.StatusForbidden, "AccessDenied", "the request is not signed"}
	case said[1] != k.ID:
		return refusal{http.StatusForbidden, "InvalidAccessKeyId", "the server has another access key"}
	case !hmac.Equal([]byte(said[4]), []byte(k.signature(r, said[2], said[3]))):
		return refusal{http.StatusForbidden, "SignatureDoesNotMatch", "the server has another secret"}
	}
	return nil
}

func (k Keys) sign(r *http.Request) {
	const headers = "host;x-amz-date"
	now := time.Now().UTC()
	r.Header.Set(dateHeader, now.Format("20060102T150405Z"))
	scope := now.Format("20060102") + "/" + region + "/s3/aws4_request"
	r.Header.Set("Authorization", fmt.Sprintf("%s Credential=%s/%s, SignedHeaders=%s, Signature=%s", algorithm, k.ID, scope, headers, k.signature(r, scope, headers)))
}

func (k Keys) signature(r *http.Request, scope, headers string) string {
	request := sha256.New()
	fmt.Fprintf(request, "%s\n%s\n%s\n", r.Method, r.URL.EscapedPath(), strings.ReplaceAll(r.URL.Query().Encode(), "+", "%20"))
	for name := range strings.SplitSeq(headers, ";") {
		value := strings.Join(r.Header.Values(name), ",")
		if name == "host" {
			value = r.Host
		}
		fmt.Fprintf(request, "%s:%s\n", name, strings.Join(strings.Fields(value), " "))
	}
	fmt.Fprintf(request, "\n%s\n%s", headers, r.Header.Get(payloadHeader))
	sum := []byte("AWS4" + k.Secret)
	for _, text := range append(strings.Split(scope, "/"), fmt.Sprintf("%s\n%s\n%s\n%x", algorithm, r.Header.Get(dateHeader), scope, request.Sum(nil))) {
		mac := hmac.New(sha256.New, sum)
		mac.Write([]byte(text))
		sum = mac.Sum(nil)
	}
	return hex.EncodeToString(sum)
}
