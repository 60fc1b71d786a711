package cluster

import (
	"log/slog"
	"net"
	"testing"

	"github.com/stretchr/testify/require"

	"halyard.example/kedge/internal/base/tick"
	"halyard.example/kedge/internal/control/rpc"
	"halyard.example/kedge/internal/control/timing"
	"halyard.example/kedge/internal/format/pb"
)

// The node has no ranks and never has news, as a spare that drains a partner's copy.
func TestANodeReportsAtEachHeartbeatWhileItHasATask(t *testing.T) {
	secure := newTestCluster(t).secure
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	links := make(chan *rpc.Link, 1)
	go func() {
		_ = rpc.Serve(t.Context(), listener, secure, func(_ rpc.Kind, link *rpc.Link) { links <- link; <-t.Context().Done() })
	}()
	records, err := openRecords("", slog.New(slog.DiscardHandler))
	require.NoError(t, err)
	m := &member{Config: Config{Hello: &pb.Hello{}, TLS: secure, Clock: new(tick.Clock), Departure: NewDeparture()}, node: idleNode{}, records: records}
	m.told.Store(new(timing.Of(10_000, nil)))
	go func() { _, _ = m.session(&era{member: m, ctx: t.Context()}, listener.Addr().String(), "") }()

	leader, up := <-links, &pb.Up{}
	require.NoError(t, leader.Receive(up))
	for _, tasks := range [][]*pb.Task{nil, {{Id: 1}}, nil} {
		require.NoError(t, leader.Send(&pb.Down{Term: 1, Orders: &pb.Orders{Tasks: tasks}}))
		require.NoError(t, leader.Send(&pb.Down{Term: 1, HeartbeatMs: 1000, LagMs: 2000}))
		require.NoError(t, leader.Receive(up))
		require.Equal(t, tasks != nil, up.Report != nil)
	}
}
