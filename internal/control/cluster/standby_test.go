package cluster

import (
	"net"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"halyard.example/kedge/internal/base/tick"
	"halyard.example/kedge/internal/control/rpc"
	"halyard.example/kedge/internal/control/timing"
	"halyard.example/kedge/internal/format/pb"
)

func TestAStandbyLinkFollowsTheVotersAndServesASession(t *testing.T) {
	t.Parallel()
	c := newTestCluster(t)
	m := &member{Config: Config{TLS: c.secure, Clock: new(tick.Clock)}}
	m.told.Store(new(timing.Of(600, nil)))
	s := &session{member: m, reseated: make(chan struct{}, 1)}
	go s.standBy(t.Context())
	var voter string
	for range 2 {
		listener, err := net.Listen("tcp", "127.0.0.1:0")
		require.NoError(t, err)
		go func() { _ = rpc.Serve(t.Context(), listener, c.secure, (&service{member: &member{}}).serve) }()
		voter = listener.Addr().String()
		s.noteVoters([]string{"the leader", voter})
		require.Eventually(t, func() bool { return m.hasLinkTo(voter) }, 3*time.Minute, 10*time.Millisecond)
	}
	ready := m.successor.Load()
	link, err := m.open(t.Context(), voter)
	require.NoError(t, err)
	defer link.Close()
	require.Same(t, ready, link)
	down := &pb.Down{}
	require.NoError(t, link.Send(&pb.Up{Epoch: 1}))
	require.NoError(t, link.Receive(down))
	require.True(t, down.Seatless)
}
