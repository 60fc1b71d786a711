package store_test

import (
	"context"
	"crypto/tls"
	"encoding/pem"
	"net/http"
	"net/http/httptest"
	"net/url"
	"os"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"halyard.example/kedge/internal/lab/s3server"
	"halyard.example/kedge/internal/launch/served"
	"halyard.example/kedge/internal/store"
	"halyard.example/kedge/internal/store/storetest"
)

const noTLS = 0

// A part's socket wakes nobody between beats, and TLS has buffers and messages of its own above it. Neither may wait for the other.
// With no TLS, the same must hold for pages that are lent to the socket.
func TestADrainInPartsOverTLS(t *testing.T) {
	const size, parts, pieceBytes = 31<<20 + 77, 6, 5 << 18
	for _, version := range []uint16{noTLS, tls.VersionTLS12, tls.VersionTLS13} {
		t.Run(tls.VersionName(version), func(t *testing.T) {
			ctx, cancel := context.WithTimeout(t.Context(), 2*time.Minute)
			defer cancel()
			var sent atomic.Int32
			s := overTLS(t, version, func(w http.ResponseWriter, r *http.Request, server http.Handler) {
				if r.ContentLength < 1<<20 {
					server.ServeHTTP(w, r)
					return
				}
				switch sent.Add(1) {
				case 1: // the socket fills
					time.Sleep(200 * time.Millisecond)
				case 2: // an answer before the request's end
					w.WriteHeader(http.StatusServiceUnavailable)
					return
				case 3: // several records, under the mark
					w.Header().Set("Padding", strings.Repeat("x", 20<<10))
				case 4: // over the mark, with a rest that is under it
					w.Header().Set("Padding", strings.Repeat("x", 40<<10))
				case 5:
					w.Header().Set("Connection", "close")
				}
				server.ServeHTTP(w, r)
			})
			data := storetest.Noise(size)
			require.NoError(t, s.Pour(ctx, "d/f", size, func(sink store.Sink) error {
				defer sink.Recall()
				for offset := 0; offset < size; offset += pieceBytes {
					sink.Add(data[offset:min(offset+pieceBytes, size)], int64(offset))
				}
				for sink.End(size); ; time.Sleep(30 * time.Millisecond) {
					if progress, err := sink.Progress(); err != nil || progress.Freed == size {
						return err
					}
				}
			}))
			require.EqualValues(t, parts+1, sent.Load(), "only the refused part goes twice")
			storetest.RequireFile(t, s, "d/f", data)
		})
	}
}

// overTLS returns a bucket of the test store, whose requests all go through meddle.
func overTLS(t *testing.T, version uint16, meddle meddler) store.Store {
	dir, keys := t.TempDir(), s3server.Keys{ID: "tester", Secret: "a-secret-that-is-long-enough"}
	bucket, err := s3server.New(t.Context(), s3server.Config{Dir: dir + "/bucket", Keys: keys})
	require.NoError(t, err)
	server := httptest.NewUnstartedServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) { meddle(w, r, bucket) }))
	server.TLS = &tls.Config{MinVersion: version, MaxVersion: version, NextProtos: []string{"h2", "http/1.1"}}
	if version == noTLS {
		server.Start()
	} else {
		server.StartTLS()
		require.NoError(t, os.WriteFile(dir+"/trusted", pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: server.Certificate().Raw}), 0o600))
		t.Setenv("SSL_CERT_FILE", dir+"/trusted")
	}
	t.Cleanup(server.Close)
	require.NoError(t, os.WriteFile(dir+"/keys", keys.Credentials(), 0o600))
	settings := url.Values{"endpoint": {server.URL}, "credentials-file": {dir + "/keys"}, "profile": {"default"}, "region": {"us-east-1"}}
	return storetest.Open(t, "s3://"+served.Bucket+"?"+settings.Encode())
}
