package creds

import (
	"bytes"
	"context"
	"io"
	"log/slog"
	"os"
	"path/filepath"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"halyard.example/kedge/internal/format/pb"
	"halyard.example/kedge/internal/store"
	"halyard.example/kedge/internal/store/storetest"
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

// frozenAtPut is the store of a leader that stands still before its writes, until thaw is closed.
type frozenAtPut struct {
	store.Store
	thaw chan struct{}
}

func (f frozenAtPut) Put(ctx context.Context, key string, body io.Reader) error {
	<-f.thaw
	return f.Store.Put(ctx, key, body)
}

func TestAThawedLeaderDoesNotUndoARekey(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		shared, homes := storetest.Open(t, t.TempDir()), t.TempDir()
		old, thaw := public{shared, homes + "/old.pem"}, make(chan struct{})
		config, err := Ensure(t.Context(), old)
		require.NoError(t, err)
		go Keep(t.Context(), frozenAtPut{old, thaw}, &pb.Ledger{}, config, slog.New(slog.DiscardHandler))
		time.Sleep(2 * keepInterval)

		rekey, err := Rekey(public{shared, homes + "/new.pem"})
		require.NoError(t, err)
		require.NoError(t, rekey(t.Context()))
		close(thaw)
		synctest.Wait()
		require.ErrorIs(t, CheckCurrent(t.Context(), old, config), ErrOtherKey)
	})
}

func TestAThawedLeaderDoesNotBringBackADirectorysKey(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s, config := fresh(t)
		thaw := make(chan struct{})
		go Keep(t.Context(), frozenAtPut{s, thaw}, &pb.Ledger{}, config, slog.New(slog.DiscardHandler))
		time.Sleep(2 * keepInterval)

		require.NoError(t, s.Delete(t.Context(), Key))
		_, err := Ensure(t.Context(), s)
		require.NoError(t, err)
		close(thaw)
		synctest.Wait()
		current, err := Load(t.Context(), s)
		require.NoError(t, err)
		require.NotEqual(t, config.Certificates[0].Certificate, current.Certificates[0].Certificate)
	})
}
