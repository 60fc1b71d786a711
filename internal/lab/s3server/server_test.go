package s3server

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"net"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/minio/minio-go/v7"
	"github.com/minio/minio-go/v7/pkg/credentials"
	"github.com/stretchr/testify/require"

	"halyard.example/kedge/internal/base/errcode"
	"halyard.example/kedge/internal/control/creds"
	"halyard.example/kedge/internal/format/bundle"
	"halyard.example/kedge/internal/launch/served"
	"halyard.example/kedge/internal/store"
	"halyard.example/kedge/internal/store/storetest"
)

var (
	testKeys = Keys{"tester", "a-secret-for-the-tests"}
	noise    = storetest.Noise
)

// running is a server that runs until stop, or the end of the test.
type running struct {
	address, dir, url string
	stop              func()
}

func (r running) open(t testing.TB) store.Store { return storetest.Open(t, r.url) }

func listen(t testing.TB) net.Listener {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	return listener
}

func credentialsFile(t testing.TB, keys Keys) string {
	path := t.TempDir() + "/credentials"
	require.NoError(t, os.WriteFile(path, keys.Credentials(), 0o600))
	return path
}

func serve(t testing.TB, config Config) running { return serveOn(t, config, listen(t)) }

func serveOn(t testing.TB, config Config, listener net.Listener) running {
	config.Keys = testKeys
	server, err := New(t.Context(), config)
	require.NoError(t, err)
	ctx, cancel := context.WithCancel(context.Background())
	done := make(chan error)
	go func() { done <- server.Serve(ctx, listener) }()
	stop := sync.OnceFunc(func() {
		cancel()
		require.NoError(t, <-done)
	})
	t.Cleanup(stop)
	address := listener.Addr().String()
	return running{address, server.Dir(), served.URL(address, server.Dir(), credentialsFile(t, testKeys)), stop}
}

func serveThree(t *testing.T) (team []running) {
	listeners := []net.Listener{listen(t), listen(t), listen(t)}
	var addresses []string
	for _, listener := range listeners {
		addresses = append(addresses, listener.Addr().String())
	}
	for i, listener := range listeners {
		team = append(team, serveOn(t, Config{Dir: t.TempDir(), Servers: addresses, Index: i}, listener))
	}
	return team
}

func TestOneServerConforms(t *testing.T) {
	storetest.Run(t, func(t *testing.T) string { return serve(t, Config{Dir: t.TempDir()}).url })
}

func TestAFurtherServerConforms(t *testing.T) {
	storetest.Run(t, func(t *testing.T) string { return serveThree(t)[2].url })
}

func TestALargeObjectStaysWhereItWasSentAndIsServedByAll(t *testing.T) {
	team := serveThree(t)
	held := func() (counts []int) {
		for _, server := range team[1:] {
			entries, err := os.ReadDir(server.dir)
			require.NoError(t, err)
			counts = append(counts, len(entries))
		}
		return counts
	}
	for writer, want := range [][]int{{0, 0}, {1, 0}, {0, 1}} {
		data := noise(7<<20 + writer)
		require.NoError(t, team[writer].open(t).Put(t.Context(), "d/1.bundle", bytes.NewReader(data)))
		require.Equal(t, want, held())
		for _, reader := range team {
			storetest.RequireFile(t, reader.open(t), "d/1.bundle", data)
		}
	}
	counters, err := ReadCounters(t.Context(), team[1].url)
	require.NoError(t, err)
	require.Equal(t, []int64{21<<20 + 3, 3 * (21<<20 + 3), 9}, []int64{counters.BytesWritten, counters.BytesRead, counters.ByName["GetObject"]})

	require.NoError(t, team[1].open(t).Delete(t.Context(), "d/1.bundle"))
	require.Equal(t, []int{0, 0}, held())

	require.NoError(t, team[2].open(t).Put(t.Context(), "f", bytes.NewReader(noise(1<<20))))
	team[2].stop()
	_, err = team[1].open(t).Get(t.Context(), "f")
	require.Equal(t, errcode.Unreachable, errcode.CodeOf(err), "a server that is away is not a missing file")
}

func TestPartsMayComeInAnyOrderAndAgain(t *testing.T) {
	server := serve(t, Config{Dir: t.TempDir(), Capacity: 40 << 20})
	client, err := minio.NewCore(server.address, &minio.Options{Creds: credentials.NewStaticV4(testKeys.ID, testKeys.Secret, ""), Region: region})
	require.NoError(t, err)
	data := [][]byte{noise(5<<20 + 1), noise(6<<20 + 2), noise(3)}
	for _, order := range [][]int{{0, 1, 2}, {2, 1, 0}, {0, 2, 1}, {0, 0, 1, 2}, {1, 2, 2, 0}} {
		id, err := client.NewMultipartUpload(t.Context(), served.Bucket, "f", minio.PutObjectOptions{})
		require.NoError(t, err)
		parts := make([]minio.CompletePart, len(data))
		for _, i := range order {
			sent, err := client.PutObjectPart(t.Context(), served.Bucket, "f", id, i+1, bytes.NewReader(data[i]), int64(len(data[i])), minio.PutObjectPartOptions{DisableContentSha256: true})
			require.NoError(t, err)
			parts[i] = minio.CompletePart{PartNumber: i + 1, ETag: sent.ETag}
		}
		_, err = client.CompleteMultipartUpload(t.Context(), served.Bucket, "f", id, parts, minio.PutObjectOptions{})
		require.NoError(t, err)
		storetest.RequireFile(t, server.open(t), "f", slices.Concat(data...))
		entries, err := os.ReadDir(server.dir)
		require.NoError(t, err)
		require.Len(t, entries, 1)
	}
}

func TestALongListHasPages(t *testing.T) {
	server := serve(t, Config{Dir: t.TempDir()})
	var names []string
	for i := range 2*pageKeys + 1 {
		names = append(names, fmt.Sprintf("%04d", i))
		require.NoError(t, os.WriteFile(filepath.Join(server.dir, names[i]), nil, 0o600))
	}
	storetest.RequireList(t, server.open(t), "", names...)
}

func TestTheBucketIsItsDirectoryButForTheKey(t *testing.T) {
	server := serve(t, Config{Dir: t.TempDir() + "/odd &?%"})
	bucket := server.open(t)
	inDirectory, err := creds.Ensure(t.Context(), storetest.Open(t, server.dir))
	require.NoError(t, err)
	inBucket, err := creds.Ensure(t.Context(), bucket)
	require.NoError(t, err)
	require.Equal(t, inDirectory.ServerName, inBucket.ServerName)
	require.Equal(t, inDirectory.Certificates[0].PrivateKey, inBucket.Certificates[0].PrivateKey)

	storetest.RequireList(t, bucket, "", "certificate.pem")
	_, err = bucket.Get(t.Context(), creds.Key)
	require.Error(t, err)
	require.Error(t, bucket.Put(t.Context(), creds.Key, bytes.NewReader(nil)))
	require.Error(t, bucket.Delete(t.Context(), creds.Key))
}

func TestARemovedDirectoryIsAnOutage(t *testing.T) {
	server := serve(t, Config{Dir: t.TempDir() + "/store"})
	s := server.open(t)
	require.NoError(t, s.Create(t.Context(), "d/1", nil))
	require.NoError(t, os.RemoveAll(server.dir))
	_, getErr := s.Get(t.Context(), "d/1")
	_, listErr := s.List(t.Context(), "d")
	for _, err := range []error{getErr, listErr, s.Create(t.Context(), "d/1", nil), s.Delete(t.Context(), "d/1")} {
		require.Equal(t, errcode.Unreachable, errcode.CodeOf(err))
	}
	require.NoDirExists(t, server.dir)
}

// Opening a FIFO blocks in the kernel, as a call to a hung file server does.
func TestCallsReturnFromAHungServer(t *testing.T) {
	server := serve(t, Config{Dir: t.TempDir()})
	require.NoError(t, syscall.Mkfifo(server.dir+"/hung", 0o600))
	ctx, cancel := context.WithTimeout(t.Context(), 100*time.Millisecond)
	defer cancel()
	_, err := server.open(t).Read(ctx, "hung", 0, 1)
	require.ErrorIs(t, err, context.DeadlineExceeded)
	writer, err := os.OpenFile(server.dir+"/hung", os.O_RDWR, 0)
	require.NoError(t, err)
	require.NoError(t, writer.Close())
}

func TestFullStoreRefusesBundlesUntilOneIsDeleted(t *testing.T) {
	dir := t.TempDir()
	require.NoError(t, os.WriteFile(dir+"/old.bundle", noise(2<<20), 0o600))
	s := serve(t, Config{Dir: dir, Capacity: 3 << 20}).open(t)
	put := func(size int) error { return s.Put(t.Context(), "new.bundle", bytes.NewReader(noise(size))) }
	for _, size := range []int{2 << 20, 40 << 20} {
		err := put(size)
		require.Equal(t, errcode.NoRoom, errcode.CodeOf(err), err)
		require.ErrorContains(t, err, "--capacity")
	}
	require.NoError(t, s.Create(t.Context(), "tombstone", []byte("old")))
	require.NoError(t, s.Delete(t.Context(), "old.bundle"))
	for range 4 {
		require.NoError(t, put(1<<20))
	}
}

func TestFullStoreRefusesSmallFilesToo(t *testing.T) {
	s := serve(t, Config{Dir: t.TempDir(), Capacity: 1000}).open(t)
	require.NoError(t, s.Create(t.Context(), "filler", noise(1000)))
	require.Equal(t, errcode.NoRoom, errcode.CodeOf(s.Create(t.Context(), "log/1", noise(1))))
	require.Equal(t, errcode.NoRoom, errcode.CodeOf(s.Put(t.Context(), "filler", bytes.NewReader(noise(1)))))
	storetest.RequireFile(t, s, "filler", noise(1000))
	require.NoError(t, s.Delete(t.Context(), "filler"))
	require.NoError(t, s.Create(t.Context(), "log/1", noise(1000)))
}

func TestOnlyTheServersKeysAreTaken(t *testing.T) {
	t.Setenv("AWS_SECRET_ACCESS_KEY", "")
	_, err := EnsureKeys(t.Context(), "")
	require.ErrorContains(t, err, "--credentials-file")
	file := t.TempDir() + "/credentials"
	made, err := EnsureKeys(t.Context(), file)
	require.NoError(t, err)
	again, err := EnsureKeys(t.Context(), file)
	require.NoError(t, err)
	require.Equal(t, made, again)

	server := serve(t, Config{Dir: t.TempDir()})
	for _, keys := range []Keys{{testKeys.ID, made.Secret}, {made.ID, testKeys.Secret}} {
		s := storetest.Open(t, served.URL(server.address, server.dir, credentialsFile(t, keys)))
		require.Equal(t, errcode.Denied, errcode.CodeOf(s.Put(t.Context(), "x", bytes.NewReader(noise(1<<20)))))
	}
	storetest.RequireList(t, server.open(t), "")
}

func TestServerDeathIsNotTheEndOfAFile(t *testing.T) {
	server := serve(t, Config{Dir: t.TempDir(), Rate: 100_000})
	require.NoError(t, os.WriteFile(server.dir+"/f", noise(8<<20), 0o600))
	s := server.open(t)
	r, err := s.Read(t.Context(), "f", 0, 8<<20)
	require.NoError(t, err)
	defer r.Close()
	server.stop()
	_, err = io.ReadAll(r)
	require.Equal(t, errcode.Unreachable, errcode.CodeOf(err))
	require.Equal(t, errcode.Unreachable, errcode.CodeOf(s.Put(t.Context(), "g", bytes.NewReader(noise(1<<20)))))
}

func TestCountersLeaveOutSmallFiles(t *testing.T) {
	server := serve(t, Config{Dir: t.TempDir()})
	s := server.open(t)
	for _, key := range []string{"d/1.bundle", "d/manifest"} {
		require.NoError(t, s.Put(t.Context(), key, bytes.NewReader(noise(1<<20))))
		r, err := s.Read(t.Context(), key, 0, 1000)
		require.NoError(t, err)
		_, err = io.Copy(io.Discard, r)
		require.NoError(t, err)
		require.NoError(t, r.Close())
	}
	counters, err := ReadCounters(t.Context(), server.url)
	require.NoError(t, err)
	require.Equal(t, []int64{1 << 20, 1000, 4}, []int64{counters.BytesWritten, counters.BytesRead, counters.Operations})
	require.Equal(t, map[string]int64{"PutObject": 2, "GetObject": 2}, counters.ByName)
	require.Positive(t, counters.Busy)
}

func TestALookAtABundlesEndIsNoRead(t *testing.T) {
	server := serve(t, Config{Dir: t.TempDir()})
	s := server.open(t)
	require.NoError(t, s.Put(t.Context(), "d/1.bundle", bytes.NewReader(noise(1000))))
	require.ErrorIs(t, bundle.CheckEnd(bundle.InStore(t.Context(), s, "d/1.bundle")), bundle.ErrCorrupt)
	counters, err := ReadCounters(t.Context(), server.url)
	require.NoError(t, err)
	require.Zero(t, counters.BytesRead)
}
