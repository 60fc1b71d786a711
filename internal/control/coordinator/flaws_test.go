package coordinator

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"halyard.example/kedge/internal/base/errcode"
	"halyard.example/kedge/internal/control/catalog"
	"halyard.example/kedge/internal/control/coordinator/tasks"
	"halyard.example/kedge/internal/control/storejob"
	"halyard.example/kedge/internal/format/ledger"
	"halyard.example/kedge/internal/format/pb"
)

// purge deletes what the patterns match in k's directory.
func (s *story) purge(k *pb.Checkpoint, patterns ...string) {
	root, err := s.store.Location(s.Context())
	require.NoError(s, err)
	for _, pattern := range patterns {
		paths, _ := filepath.Glob(filepath.Join(root, k.Dir, pattern))
		require.NotEmpty(s, paths)
		for _, path := range paths {
			require.NoError(s, os.Remove(path))
		}
	}
}

func (s *story) requireInStore(k *pb.Checkpoint) {
	_, err := ledger.ReadManifest(s.Context(), s.store, &pb.DurableEntry{Id: k.Record.Id, Dir: k.Dir})
	require.NoError(s, err)
	missing, err := ledger.MissingBundles(s.Context(), s.store, k.Dir, k.Record)
	require.NoError(s, err)
	require.Empty(s, missing)
}

func badInStore(t *tasks.Task) *pb.TaskReport {
	if t.Kind == pb.Task_CHECK_STORE {
		return unreadable(t)
	}
	return &pb.TaskReport{}
}

func TestADrainEndsOnlyOnceWhatWasPurgedIsWrittenAgain(t *testing.T) {
	for _, patterns := range [][]string{{"manifest-*"}, {"00/*"}, {"manifest-*", "00/*"}} {
		for _, restarts := range []bool{false, true} {
			s, k := drainedOnce(t)
			if s.purge(k, patterns...); restarts {
				s.ups[0].Report.Runs, s.ups[0].Report.Tasks = nil, nil
				s.restart()
			}
			s.c.Command(1, &pb.Command{Verb: pb.Command_DRAIN, Wait: true})
			if s.pass(10 * time.Second); slices.Contains(patterns, "00/*") {
				require.Nil(t, s.answers[1], patterns)
				require.Equal(t, "saved", s.c.reporter.List()[0].State)
				require.Empty(t, s.sent["a"].Orders.Dispensable)
			}
			s.finishTasks(succeed)
			require.Equal(t, "durable", s.answers[1].Checkpoints[0].State)
			s.requireInStore(k)
			require.False(t, s.c.cat.Stored.Durable[0].Lost)
		}
	}
}

func TestTheNodesKeepTheirCopiesUntilTheStoresDamageIsMended(t *testing.T) {
	for name, upset := range map[string]func(*story){"nothing": func(*story) {}, "leader": upsets["a new leader"], "epoch": (*story).restart} {
		s, pin := drainedOnce(t)
		bundle, run := pin.Record.Bundles[0].Id, s.ups[0].Report.Runs[0]
		s.ask(&pb.Command{Verb: pb.Command_PIN, Id: pin.Record.Id})
		s.ups[1].Report.Damage = []*pb.Damage{{Serial: 1, Bundle: bundle}}
		s.pass(3 * time.Second)
		s.ups[1].Report.Damage, s.ups[0].Report.Tasks, run.Connected, run.Number = nil, nil, 1, s.c.cat.Run.Number
		upset(s)
		for range 3 {
			s.saveOne(run)
		}
		require.Equal(t, "saved", s.c.reporter.List()[0].State, name)
		require.NotContains(t, s.sent["a"].Orders.Drop, bundle, name)
		s.finishTasks(succeed)
		require.Equal(t, "durable", s.c.reporter.List()[0].State, name)
		require.Contains(t, s.sent["a"].Orders.Drop, bundle, name)
	}
}

func TestACheckpointThatANodeBringsBackIsWrittenAgain(t *testing.T) {
	s, k := drainedOnce(t)
	holdings := s.ups[0].Report.Holdings
	s.purge(k, "00/*")
	s.claim("second", "c", "d")
	s.hello.Settings.Nodes = 2
	s.pass(2 * time.Minute)
	s.verify(badInStore)
	require.Equal(t, "lost", s.c.reporter.List()[0].State)
	s.claim("third", "a", "b")
	s.ups[0].Report.Holdings = holdings
	s.pass(2 * time.Minute)
	s.c.Command(2, &pb.Command{Verb: pb.Command_DRAIN, Wait: true})
	s.finishTasks(badInStore)
	s.finishTasks(badInStore)
	require.Empty(t, s.answers[2].Error)
	s.requireInStore(k)
}

func TestADrainFailsWhileADurablePinIsLost(t *testing.T) {
	s, run := threeDrained(t)
	pin := s.c.cat.Checkpoints[0]
	s.ask(&pb.Command{Verb: pb.Command_PIN, Id: pin.Record.Id})
	s.destroy(run.Attempts[1].Bundle.Id)
	s.purge(pin, "00/*")
	s.c.Command(1, &pb.Command{Verb: pb.Command_DRAIN, Wait: true})
	s.finishTasks(badInStore)
	require.EqualValues(t, errcode.Lost, s.answers[1].ErrorCode)
	require.Contains(t, s.answers[1].Error, fmt.Sprint(pin.Record.Id))
}

func TestADrainFailsIfItHasToPassTheNewestOver(t *testing.T) {
	s, run := threeDrained(t)
	s.saveOne(run)
	s.destroy(run.Attempts[3].Bundle.Id)
	require.Contains(t, s.ask(&pb.Command{Verb: pb.Command_DRAIN, Wait: true}).Error, "(step 4)")
}

func TestAHalfDrainedCheckpointIsWholeWithoutItsNodesCopies(t *testing.T) {
	s, run := threeDrained(t)
	s.saveOne(run)
	s.writeBundle(s.c.tasks.All()[0])
	s.destroy(run.Attempts[3].Bundle.Id)
	s.ups[0].Report.Runs = nil
	s.restart()
	_, choice := s.resume("run2")
	require.EqualValues(t, 4, choice.Step)
}

func TestABundleThatMissedTheStoreIsDrainedAgainByAnotherHolder(t *testing.T) {
	s := newStory(t)
	s.claim("first", "a", "b")
	s.unmounted = "a"
	s.saveOne(s.launch("run1"))
	s.finishTasks(succeed)
	s.finishTasks(succeed)
	require.Equal(t, "durable", s.c.reporter.List()[0].State)
	s.requireInStore(s.c.cat.Checkpoints[0])
}

func TestARestoreThatMeetsDamageInTheStoreEndsAsLost(t *testing.T) {
	s, k := drainedOnce(t)
	bundle := k.Record.Bundles[0].Id
	s.destroy(bundle)
	run := s.launch("run2")
	run.Rounds = []*pb.RoundReport{{}}
	s.pass(10 * time.Second)
	s.ups[0].Report.Damage = []*pb.Damage{{Serial: 1, Bundle: bundle}}
	s.pass(time.Second)
	run.Rounds = []*pb.RoundReport{{Error: "damaged", CorruptBundle: bundle}}
	s.pass(time.Second)
	require.EqualValues(t, errcode.Lost, s.c.cat.Round(0).GetChoice().GetErrorCode())
}

func TestARestorePlanDoesNotCountOnAFileThatIsKnownToBeBad(t *testing.T) {
	s, k := drainedOnce(t)
	s.purge(k, "00/*")
	s.ask(&pb.Command{Verb: pb.Command_RECOVER})
	require.Equal(t, k.Record.Id, s.ask(&pb.Command{Verb: pb.Command_PLAN_RESTORE}).Plan.Id)
	require.True(t, s.ask(&pb.Command{Verb: pb.Command_PLAN_RESTORE, AssumeDead: []string{"a", "b"}}).Plan.Error)
}

func TestDrainAndVerifyAnswerOnlyOnceTheLogHasTheMending(t *testing.T) {
	s, k := drainedOnce(t)
	s.purge(k, "00/*")
	s.c.Command(1, &pb.Command{Verb: pb.Command_DRAIN, Wait: true})
	s.c.Command(2, &pb.Command{Verb: pb.Command_VERIFY})
	s.pass(10 * time.Second)
	require.NotEmpty(t, s.c.cat.Stored.Durable[0].Bad)
	s.holds = is[*storejob.Append] // as if the next entry were slow
	s.finishTasks(succeed)
	require.True(t, catalog.Secure(s.c.cat.Find(k.Record.Id)))
	require.Empty(t, s.answers)

	s.release()
	s.pass(3 * time.Second)
	require.Len(t, s.answers, 2)
	require.Empty(t, s.c.cat.Stored.Durable[0].Bad)
}
