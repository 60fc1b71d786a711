package creds

import (
	"bytes"
	"context"
	"log/slog"
	"os"
	"path/filepath"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"halyard.example/kedge/internal/format/pb"
)

func TestPurgedCredentials(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s, running := fresh(t)
		require.NoError(t, s.Create(t.Context(), "lease/1", nil))
		dir, err := s.Location(t.Context())
		require.NoError(t, err)
		path := filepath.Join(dir, Key)
		original, err := os.ReadFile(path)
		require.NoError(t, err)
		ctx, stopLeader := context.WithCancel(t.Context())
		go Keep(ctx, s, &pb.Ledger{}, running, slog.New(slog.DiscardHandler))

		require.NoError(t, os.Remove(path))
		restarted, err := Ensure(t.Context(), s)
		require.NoError(t, err)
		require.NoError(t, handshake(restarted, running))
		back, err := os.ReadFile(path)
		require.NoError(t, err)
		require.Equal(t, original, back)

		require.NoError(t, os.Chtimes(path, time.Time{}, time.Unix(1, 0)))
		time.Sleep(refreshInterval + 2*keepInterval)
		info, err := os.Stat(path)
		require.NoError(t, err)
		require.Greater(t, info.ModTime().Unix(), int64(1), "a file that is kept young is not purged")

		synctest.Wait() // the sleep ends on one of the leader's looks
		other, err := generate()
		require.NoError(t, err)
		require.NoError(t, s.Put(t.Context(), Key, bytes.NewReader(other)))
		time.Sleep(refreshInterval + 2*keepInterval)
		back, err = os.ReadFile(path)
		require.NoError(t, err)
		require.Equal(t, other, back, "another job's credentials are left alone")

		stopLeader()
		synctest.Wait()
		require.NoError(t, os.Remove(path))
		_, err = Ensure(t.Context(), s)
		require.NoError(t, err, "with no leader, a new allocation makes its own")
	})
}
