package coordinator

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"halyard.example/kedge/internal/control/coordinator/tasks"
	"halyard.example/kedge/internal/format/ledger"
	"halyard.example/kedge/internal/format/pb"
)

func drained(*tasks.Task) *pb.TaskReport { return &pb.TaskReport{} }

func alone(t *testing.T) (*story, *pb.RunReport) {
	s := newStory(t)
	s.claim("first", "a")
	s.pass(5 * time.Second)
	run := s.launch("run1")
	s.pass(time.Second)
	run.Number = s.c.cat.Run.Number
	return s, run
}

func TestInOneDomainACheckpointIsSavedOnceItIsDurable(t *testing.T) {
	s, run := alone(t)
	s.capture(run)()
	s.pass(5 * time.Minute)
	require.Empty(t, s.outcomes())
	require.Empty(t, s.c.cat.Stored.Job, "a job that ends here starts afresh")
	require.Empty(t, s.records, "no later epoch may adopt it")

	s.finishTasks(drained)
	require.True(t, s.outcomes()[0].Durable)
	require.Equal(t, "job", s.c.cat.Stored.Job)
	require.Len(t, s.events("saved"), 1)
	require.Zero(t, s.c.reporter.List()[0].BundlesShort)
}

func TestCallsThatWaitForTheStoreGiveWayToLaterOnesUnlessPinned(t *testing.T) {
	s, run := alone(t)
	for seq := 1; seq <= 5; seq++ {
		s.capture(run, func(a *pb.AttemptReport) { a.Pin = seq == 3 })()
	}
	for range 3 {
		s.finishTasks(drained)
	}
	var causes []string
	for _, o := range s.outcomes() {
		causes = append(causes, o.Skip.GetCause())
	}
	require.Equal(t, []string{"", "store", "", "store", ""}, causes)
}

func TestInOneDomainTheLastCheckpointWaitsForHalfADrainAtMost(t *testing.T) {
	for name, c := range map[string]struct {
		stop, pin bool
		done      int64
		want      []string
	}{
		"early in the drain": {stop: true, done: 40, want: []string{"store", "store", ""}},
		"late in the drain":  {stop: true, done: 60, want: []string{"", "store", ""}},
		"behind pins":        {stop: true, pin: true, want: []string{"", "", ""}},
		"with no stop":       {want: []string{"", "", ""}},
	} {
		s, run := alone(t)
		call := func(a *pb.AttemptReport) { a.Required, a.Pin, a.Bundle.Bytes = true, c.pin, 100 }
		s.capture(run, call)()
		s.pass(3 * time.Second)
		s.ups[0].Report.Tasks = []*pb.TaskReport{{Id: s.c.tasks.All()[0].ID(), BytesDone: c.done}}
		s.capture(run, call)()
		s.capture(run, call)()
		if c.stop {
			s.c.Command(1, &pb.Command{Verb: pb.Command_HALT})
		}
		s.pass(3 * time.Second)
		for range 3 {
			s.finishTasks(drained)
		}
		var causes []string
		for _, o := range s.outcomes() {
			causes = append(causes, o.Skip.GetCause())
		}
		require.Equal(t, c.want, causes, name)
	}
}

func TestAClusterThatDropsToOneDomainGoesOnSaving(t *testing.T) {
	s := newStory(t)
	s.claim("first", "a", "b")
	run := s.launch("run1")
	s.call(run, 1, 0)
	run.Number = s.c.cat.Run.Number
	s.capture(run)()
	s.pass(time.Second) // committed, and its record is not kept yet
	s.c.Disconnect(2, s.now)
	s.capture(run)()
	for range 3 {
		s.finishTasks(drained)
	}
	require.Len(t, s.outcomes(), 3)
	require.True(t, s.outcomes()[2].Durable)
}

func TestALoneCommitThatLosesItsCopyIsASkip(t *testing.T) {
	s, run := alone(t)
	s.capture(run, func(a *pb.AttemptReport) { a.Pin = true })()
	s.pass(2 * time.Second)
	s.ups[0].Report.Holdings = nil
	s.pass(2 * time.Second)
	require.Contains(t, s.outcomes()[0].Skip.GetDetail(), pb.PinMissed)
	s.capture(run)()
	s.finishTasks(drained)
	require.True(t, s.outcomes()[1].Durable)
}

func TestASecondDomainDoesNotWaitForTheStore(t *testing.T) {
	s, run := alone(t)
	s.capture(run)()
	s.pass(2 * time.Second)
	s.ups = append(s.ups, &pb.Up{Hello: &pb.Hello{Name: "b", Domain: "b", Incarnation: 1, Allocation: s.hello.Allocation}, Report: &pb.Report{}})
	s.c.Connect(2, s.ups[1], s.now)
	require.NotZero(t, s.call(run, 2, 0).GetId())
	require.Equal(t, "store", s.outcomes()[0].Skip.GetCause())
}

func TestACommitWhoseRecordNoSecondDomainCanKeepIsSavedThroughTheStore(t *testing.T) {
	s := newStory(t)
	s.claim("first", "a", "b")
	s.noRecords = 2
	require.Nil(t, s.call(s.launch("run1"), 1, 0))
	s.finishTasks(drained)
	require.True(t, s.outcomes()[0].Durable)
}

func TestACommitWhoseRecordIsKeptLateNeverWaitsForTheStore(t *testing.T) {
	s := newStory(t)
	s.claim("first", "a", "b")
	s.noRecords = 2
	s.call(s.launch("run1"), 1, 0)
	s.pass(5 * time.Second)
	s.ups[1].Records = s.ups[0].Records
	s.pass(3 * time.Second)
	require.NotZero(t, s.outcomes()[0].Id)
	s.c.term.Log(&pb.Entry{Op: &pb.Entry_Manifest{Manifest: s.outcomes()[0].Id}})
	require.Len(t, s.c.reporter.List(), 1)
}

func TestOneSaveThatSatOutAnOutageDoesNotStretchTheInterval(t *testing.T) {
	s, run := alone(t)
	for _, outage := range []time.Duration{0, 5 * time.Minute} {
		s.capture(run)()
		s.pass(outage)
		s.finishTasks(drained)
	}
	require.Len(t, s.events("saved"), 2)
	require.Less(t, s.c.attempts.Interval(), time.Minute)
}

func TestADrainThatLacksOnlyItsLogEntryIsListedIfANodeKeptItsRecord(t *testing.T) {
	for kept, listed := range map[bool]int{true: 1, false: 0} {
		s, _ := slowSaves(t)
		k := s.c.cat.Checkpoints[0]
		s.writeBundle(s.c.tasks.All()[0])
		require.NoError(t, ledger.WriteManifest(t.Context(), s.store, k.Dir, k.Record))
		s.claim("first", "a", "b")
		if s.storeDown = true; kept {
			s.ups[0].Inherited = []*pb.Record{k.Record}
			s.lead(s.c.cat)
		}
		s.pass(5 * time.Second)
		require.Len(t, s.c.cat.Checkpoints, 1)
		require.Len(t, s.c.reporter.List(), listed)
	}
}

// lentBeside leaves a call whose bundle is on its partner's disk, and lent on its own node.
func lentBeside(t *testing.T) (*story, *pb.AttemptReport, *pb.Holding) {
	s := newStory(t)
	s.claim("first", "a", "b")
	run := s.launch("run1")
	s.pass(5 * time.Second)
	run.Number = s.c.cat.Run.Number
	s.capture(run)()
	own := s.ups[0].Report.Holdings[0]
	own.Synced, own.Lent = false, true
	s.pass(time.Minute)
	return s, run.Attempts[0], own
}

func TestALentCopyIsNoDomainAndTheStoreStandsInOnceNoPeerCan(t *testing.T) {
	s, attempt, _ := lentBeside(t)
	require.Empty(t, s.c.cat.Checkpoints)
	attempt.Stranded = true
	s.pass(time.Minute)
	require.Empty(t, s.outcomes())
	require.Empty(t, s.records, "no later epoch may adopt it")

	s.ups[0].Report.Holdings = nil // the job has taken the memory back
	s.finishTasks(drained)
	require.True(t, s.outcomes()[0].Durable)
}

func TestAStrandedCheckpointIsSavedWithoutTheStoreOnceTheDiskHasIt(t *testing.T) {
	s, attempt, own := lentBeside(t)
	attempt.Stranded = true
	s.pass(time.Minute)
	own.Synced, own.Lent = true, false
	s.pass(10 * time.Second)
	require.Len(t, s.outcomes(), 1)
	require.NotZero(t, s.outcomes()[0].Id)
	require.False(t, s.outcomes()[0].Durable)
}
