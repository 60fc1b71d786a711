package coordinator

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"halyard.example/kedge/internal/base/errcode"
	"halyard.example/kedge/internal/format/pb"
)

// crampedRollback leaves a job that was rolled back to step 1, which only the store has. Its restore lacks room, beside
// copies of steps 2 and 3 that the store lacks. Step 2 is pinned, and perhaps step 3.
func crampedRollback(t *testing.T, pinBoth bool) (s *story, saved []*pb.AttemptReport, round *pb.RoundReport) {
	s = newStory(t)
	s.claim("first", "a", "b")
	run := s.launch("run1")
	s.saveOne(run)
	s.finishTasks(s.writeBundle)
	s.saveOne(run, func(a *pb.AttemptReport) { a.Pin = true })
	s.saveOne(run, func(a *pb.AttemptReport) { a.Pin = pinBoth })
	s.pass(time.Second) // for the look at the store
	require.Equal(t, []uint64{run.Attempts[0].Bundle.Id}, s.obeyDrops())
	run.Connected = 0
	require.Empty(t, s.ask(backTo(1)).Error)
	for _, h := range s.ups[0].Report.Holdings {
		h.Synced = false
	}
	s.ups[0].Report.Runs, round = nil, &pb.RoundReport{}
	s.launch("run2").Rounds = []*pb.RoundReport{round}
	s.pass(5 * time.Second)
	require.EqualValues(t, 1, s.c.cat.Round(0).GetChoice().GetStep())
	require.Empty(t, s.obeyDrops())
	round.NoRoom = "no memory"
	s.pass(5 * time.Second)
	return s, run.Attempts, round
}

// crawl has the drains take a few bytes now and then.
func (s *story) crawl(d time.Duration) {
	for end := s.now.Add(d); s.now.Before(end); s.pass(5 * time.Second) {
		for _, up := range s.ups {
			up.Report.Tasks = nil
		}
		for _, task := range s.c.tasks.All() {
			report := s.ups[task.Node.Session()-1].Report
			report.Tasks = append(report.Tasks, &pb.TaskReport{Id: task.ID(), BytesDone: task.Done() + 1})
		}
	}
}

func TestARestoreBehindPinsWaitsForTheirDrain(t *testing.T) {
	s, saved, round := crampedRollback(t, true)
	s.crawl(10 * time.Minute)
	require.Empty(t, s.obeyDrops())
	require.Empty(t, s.c.cat.Round(0).Choice.Error)
	require.True(t, s.c.restores.Awaited(), "the job does not hang")
	s.finishTasks(s.writeBundle)
	require.Contains(t, s.obeyDrops(), saved[1].Bundle.Id)
	round.NoRoom, round.Restored = "", 1
	s.pass(2 * time.Second)
	require.True(t, s.c.cat.Round(0).Choice.Restored, s.c.cat.Round(0).Choice.Error)
}

func TestARestoreThatLacksRoomCostsWhatWasPassedOverAndNoPin(t *testing.T) {
	s, saved, _ := crampedRollback(t, false)
	require.Equal(t, []uint64{saved[2].Bundle.Id}, s.obeyDrops())
	s.crawl(3 * time.Minute)
	require.Empty(t, s.obeyDrops())
	require.Empty(t, s.c.cat.Round(0).Choice.Error)
}

func TestARestoreBehindPinsFailsOnceTheStoreStandsStill(t *testing.T) {
	s, _, _ := crampedRollback(t, true)
	s.pass(10 * time.Minute)
	require.EqualValues(t, errcode.NoRoom, s.c.cat.Round(0).Choice.ErrorCode)
	require.Empty(t, s.obeyDrops())
}

func TestARestoreThatLacksRoomCostsItsOwnCopiesLast(t *testing.T) {
	s, run := threeDrained(t)
	s.obeyDrops()
	for _, h := range s.ups[0].Report.Holdings {
		h.Synced = false
	}
	s.ups[0].Report.Runs = nil
	s.launch("run2").Rounds = []*pb.RoundReport{{NoRoom: "no memory"}}
	for _, saved := range run.Attempts[1:] {
		s.pass(40 * time.Second)
		require.Equal(t, []uint64{saved.Bundle.Id}, s.obeyDrops())
		require.Empty(t, s.c.cat.Round(0).Choice.Error)
	}
	s.pass(40 * time.Second)
	require.EqualValues(t, errcode.NoRoom, s.c.cat.Round(0).Choice.ErrorCode, "nothing is left to go")
}
