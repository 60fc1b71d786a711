package coordinator

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"halyard.example/kedge/internal/format/pb"
)

func lookAs(s *story, launcher string) {
	s.ask(&pb.Command{Verb: pb.Command_STATUS, Supervising: true, Launcher: &pb.Launcher{Name: launcher}})
}

// betweenRuns leaves a job whose ranks have gone, and whose `kedge run` is still there.
func betweenRuns(t *testing.T) *story {
	s, run := working(t)
	run.Connected = 0
	s.pass(time.Second)
	lookAs(s, "one")
	return s
}

func TestAHaltBeforeTheLastLookIsInItsAnswer(t *testing.T) {
	s := betweenRuns(t)
	require.Empty(t, s.ask(&pb.Command{Verb: pb.Command_HALT}).Error)
	status := s.ask(&pb.Command{Verb: pb.Command_REQUEUE, From: "one"}).Status
	require.NotZero(t, status.HaltUnixMs)
	require.EqualValues(t, 1, status.Halts)
}

func TestAHaltAfterTheLastLookFailsUntilAnotherLauncherComes(t *testing.T) {
	for _, newLeader := range []bool{false, true} {
		s := betweenRuns(t)
		require.Zero(t, s.ask(&pb.Command{Verb: pb.Command_REQUEUE, From: "one"}).Status.Halts)
		if newLeader {
			s.lead(s.c.cat)
			s.pass(5 * time.Second)
		}
		lookAs(s, "one")
		require.Contains(t, s.ask(&pb.Command{Verb: pb.Command_HALT}).Error, "too late")
		require.Zero(t, s.ask(&pb.Command{Verb: pb.Command_STATUS}).Status.Halts, "a halt that has failed must stop nothing")
		lookAs(s, "two")
		require.Empty(t, s.ask(&pb.Command{Verb: pb.Command_HALT}).Error)
	}
}
