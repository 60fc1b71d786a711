package coordinator

import (
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"halyard.example/kedge/internal/control/coordinator/tasks"
	"halyard.example/kedge/internal/format/ledger"
	"halyard.example/kedge/internal/format/pb"
)

func succeed(*tasks.Task) *pb.TaskReport { return &pb.TaskReport{} }

// writeBundle is a task's result that leaves a drain's file in the store.
func (s *story) writeBundle(t *tasks.Task) *pb.TaskReport {
	require.NoError(s, s.store.Put(s.Context(), s.c.tasks.Order(t).StoreKey, strings.NewReader("data, and the end of a bundle: KEDGEBDL")))
	return &pb.TaskReport{}
}

// drainedOnce leaves a run that has exited, and its one checkpoint durable.
func drainedOnce(t *testing.T) (s *story, k *pb.Checkpoint) {
	s = newStory(t)
	s.claim("first", "a", "b")
	run := s.launch("run1")
	s.save(run, 0, 1)
	run.Connected = 0
	s.finishTasks(s.writeBundle)
	require.True(t, s.c.cat.Checkpoints[0].Durable())
	return s, s.c.cat.Checkpoints[0]
}

func (s *story) verify(result func(*tasks.Task) *pb.TaskReport) {
	s.c.Command(1, &pb.Command{Verb: pb.Command_VERIFY})
	s.finishTasks(result)
}

func unreadable(*tasks.Task) *pb.TaskReport {
	return &pb.TaskReport{Error: "no such file", Corrupt: true}
}

func TestVerifyFindsALostCheckpointOnlyOnceItsFileIsBack(t *testing.T) {
	s, _ := drainedOnce(t)
	s.claim("second", "a", "b")
	s.pass(time.Minute)
	for range 2 {
		s.verify(unreadable)
		require.Equal(t, "lost", s.c.reporter.List()[0].State)
	}
	s.claim("second", "a", "b")
	s.verify(succeed)
	require.Equal(t, "durable", s.c.reporter.List()[0].State)
	require.False(t, s.c.cat.Stored.Durable[0].Lost)
}

func TestARestoreFindsALostCheckpointWhoseFileIsBack(t *testing.T) {
	s, k := drainedOnce(t)
	s.claim("second", "a", "b")
	s.pass(time.Minute)
	s.verify(unreadable)
	require.Equal(t, "lost", s.c.reporter.List()[0].State)
	s.launch("run2").Rounds = []*pb.RoundReport{{}}
	s.finishTasks(succeed)
	s.pass(time.Minute)
	require.Equal(t, k.Record.Id, s.c.cat.Round(0).GetChoice().GetId())
}

func TestACheckpointWhoseManifestWasAwayIsFoundAgain(t *testing.T) {
	s, k := drainedOnce(t)
	root, err := s.store.Location(t.Context())
	require.NoError(t, err)
	away := filepath.Join(root, "away")
	require.NoError(t, os.Rename(filepath.Join(root, k.Dir), away))
	s.claim("second", "c", "d")
	s.pass(time.Minute)
	require.Equal(t, "lost", s.c.reporter.List()[0].State)
	require.NoError(t, os.Rename(away, filepath.Join(root, k.Dir)))
	s.verify(succeed)
	require.Equal(t, "durable", s.c.reporter.List()[0].State)
	require.EqualValues(t, 1, s.c.reporter.List()[0].Step)
}

func TestTheRestOfALostCheckpointStaysUntilANewerOneIsSaved(t *testing.T) {
	s := newStory(t)
	s.claim("first", "a", "b")
	run := s.launch("run1")
	bundle := s.save(run, 0, 1)
	s.finishTasks(unreadable)
	require.Equal(t, "lost", s.c.reporter.List()[0].State)
	require.Empty(t, s.sent["a"].Orders.Drop)
	s.save(run, 0, 1)
	require.Equal(t, []uint64{bundle}, s.sent["a"].Orders.Drop)
}

func TestADrainWaitsForAPinThatARollbackPassedOver(t *testing.T) {
	s, good := drainedOnce(t)
	run := s.ups[0].Report.Runs[0]
	s.save(run, 0, 1)
	pin := s.c.cat.LastId
	s.c.Command(1, &pb.Command{Verb: pb.Command_ROLLBACK, Step: &good.Record.Step, PinNewer: true})
	s.pass(10 * time.Second)
	s.c.Command(2, &pb.Command{Verb: pb.Command_DRAIN, Wait: true})
	s.pass(10 * time.Second)
	require.Equal(t, "durable", s.answers[1].Checkpoints[0].State)
	require.Nil(t, s.answers[2])
	s.finishTasks(succeed)
	require.Empty(t, s.answers[2].Error)
	require.True(t, s.c.cat.Find(pin).Durable() && s.c.cat.Find(pin).PassedOver)
}

func TestADrainAndACleanFailWhileAPinIsStrandedOnOtherNodes(t *testing.T) {
	s, _ := drainedOnce(t)
	s.save(s.ups[0].Report.Runs[0], 0, 1)
	pin := s.c.cat.LastId
	s.c.Command(1, &pb.Command{Verb: pb.Command_PIN, Id: pin})
	s.pass(5 * time.Second)
	s.claim("second", "c", "d")
	for _, verb := range []pb.Command_Verb{pb.Command_DRAIN, pb.Command_CLEAN} {
		s.c.Command(2, &pb.Command{Verb: verb, Wait: true})
		s.pass(2 * time.Minute)
		require.Contains(t, s.answers[2].Error, "kedge unpin")
		delete(s.answers, 2)
	}
	s.c.Command(3, &pb.Command{Verb: pb.Command_UNPIN, Id: pin})
	s.c.Command(4, &pb.Command{Verb: pb.Command_DRAIN, Wait: true})
	s.pass(time.Minute)
	require.Empty(t, s.answers[4].Error)
}

func TestANewEpochKeepsTheBundlesThatTheLastHadDrained(t *testing.T) {
	s := newStory(t)
	s.claim("first", "a", "b")
	s.save(s.launch("run1"), 0, 1)
	dir := s.c.cat.Checkpoints[0].Dir
	s.writeBundle(s.c.tasks.All()[0])
	s.ups[0].Report.Runs = nil
	s.restart()
	s.pass(10 * time.Second) // in which no task ends
	require.Equal(t, "durable", s.c.reporter.List()[0].State)
	require.Equal(t, dir, s.c.cat.Checkpoints[0].Dir)
}

func TestADrainThatLacksOnlyItsLogEntryOutlivesEveryNode(t *testing.T) {
	s := newStory(t)
	s.claim("first", "a", "b")
	s.save(s.launch("run1"), 0, 1)
	k := s.c.cat.Checkpoints[0]
	s.writeBundle(s.c.tasks.All()[0])
	require.NoError(t, ledger.WriteManifest(t.Context(), s.store, k.Dir, k.Record))
	s.claim("second", "c", "d")
	s.pass(time.Minute)
	require.Equal(t, "durable", s.c.reporter.List()[0].State)
}

func TestNodesThatAreAheadOfAStoreFromABackupDropNothing(t *testing.T) {
	s, k := drainedOnce(t)
	s.claim("second", "a", "b")
	ahead := ledger.BaseID(s.c.cat.Epoch()+1_000_000) + 1 // by a clock that was 17 hours fast
	s.ups[0].Records = []uint64{k.Record.Id, ahead}
	s.ups[0].Report.Holdings = []*pb.Holding{{Bundle: 7, Run: "run5", Seq: 1, Synced: true}}
	s.launch("run6")
	s.lead(s.c.cat)
	s.pass(time.Minute)
	require.Empty(t, s.sent["a"].Forget)
	require.Empty(t, s.sent["a"].Orders.Drop)
	s.claim("second", "a", "b")
	require.Greater(t, s.c.cat.LastId, ahead)
}

func TestOnlyCopiesOfWhatIsDurableAreDispensable(t *testing.T) {
	s := newStory(t)
	s.claim("first", "a", "b")
	run := s.launch("run1")
	s.storeDown = true
	s.capture(run)()
	s.capture(run)()
	s.storeDown = false
	s.lead(s.c.cat)
	s.finishTasks(drained)
	s.finishTasks(drained)
	require.Equal(t, "saved", s.c.reporter.List()[0].State)
	require.Equal(t, []uint64{run.Attempts[1].Bundle.Id}, s.sent["a"].Orders.Dispensable)
}
