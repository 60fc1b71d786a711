package agent

import (
	"context"
	"io"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"halyard.example/kedge/internal/format/pb"
	"halyard.example/kedge/internal/store"
)

// awayStore answers as a network file system does while its server is away.
type awayStore struct{ store.Store }

func (awayStore) Get(context.Context, string) ([]byte, error)    { return nil, syscall.EIO }
func (awayStore) List(context.Context, string) ([]string, error) { return nil, syscall.EIO }
func (awayStore) Read(context.Context, string, int64, int64) (io.ReadCloser, error) {
	return nil, syscall.EIO
}

func TestAnOutageOfTheWholeStoreIsNoDamage(t *testing.T) {
	t.Parallel()
	s := newSaved(t)
	n := s.start("c", func(c *Config) { c.RestoreWait = 2 * time.Second })
	n.sources.Store = awayStore{n.store}
	report := n.do(t, &pb.Task{Kind: pb.Task_CHECK_STORE, Source: s.source, StoreKey: s.source.StoreKey})
	require.NotEmpty(t, report.Error)
	require.False(t, report.Corrupt)
}
