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
	require.Empty(t, s.c.reporter.Status(true).Refusal)

	s.c.runs.EndCurrent()
	s.c.term.Event(&pb.Event{Kind: "rollback"})
	s.pass(time.Second)
	require.Empty(t, s.c.reporter.Status(true).Refusal, "they may be about to exit")
	s.pass(timing.Handover)
	require.Contains(t, s.c.reporter.Status(true).Refusal, "launch the job with a new run ID")
}
