package coordinator

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"halyard.example/kedge/internal/format/pb"
)

func TestAPauseOfTheStoreCostsNoDrainThatHasLongWorked(t *testing.T) {
	s := newStory(t)
	s.claim("first", "a", "b")
	run := s.launch("run1")
	s.save(run, 0, 1)
	id, drain := s.c.cat.Drain.Id, s.c.tasks.All()[0]
	report := &pb.TaskReport{Id: drain.ID()}
	s.ups[drain.Node.Session()-1].Report.Tasks = []*pb.TaskReport{report}
	for range 60 {
		report.BytesDone++
		s.pass(10 * time.Second)
	}
	s.save(run, 0, 1)
	s.pass(11 * time.Minute)
	require.Equal(t, id, s.c.cat.Drain.Id)
	s.pass(2 * time.Minute)
	require.NotEqual(t, id, s.c.cat.Drain.Id, "the wait has cost as much as was at stake")
}

func TestADrainThatWasLeftForRoomIsNotFollowedUntilTheReadBackEnds(t *testing.T) {
	r := readingBack(t)
	r.s.pass(time.Minute)
	require.True(t, r.s.c.work.LeaveDrain())
	r.s.pass(25 * time.Minute)
	require.Empty(t, tasksOfKind(r.s, pb.Task_DRAIN))
	r.s.pass(5 * time.Minute)
	require.Empty(t, tasksOfKind(r.s, pb.Task_CHECK_STORE))
	require.NotEmpty(t, tasksOfKind(r.s, pb.Task_DRAIN))
}

func TestReadingAheadIsProgressOfTheRestoreThatWaitsForIt(t *testing.T) {
	s := newStory(t)
	s.claim("first", "a", "b", "c")
	run := s.launch("run1")
	s.save(run, 0, 1)
	run.Connected = 0
	s.readAhead("c")
	s.ups[0].Report.Runs = nil
	s.launch("run2").Rounds = []*pb.RoundReport{{}}
	require.NotEmpty(t, s.guesses())
	before, stage := s.c.restores.Progress().Bytes(), tasksOfKind(s, pb.Task_STAGE)[0]
	s.ups[stage.Node.Session()-1].Report.Tasks = []*pb.TaskReport{{Id: stage.ID(), BytesDone: 7}}
	s.pass(time.Minute)
	require.Equal(t, before+7, s.c.restores.Progress().Bytes())
}
