package cluster

import (
	"context"
	"log/slog"
	"net"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"halyard.example/kedge/internal/control/creds"
	"halyard.example/kedge/internal/control/rpc"
	"halyard.example/kedge/internal/format/ledger"
	"halyard.example/kedge/internal/format/pb"
	"halyard.example/kedge/internal/store"
)

// startLeader runs a cluster of one, and returns once it leads.
func startLeader(t *testing.T) Config {
	st, err := store.Open(t.TempDir())
	require.NoError(t, err)
	secure, err := creds.Ensure(t.Context(), st)
	require.NoError(t, err)
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	hello := &pb.Hello{Name: "a", Domain: "a", ControlAddress: listener.Addr().String(), Settings: &pb.Settings{Copies: 2}}
	config := Config{Hello: hello, Listener: listener, Store: st, TLS: secure, Log: slog.New(slog.DiscardHandler)}
	node, ended := idleNode{make(chan struct{}, 1)}, make(chan error)
	go func() { ended <- Run(t.Context(), config, node) }()
	t.Cleanup(func() {
		assert.NoError(t, <-ended)
		st.Close()
	})
	<-node.ordered
	return config
}

func epochOf(t *testing.T, leader Config) uint64 {
	entry, err := ledger.Read(t.Context(), leader.Store)
	require.NoError(t, err)
	return entry.Epoch
}

func TestAQuorumIsGoneOnlyWhenHalfItsVotersSaySo(t *testing.T) {
	m := &member{Config: startLeader(t)}
	silent, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	defer silent.Close()
	closed, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	closed.Close()
	live, frozen, dead := m.Hello.ControlAddress, silent.Addr().String(), closed.Addr().String()

	own := epochOf(t, m.Config)

	// A busy machine can make a live voter seem mute for a moment.
	expect := func(want fate, epoch uint64, voters ...string) {
		t.Helper()
		require.Eventually(t, func() bool {
			got := m.quorumFate(t.Context(), epoch, voters)
			assert.True(t, got != gone || want == gone)
			return got == want
		}, time.Minute, time.Millisecond)
	}
	expect(unknown, own, live)
	expect(unknown, own, live, live, frozen)
	expect(mute, own, live, frozen, dead)
	expect(gone, own+6, live, frozen, dead) // live has no seat in that epoch

	expired, cancel := context.WithTimeout(t.Context(), 0)
	defer cancel()
	require.Equal(t, unknown, m.seatFate(expired, 1, frozen), "a connection that is never made")
}

func TestAnAgentWithAnotherWireIsRefused(t *testing.T) {
	leader := startLeader(t)
	link, err := rpc.Open(t.Context(), leader.Hello.ControlAddress, leader.TLS, rpc.Session)
	require.NoError(t, err)
	defer link.Close()
	require.NoError(t, link.Send(&pb.Up{Epoch: epochOf(t, leader), Hello: &pb.Hello{Name: "b", Domain: "b", PlainWire: true}}))
	down := &pb.Down{}
	require.NoError(t, link.Receive(down))
	require.Equal(t, "this agent has --wire plain and the leader, a, has --wire encrypted; give all agents the same", down.Refused)
}
