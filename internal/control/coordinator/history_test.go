package coordinator

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	"halyard.example/kedge/internal/control/coordinator/tasks"
	"halyard.example/kedge/internal/format/pb"
)

// Node b has been in another epoch of this number, as after a backup was put back.
func TestARecordOfAnotherCheckpointWithTheSameIDSavesNothing(t *testing.T) {
	s := newStory(t)
	s.claim("first", "a", "b")
	s.noRecords = 2
	s.capture(s.launch("run1"))()
	s.pass(3 * time.Second)
	k, b := s.c.cat.Checkpoints[0], s.ups[1]
	namesake := proto.CloneOf(k.Record)
	namesake.EpochNonce++
	b.Records, b.Inherited = []uint64{namesake.Id}, []*pb.Record{namesake}
	s.c.Connect(2, proto.CloneOf(b), s.now)
	s.pass(time.Second)
	require.False(t, k.Saved())
	require.Equal(t, b.Records, s.sent["b"].Forget)

	b.Records, s.noRecords = nil, 0
	s.pass(3 * time.Second)
	require.True(t, k.Saved())
}

func TestARestoreWaitsOutItsTimeOnlyIfMostLoggedDisksAreGone(t *testing.T) {
	for wiped, waits := range []bool{false, false, false, true, true} {
		s := newStory(t)
		s.claim("first", "a", "b", "c", "d")
		for _, up := range s.ups {
			up.Hello.Disk = 1
		}
		s.lead(s.c.cat)
		s.save(s.launch("run1"), 0, 1)
		s.ups[0].Report.Runs = nil
		for _, up := range s.ups[:wiped] {
			up.Hello.Disk = 2
		}
		for range 2 { // the second epoch finds the new disks in the log
			s.seed++
			s.restart()
			s.pass(20 * time.Second)
			require.Equal(t, waits, !s.c.cat.Recalled, "%d wiped", wiped)
		}
		run, _ := s.resume("run2")
		s.save(run, 0, 1)
		s.seed++
		s.restart()
		s.pass(time.Second)
		require.True(t, s.c.cat.Recalled, "the job has gone on")
	}
}

func TestARollbackToWhatTheStoreLacksTakesEffectInOneEntryAfterOneDrain(t *testing.T) {
	s := newStory(t)
	s.claim("first", "a", "b")
	run := s.launch("run1")
	for range 3 {
		s.saveOne(run)
	}
	s.finishTasks(s.writeBundle)
	s.finishTasks(s.writeBundle)
	source := s.c.cat.Checkpoints[1]
	require.Equal(t, []bool{true, false, true}, []bool{s.c.cat.Checkpoints[0].Durable(), source.Durable(), s.c.cat.Checkpoints[2].Durable()})

	id := s.c.cat.LastId + 1
	s.between = func() {
		stored := s.c.Stored()
		require.Equal(t, stored.Floor == id, slices.ContainsFunc(stored.Gaps, func(g *pb.Gap) bool { return g.Before == id }))
	}
	s.c.Command(1, backTo(2))
	s.pass(time.Minute)
	require.Nil(t, s.answers[1])
	s.finishTasks(func(drain *tasks.Task) *pb.TaskReport {
		require.Same(t, source, drain.Checkpoint)
		return s.writeBundle(drain)
	})
	require.Equal(t, "durable", s.answers[1].GetCheckpoints()[0].State)
	require.Len(t, s.c.Stored().Spared, 2, "the drain has ended between the rollback's start and its save")
}

func TestPinNewerKeepsWhatHasLowerIDsOnTheWayToAnotherBranch(t *testing.T) {
	s, _ := threeDrained(t)
	third := s.c.cat.LastId
	for i, id := range []uint64{third - 1, third, third + 1} {
		require.Empty(t, s.ask(&pb.Command{Verb: pb.Command_ROLLBACK, Id: id, Nonce: uint64(i + 1), PinNewer: i == 2}).Error)
	}
	require.Equal(t, []uint64{third, third + 2}, s.c.cat.Next.Pins)
}

func TestAReaderThatWasNotToldOfTheStoresCopyCannotMakeItLost(t *testing.T) {
	s, k := drainedOnce(t)
	run := s.launch("run2")
	run.Rounds = []*pb.RoundReport{{}}
	s.pass(10 * time.Second)
	run.Rounds = []*pb.RoundReport{{Error: "damaged", CorruptBundle: k.Record.Bundles[0].Id}}
	s.pass(time.Second)
	require.Equal(t, "durable", s.c.reporter.Info(k).State)
}
