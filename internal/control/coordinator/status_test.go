package coordinator

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"halyard.example/kedge/internal/control/timing"
	"halyard.example/kedge/internal/format/pb"
)

func TestStatusTellsOfRanksThatGoOnAfterTheirRunHasEnded(t *testing.T) {
	s := newStory(t)
	s.claim("first", "a", "b")
	run := s.launch("run")
	s.capture(run)()
	s.pass(2 * timing.Handover)
	require.Empty(t, s.c.status(true).Refusal)

	s.c.endCurrentRun()
	s.c.event(&pb.Event{Kind: "rollback"})
	s.pass(time.Second)
	require.Empty(t, s.c.status(true).Refusal, "they may be about to exit")
	s.pass(timing.Handover)
	require.Contains(t, s.c.status(true).Refusal, "launch the job with a new run ID")
}
