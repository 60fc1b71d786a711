package store_test

import (
	"fmt"
	"io"
	"log"
	"math/rand/v2"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"os"
	"os/exec"
	"sync/atomic"
	"testing"
	"time"

	"github.com/minio/minio-go/v7"
	"github.com/minio/minio-go/v7/pkg/credentials"
	"github.com/stretchr/testify/require"

	"halyard.example/kedge/internal/store"
	"halyard.example/kedge/internal/store/storetest"
	"halyard.example/kedge/test/testenv"
)

const accessKey, secretKey = "tester", "secret-for-the-tests"

// minioServer is a real one, with an empty bucket named "bucket".
type minioServer struct {
	Core *minio.Core
	url  string
}

func startMinIO(t *testing.T) minioServer {
	testenv.Need(t, "minio-server")
	// No outgoing connection takes a port on such an address.
	dir, address := t.TempDir(), fmt.Sprintf("127.%d.%d.%d:%d", 1+rand.N(254), rand.N(256), 1+rand.N(254), 10000+rand.N(20000))
	server := exec.CommandContext(t.Context(), "minio", "server", "--address", address, "--certs-dir", dir+"/certs", dir+"/data")
	server.Env = []string{"HOME=" + dir, "MINIO_UPDATE=off", "MINIO_CALLHOME_ENABLE=off", "MINIO_BROWSER=off", "MINIO_ROOT_USER=" + accessKey, "MINIO_ROOT_PASSWORD=" + secretKey, "GOMAXPROCS=4"}
	require.NoError(t, server.Start())
	t.Cleanup(func() { _ = server.Wait() })
	client, err := minio.NewCore(address, &minio.Options{Creds: credentials.NewStaticV4(accessKey, secretKey, ""), Region: "us-east-1", MaxRetries: 1})
	require.NoError(t, err)
	require.Eventually(t, func() bool {
		err := client.MakeBucket(t.Context(), "bucket", minio.MakeBucketOptions{})
		return err == nil || minio.ToErrorResponse(err).Code == minio.BucketAlreadyOwnedByYou
	}, 2*time.Minute, 50*time.Millisecond)
	return minioServer{client, "http://" + address}
}

func writeKeys(t *testing.T, file, secret, more string) {
	require.NoError(t, os.WriteFile(file, fmt.Appendf(nil, "[default]\naws_access_key_id = %s\naws_secret_access_key = %s\n%s", accessKey, secret, more), 0o600))
}

// nameAt returns a new store's name, and its credentials file.
func nameAt(t *testing.T, endpoint, bucket string) (name, keys string) {
	keys = t.TempDir() + "/keys"
	writeKeys(t, keys, secretKey, "")
	settings := url.Values{"endpoint": {endpoint}, "credentials-file": {keys}, "profile": {"default"}, "region": {"us-east-1"}}
	return "s3://" + bucket + "/" + t.Name() + "?" + settings.Encode(), keys
}

// meddler may answer a request itself, or pass it on.
type meddler func(w http.ResponseWriter, r *http.Request, server http.Handler)

// through returns a store whose requests all go through meddle.
func (m minioServer) through(t *testing.T, meddle meddler) store.Store {
	server := httputil.NewSingleHostReverseProxy(m.Core.EndpointURL())
	server.ErrorLog = log.New(io.Discard, "", 0)
	proxy := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) { meddle(w, r, server) }))
	t.Cleanup(proxy.Close)
	name, _ := nameAt(t, proxy.URL, "bucket")
	return storetest.Open(t, name)
}

// losing carries out the first request that matches, and hangs up.
func losing(t *testing.T, matches func(*http.Request) bool) meddler {
	var lost atomic.Bool
	t.Cleanup(func() { require.True(t, lost.Load(), "no answer was lost") })
	return func(w http.ResponseWriter, r *http.Request, server http.Handler) {
		if matches(r) && !lost.Swap(true) {
			server.ServeHTTP(httptest.NewRecorder(), r)
			panic(http.ErrAbortHandler)
		}
		server.ServeHTTP(w, r)
	}
}

func (m minioServer) uploads(t *testing.T, key string) int {
	found, err := m.Core.ListMultipartUploads(t.Context(), "bucket", t.Name()+"/"+key, "", "", "", 0)
	require.NoError(t, err)
	return len(found.Uploads)
}
