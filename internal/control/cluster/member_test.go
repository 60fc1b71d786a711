package cluster

import (
	"context"
	"log/slog"
	"net"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"halyard.example/kedge/internal/base/creds"
	"halyard.example/kedge/internal/control/rpc"
	"halyard.example/kedge/internal/format/ledger"
	"halyard.example/kedge/internal/format/pb"
	"halyard.example/kedge/internal/store"
)

// slowSyncs shows a new file at once, and takes longer than a lease to sync its name.
type slowSyncs struct{ store.Store }

func (s slowSyncs) Create(ctx context.Context, key string, data []byte) error {
	err := s.Store.Create(ctx, key, data)
	if err == nil {
		rpc.Sleep(ctx, 4500*time.Millisecond)
	}
	return err
}

// idleNode holds no data, and says when it has had orders.
type idleNode struct{ ordered chan struct{} }

func (idleNode) Report() *pb.Report       { return &pb.Report{} }
func (idleNode) Changed() <-chan struct{} { return nil }
func (n idleNode) Obey(*pb.Orders)        { signal(n.ordered) }

func TestAClusterFormsOnAStoreWhoseSyncsOutlastALease(t *testing.T) {
	t.Parallel()
	st, err := store.Open(t.TempDir())
	require.NoError(t, err)
	defer st.Close()
	secure, err := creds.Ensure(t.Context(), st)
	require.NoError(t, err)
	ctx, stop := context.WithTimeout(t.Context(), time.Minute)
	var members sync.WaitGroup
	defer members.Wait()
	defer stop()

	var nodes []idleNode
	for _, name := range []string{"a", "b"} {
		listener, err := net.Listen("tcp", "127.0.0.1:0")
		require.NoError(t, err)
		hello := &pb.Hello{Name: name, Domain: name, ControlAddress: listener.Addr().String(), Settings: &pb.Settings{Copies: 2}}
		config := Config{Hello: hello, Listener: listener, Store: slowSyncs{st}, TLS: secure, Log: slog.New(slog.DiscardHandler)}
		node := idleNode{make(chan struct{}, 1)}
		nodes = append(nodes, node)
		members.Go(func() { assert.NoError(t, Run(ctx, config, node)) })
	}
	for _, node := range nodes {
		select {
		case <-node.ordered:
		case <-ctx.Done():
			entry, _ := ledger.Read(t.Context(), st)
			t.Fatalf("no cluster has formed after %d claims", entry.GetEpoch())
		}
	}
}
