package coordinator

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"halyard.example/kedge/internal/format/ledger"
)

func (s *story) leaseMoves() bool {
	beat := func() uint64 {
		lease, err := ledger.ReadLease(s.Context(), s.store, s.c.Stored())
		require.NoError(s, err)
		return lease.Beat
	}
	s.pass(20 * time.Second)
	before := beat()
	s.pass(10 * time.Second)
	return beat() != before
}

func TestOnlyALeaderThatCanServeKeepsTheLease(t *testing.T) {
	s := newStory(t)
	s.claim("first", "a", "b", "c", "d", "e")
	require.True(t, s.leaseMoves())
	run := s.launch("run")
	s.pass(5 * time.Second)
	for session := uint64(3); session <= 5; session++ {
		s.c.Disconnect(session, s.now)
	}
	require.True(t, s.leaseMoves(), "two of five serve a whole run")
	run.Connected, run.Died = 0, 1
	require.False(t, s.leaseMoves())

	s.claim("first", "a")
	require.False(t, s.leaseMoves(), "an epoch that cannot start")
	s.claim("first", "a", "b", "c")
	require.True(t, s.leaseMoves())
}
