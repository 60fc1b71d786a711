package store_test

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"net/http"
	"net/http/httptest"
	"os"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/iotest"

	"github.com/minio/minio-go/v7"
	"github.com/stretchr/testify/require"

	"halyard.example/kedge/internal/base/errcode"
	"halyard.example/kedge/internal/store"
	"halyard.example/kedge/internal/store/storetest"
)

const threeParts = 13 << 20

func TestMinIO(t *testing.T) {
	m := startMinIO(t)
	for name, test := range map[string]func(*testing.T){
		"conforms": m.conforms, "lost answer to a create": m.lostCreate, "lost answers in an upload": m.lostInUpload, "ignored conditions": m.ignoredConditions,
		"unfinished uploads": m.unfinishedUploads, "missing bucket": m.missingBucket, "new keys": m.newKeys, "changed bytes": m.changedBytes, "bad reads": m.badReads,
		"sums": m.sums, "shadowed prefix": m.shadowedPrefix,
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			test(t)
		})
	}
}

func (m minioServer) conforms(t *testing.T) {
	var stores atomic.Int32
	storetest.Run(t, func(t *testing.T) string {
		name, _ := nameAt(t, m.url, fmt.Sprint("bucket/", stores.Add(1)))
		return name
	})
}

func (m minioServer) lostCreate(t *testing.T) {
	isCreate := func(r *http.Request) bool {
		return r.Method == http.MethodPut && strings.HasSuffix(r.URL.Path, "/log/1")
	}
	winner := m.through(t, losing(t, isCreate))
	loser := m.through(t, losing(t, isCreate))
	require.NoError(t, winner.Create(t.Context(), "log/1", []byte("same")))
	require.ErrorIs(t, loser.Create(t.Context(), "log/1", []byte("same")), fs.ErrExist)

	// Here the writer sees nothing but a 412.
	repeated := m.through(t, func(w http.ResponseWriter, r *http.Request, server http.Handler) {
		server.ServeHTTP(httptest.NewRecorder(), r)
		server.ServeHTTP(w, r)
	})
	require.NoError(t, repeated.Create(t.Context(), "log/2", nil))
	require.ErrorIs(t, repeated.Create(t.Context(), "log/2", nil), fs.ErrExist)
}

func (m minioServer) lostInUpload(t *testing.T) {
	for name, matches := range map[string]func(*http.Request) bool{
		"start": func(r *http.Request) bool { return r.Method == http.MethodPost && r.URL.Query().Has("uploads") },
		"part":  func(r *http.Request) bool { return r.URL.Query().Get("partNumber") == "2" },
		"end":   func(r *http.Request) bool { return r.Method == http.MethodPost && r.URL.Query().Has("uploadId") },
	} {
		s := m.through(t, losing(t, matches))
		require.NoError(t, s.Put(t.Context(), name+"/f", bytes.NewReader(noise(threeParts))), name)
		require.NoError(t, s.Delete(t.Context(), name+"/"))
		require.Zero(t, m.uploads(t, name+"/f"), name)
		requireFile(t, s, name+"/f", noise(threeParts))
	}
}

func (m minioServer) ignoredConditions(t *testing.T) {
	name, _ := nameAt(t, m.url, "bucket")
	direct := storetest.Open(t, name)
	require.NoError(t, direct.Create(t.Context(), "log/1", []byte("first")))
	s := m.through(t, func(w http.ResponseWriter, r *http.Request, server http.Handler) {
		if r.Header.Get("If-None-Match") != "" {
			_ = m.Core.RemoveObject(r.Context(), "bucket", strings.TrimPrefix(r.URL.Path, "/bucket/"), minio.RemoveObjectOptions{})
		}
		server.ServeHTTP(w, r)
	})
	err := s.Create(t.Context(), "log/1", []byte("second"))
	require.ErrorContains(t, err, "ignores If-None-Match")
	require.Equal(t, errcode.Invalid, errcode.CodeOf(err))
	requireFile(t, direct, "log/1", []byte("first"))
}

func (m minioServer) unfinishedUploads(t *testing.T) {
	var dead atomic.Bool
	partArrived := make(chan struct{}, 2)
	var turn sync.Mutex
	s := m.through(t, func(w http.ResponseWriter, r *http.Request, server http.Handler) {
		body, err := io.ReadAll(r.Body)
		if err != nil || dead.Load() && r.Method == http.MethodDelete {
			panic(http.ErrAbortHandler)
		}
		// S3 lets a part that is under way outlive an abort. So the server ends each request before it gets the next, even if the client has hung up.
		turn.Lock()
		defer turn.Unlock()
		r = r.WithContext(t.Context())
		r.Body = io.NopCloser(bytes.NewReader(body))
		if server.ServeHTTP(w, r); r.URL.Query().Get("partNumber") == "1" && r.ContentLength > 1 {
			partArrived <- struct{}{}
		}
	})
	for left := range 2 {
		dead.Store(left == 1)
		body := io.MultiReader(bytes.NewReader(noise(threeParts)), endsAfter(partArrived), iotest.ErrReader(io.ErrNoProgress))
		require.ErrorIs(t, s.Put(t.Context(), "d/f", body), io.ErrNoProgress)
		require.Equal(t, left, m.uploads(t, "d/f"))
	}
	dead.Store(false)
	requireList(t, s, "", "d/")
	require.NoError(t, s.Delete(t.Context(), "d/"))
	require.Zero(t, m.uploads(t, "d/f"))
	requireList(t, s, "")
}

type endsAfter chan struct{}

func (event endsAfter) Read([]byte) (int, error) {
	<-event
	return 0, io.EOF
}

func (m minioServer) missingBucket(t *testing.T) {
	name, _ := nameAt(t, m.url, "another")
	s := storetest.Open(t, name)
	requireAllFail(t, s, errcode.Invalid, "make the bucket")
	require.NoError(t, m.Core.MakeBucket(t.Context(), "another", minio.MakeBucketOptions{}))
	requireList(t, s, "")
	require.NoError(t, m.Core.RemoveBucket(t.Context(), "another"))
	requireAllFail(t, s, errcode.Unreachable, "vanished")
}

// An object can have the name of a store's prefix, as the file "job" of a store above it does. MinIO then lists nothing at the store's top.
func (m minioServer) shadowedPrefix(t *testing.T) {
	name, _ := nameAt(t, m.url, "bucket")
	outer, inner := storetest.Open(t, name), storetest.Open(t, strings.Replace(name, "?", "/job?", 1))
	require.NoError(t, inner.Create(t.Context(), "log/1", nil))
	require.NoError(t, outer.Create(t.Context(), "job", nil))
	require.NoError(t, inner.Create(t.Context(), "log/2", nil))
	require.NoError(t, outer.Delete(t.Context(), "job"))
	requireList(t, inner, "log", "1", "2")
}

func requireAllFail(t *testing.T, s store.Store, code errcode.Code, text string) {
	_, getErr := s.Get(t.Context(), "f")
	_, listErr := s.List(t.Context(), "log")
	for _, err := range []error{getErr, listErr, s.Create(t.Context(), "f", nil)} {
		require.ErrorContains(t, err, text)
		require.Equal(t, code, errcode.CodeOf(err))
		require.NotErrorIs(t, err, fs.ErrNotExist)
	}
}

func (m minioServer) newKeys(t *testing.T) {
	name, keys := nameAt(t, m.url, "bucket")
	writeKeys(t, keys, "an old secret", "")
	s := storetest.Open(t, name)
	require.NoError(t, os.Truncate(keys, 12)) // as while it is rewritten
	requireAllFail(t, s, errcode.Denied, keys)
	writeKeys(t, keys, secretKey, "")
	require.NoError(t, s.Put(t.Context(), "f", bytes.NewReader(noise(5<<20))))
}

func (m minioServer) changedBytes(t *testing.T) {
	var changed atomic.Bool
	s := m.through(t, func(w http.ResponseWriter, r *http.Request, server http.Handler) {
		if r.Method == http.MethodPut && r.ContentLength > 1 && !changed.Swap(true) {
			body, _ := io.ReadAll(r.Body)
			body[0]++
			r.Body = io.NopCloser(bytes.NewReader(body))
		}
		server.ServeHTTP(w, r)
	})
	for _, size := range []int{10, threeParts} {
		require.NoError(t, s.Put(t.Context(), "f", bytes.NewReader(noise(size))))
		require.True(t, changed.Swap(false))
		requireFile(t, s, "f", noise(size))
	}
}

// A part goes without MD5 only to a server that has refused a wrong CRC32C.
func (m minioServer) sums(t *testing.T) {
	for status, want := range map[int]string{0: "X-Amz-Checksum-Crc32c", http.StatusOK: "Content-Md5", http.StatusNotImplemented: "Content-Md5"} {
		var summed atomic.Int32
		s := m.through(t, func(w http.ResponseWriter, r *http.Request, server http.Handler) {
			if status != 0 && r.Header.Get("X-Amz-Checksum-Crc32c") != "" {
				w.WriteHeader(status)
				return
			}
			if r.URL.Query().Has("partNumber") && r.ContentLength > 1 && r.Header.Get(want) != "" {
				summed.Add(1)
			}
			server.ServeHTTP(w, r)
		})
		require.NoError(t, s.Put(t.Context(), "f", bytes.NewReader(noise(threeParts))))
		require.GreaterOrEqual(t, summed.Load(), int32(3), want)
		require.Zero(t, m.uploads(t, "f"))
		requireFile(t, s, "f", noise(threeParts))
	}
}

func (m minioServer) badReads(t *testing.T) {
	s := m.through(t, func(w http.ResponseWriter, r *http.Request, _ http.Handler) {
		w.Header().Set("Last-Modified", "Mon, 02 Jan 2006 15:04:05 GMT")
		w.Header().Set("Content-Length", "10")
		_, _ = w.Write([]byte("short"))
	})
	_, err := s.Read(t.Context(), "f", 3, 2)
	require.ErrorContains(t, err, "another range")
	_, err = s.Get(t.Context(), "f")
	require.Equal(t, errcode.Unreachable, errcode.CodeOf(err))
	r, err := s.Read(t.Context(), "f", 0, 10)
	require.NoError(t, err)
	defer r.Close()
	_, err = io.ReadAll(r)
	require.Equal(t, errcode.Unreachable, errcode.CodeOf(err))
	require.False(t, errors.Is(err, io.EOF) || errors.Is(err, io.ErrUnexpectedEOF))
}

func TestRefusalsAreNotMissingFilesAndShowNoSecret(t *testing.T) {
	for _, c := range []struct {
		status int
		answer string
		code   errcode.Code
	}{
		{404, "", errcode.Unreachable}, {403, "AccessDenied", errcode.Denied}, {400, "ExpiredToken", errcode.Denied}, {403, "QuotaExceeded", errcode.NoRoom},
		{507, "XMinioStorageFull", errcode.NoRoom}, {301, "PermanentRedirect", errcode.Invalid}, {501, "NotImplemented", errcode.Invalid}, {503, "SlowDown", errcode.Unreachable},
	} {
		t.Run(fmt.Sprint(c.status, c.answer), func(t *testing.T) {
			t.Parallel()
			server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
				if w.WriteHeader(c.status); c.answer != "" {
					fmt.Fprintf(w, "<Error><Code>%s</Code><Message>got %s</Message></Error>", c.answer, r.Header.Get("X-Amz-Security-Token"))
				}
			}))
			defer server.Close()
			name, keys := nameAt(t, server.URL, "bucket")
			writeKeys(t, keys, secretKey, "aws_session_token = hush+/==")
			_, err := storetest.Open(t, name).Get(t.Context(), "f")
			require.Equal(t, c.code, errcode.CodeOf(err), err)
			require.NotErrorIs(t, err, fs.ErrNotExist)
			require.NotContains(t, err.Error(), "hush")
			require.Equal(t, c.answer != "", strings.Contains(err.Error(), "got [secret])"), err)
		})
	}
}
