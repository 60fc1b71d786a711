package creds

import (
	"bytes"
	"crypto/tls"
	"errors"
	"io/fs"
	"net"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"halyard.example/kedge/internal/base/mtls"
	"halyard.example/kedge/internal/store"
)

func fresh(t testing.TB) (store.Store, *tls.Config) {
	s, err := store.Open(t.TempDir())
	require.NoError(t, err)
	_, err = Load(t.Context(), s)
	require.ErrorIs(t, err, fs.ErrNotExist)
	config, err := Ensure(t.Context(), s)
	require.NoError(t, err)
	return s, config
}

func handshake(client, server *tls.Config) error {
	a, b := net.Pipe()
	done := make(chan error)
	go func() {
		err := tls.Server(b, server).Handshake()
		b.Close()
		done <- err
	}()
	conn := tls.Client(a, client)
	err := conn.Handshake()
	_, _ = conn.Read(make([]byte, 1)) // takes the server's alert, if any
	a.Close()
	return errors.Join(err, <-done)
}

func TestAnAgentRefusesCredentialsThatOthersCanRead(t *testing.T) {
	dir, err := os.MkdirTemp("/tmp", "kedge-test") // t.TempDir is out of their reach
	require.NoError(t, err)
	defer os.RemoveAll(dir)
	s, err := store.Open(dir)
	require.NoError(t, err)
	ensureWith := func(dirMode, fileMode os.FileMode) error {
		require.NoError(t, errors.Join(os.Chmod(dir, dirMode), os.Chmod(filepath.Join(dir, Key), fileMode)))
		_, err := Ensure(t.Context(), s)
		return err
	}
	_, err = Ensure(t.Context(), s)
	require.NoError(t, err)
	require.NoError(t, ensureWith(0o755, 0o600))
	require.NoError(t, ensureWith(0o700, 0o644))
	require.ErrorContains(t, ensureWith(0o750, 0o640), "chmod 600")
	_, err = Load(t.Context(), s)
	require.NoError(t, err, "a store that is shared on purpose can still be exported")
}

func TestRacingAgentsShareCredentials(t *testing.T) {
	s, err := store.Open(t.TempDir())
	require.NoError(t, err)
	configs := make([]*tls.Config, 1000)
	var group errgroup.Group
	for i := range configs {
		group.Go(func() (err error) {
			configs[i], err = Ensure(t.Context(), s)
			return err
		})
	}
	require.NoError(t, group.Wait())
	for _, config := range configs {
		require.Equal(t, configs[0].Certificates[0].PrivateKey, config.Certificates[0].PrivateKey)
	}
}

func TestOnlyTheKeyCounts(t *testing.T) {
	_, ours := fresh(t)
	_, theirs := fresh(t)
	odd := ours.Clone()
	odd.ServerName, odd.Time = "renamed", func() time.Time { return time.Unix(-1e9, 0) }
	require.NoError(t, handshake(odd, odd))

	theirs.VerifyConnection = nil // so that our side has to refuse
	require.ErrorIs(t, handshake(theirs, ours), mtls.ErrStranger)
	theirs.Certificates[0].Certificate = ours.Certificates[0].Certificate
	require.ErrorContains(t, handshake(theirs, ours), "invalid signature")
	theirs.Certificates = nil
	require.ErrorContains(t, handshake(theirs, ours), "certificate")
}

func TestDamagedFileIsNamedAndKept(t *testing.T) {
	s, _ := fresh(t)
	good, err := s.Get(t.Context(), Key)
	require.NoError(t, err)
	flipped := bytes.Clone(good)
	flipped[len(good)-35] ^= 1
	for _, file := range [][]byte{nil, good[:len(good)-40], flipped} {
		require.NoError(t, s.Put(t.Context(), Key, bytes.NewReader(file)))
		_, err := Ensure(t.Context(), s)
		require.ErrorContains(t, err, "credentials.pem in the store is damaged")
	}
}

func BenchmarkHandshake(b *testing.B) {
	_, config := fresh(b)
	for b.Loop() {
		require.NoError(b, handshake(config, config))
	}
}
