package cluster

import (
	"context"
	"crypto/tls"
	"log/slog"
	"net"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"halyard.example/kedge/internal/base/tick"
	"halyard.example/kedge/internal/control/creds"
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

// testCluster runs members, each in a domain of its own, until the test ends.
type testCluster struct {
	*testing.T
	store       store.Store
	secure      *tls.Config
	compare     func(pace, bytes float64) (float64, float64) // for the next member
	nodes       uint32                                       // likewise
	heartbeatMs int64
}

type testMember struct {
	idleNode
	clock *tick.Clock
	stop  func()
}

func newTestCluster(t *testing.T) *testCluster {
	st, err := store.Open(t.TempDir())
	require.NoError(t, err)
	t.Cleanup(func() { st.Close() })
	secure, err := creds.Ensure(t.Context(), st)
	require.NoError(t, err)
	return &testCluster{T: t, store: st, secure: secure}
}

func (c *testCluster) start(name string, clock *tick.Clock) *testMember {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(c, err)
	hello := &pb.Hello{Name: name, Domain: name, ControlAddress: listener.Addr().String(), Settings: &pb.Settings{Copies: 2, Nodes: c.nodes, HeartbeatMs: c.heartbeatMs}}
	config := Config{Hello: hello, Listener: listener, Store: c.store, TLS: c.secure, Clock: clock, Compare: c.compare, Log: slog.New(slog.DiscardHandler)}
	ctx, cancel := context.WithCancel(c.Context())
	var running sync.WaitGroup
	m := &testMember{idleNode{make(chan struct{}, 1)}, clock, func() { cancel(); running.Wait() }}
	running.Go(func() { assert.NoError(c, Run(ctx, config, m)) })
	c.Cleanup(m.stop)
	return m
}

func TestAClusterFormsOnAStoreWhoseSyncsOutlastALease(t *testing.T) {
	t.Parallel()
	c := newTestCluster(t)
	c.store = slowSyncs{c.store}
	deadline := time.After(time.Minute)
	for _, m := range []*testMember{c.start("a", new(tick.Clock)), c.start("b", new(tick.Clock))} {
		select {
		case <-m.ordered:
		case <-deadline:
			entry, _ := ledger.Read(t.Context(), c.store)
			t.Fatalf("no cluster has formed after %d claims", entry.GetEpoch())
		}
	}
}

func TestNodesHearTheMediansOfTheirPacesAndSizes(t *testing.T) {
	t.Parallel()
	c := newTestCluster(t)
	var heard atomic.Value
	for name, pace := range map[string]float64{"spare": 0, "quick": 1, "usual": 2, "slow": 30} {
		c.compare = func(medianPace, medianBytes float64) (float64, float64) {
			if pace == 0 {
				heard.Store([2]float64{medianPace, medianBytes})
			}
			return pace, 100 * pace
		}
		c.start(name, new(tick.Clock))
	}
	require.Eventually(t, func() bool { return heard.Load() == [2]float64{2, 200} }, time.Minute, 10*time.Millisecond)
}
