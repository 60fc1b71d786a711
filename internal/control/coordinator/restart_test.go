package coordinator

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	"halyard.example/kedge/internal/base/errcode"
	"halyard.example/kedge/internal/control/coordinator/tasks"
	"halyard.example/kedge/internal/control/timing"
	"halyard.example/kedge/internal/format/pb"
)

// restart starts a new epoch of the same allocation, on the nodes as they are.
func (s *story) restart() {
	ups := s.ups
	s.storeDown = false
	s.claim("first")
	for _, up := range ups {
		up.Inherited = nil
		for _, id := range up.Records {
			up.Inherited = append(up.Inherited, s.records[id])
		}
	}
	s.ups = ups
	s.lead(s.c.cat)
}

// save has a run's next checkpoint held by two nodes, and returns its bundle.
func (s *story) save(run *pb.RunReport, a, b int) uint64 {
	s.capture(run)
	attempt := run.Attempts[len(run.Attempts)-1]
	for _, i := range []int{a, b} {
		s.ups[i].Report.Holdings = append(s.ups[i].Report.Holdings, &pb.Holding{Bundle: attempt.Bundle.Id, Run: run.Id, Seq: attempt.Seq, Synced: true})
	}
	s.pass(8 * time.Second)
	return attempt.Bundle.Id
}

func (s *story) destroy(bundle uint64) {
	for _, up := range s.ups {
		up.Report.Holdings = slices.DeleteFunc(up.Report.Holdings, func(h *pb.Holding) bool { return h.Bundle == bundle })
	}
}

// resume launches a run in place of all others, and has it restore.
func (s *story) resume(id string) (*pb.RunReport, *pb.Choice) {
	s.ups[0].Report.Runs = nil
	run := s.launch(id)
	run.Rounds = []*pb.RoundReport{{Restored: 1}}
	for range 40 {
		s.pass(time.Second)
		run.ActiveForMs += 1000
	}
	run.Rounds, run.Number = nil, s.c.cat.Run.Number
	return run, s.c.cat.Round(0).GetChoice()
}

func (s *story) outcomes() []*pb.Outcome { return s.sent["a"].Orders.Runs[0].Outcomes }

// fallenBack leaves a run that has restored step 1 while the store is down, because
// step 2 is on d and e, which are away.
func fallenBack(t *testing.T, pin bool) (*story, *pb.RunReport) {
	s := newStory(t)
	s.claim("first", "a", "b", "c", "d", "e")
	run := s.launch("run1")
	s.save(run, 0, 1)
	s.save(run, 3, 4)
	s.records[s.c.cat.LastId].Pin = pin
	s.storeDown = true
	s.c.Disconnect(4, s.now)
	s.c.Disconnect(5, s.now)
	run, choice := s.resume("run2")
	require.EqualValues(t, s.c.cat.LastId-1, choice.Id)
	return s, run
}

func (s *story) requireStepTwoStaysPassedOver() {
	_, choice := s.resume("run3")
	require.EqualValues(s, 1, choice.Step)
	s.finishTasks(func(*tasks.Task) *pb.TaskReport { return &pb.TaskReport{} })
	for _, k := range s.c.reporter.List() {
		if k.Step == 2 {
			require.Equal(s, k.Pinned, k.State == "durable")
			require.NotEqual(s, k.Id, s.c.cat.Next.Floor)
		}
	}
}

func TestASaveThatNobodyHeardOfAndThatIsGonePassesNothingOver(t *testing.T) {
	s, run := fallenBack(t, false)
	bundle := s.save(run, 0, 1)
	require.Empty(t, s.outcomes(), "no rank hears of it without the store")
	s.destroy(bundle)
	s.restart()
	_, choice := s.resume("run3")
	require.Equal(t, s.c.cat.Checkpoints[1].Record.Id, choice.Id)
	require.EqualValues(t, 2, choice.Step)
}

func TestASaveThatNobodyHeardOfDoesNotDisplaceWhatHasBecomeDurableSince(t *testing.T) {
	s, run := fallenBack(t, false)
	durable := s.c.cat.LastId
	s.save(run, 0, 1)
	all := s.ups
	s.ups = all[3:]
	s.restart()
	s.c.fleet.StartRecovery()
	s.finishTasks(func(*tasks.Task) *pb.TaskReport { return &pb.TaskReport{} })
	require.Equal(t, durable, s.c.cat.Stored.Floor)
	s.ups, all[0].Report.Runs = all, nil
	s.restart()
	_, choice := s.resume("run3")
	require.Equal(t, durable, choice.Id)
}

func TestASaveThatNobodyHeardOfDoesNotDisplaceWhatARunHasRestoredSince(t *testing.T) {
	s, run := fallenBack(t, false)
	restored := s.c.cat.LastId
	s.save(run, 0, 1)
	all := s.ups
	s.ups, all[0].Report.Runs = slices.Clone(all[3:]), nil
	s.restart()
	s.c.fleet.StartRecovery()
	_, choice := s.resume("run3")
	require.Equal(t, restored, choice.Id)
	for _, up := range all[:3] {
		up.Inherited = []*pb.Record{s.records[restored+1]}
		s.ups = append(s.ups, up)
		s.c.Connect(uint64(len(s.ups)), proto.CloneOf(up), s.now)
	}
	s.pass(5 * time.Second)
	_, choice = s.resume("run4")
	require.Equal(t, restored, choice.Id)
}

func TestARollbackHoldsRestoresUpUntilTheStoreHasIt(t *testing.T) {
	s := newStory(t)
	s.claim("first", "a", "b", "c")
	run := s.launch("run1")
	s.save(run, 0, 1)
	source := s.c.cat.LastId
	s.save(run, 0, 1)
	s.storeDown = true
	s.c.Command(1, &pb.Command{Verb: pb.Command_ROLLBACK, Id: source})
	s.pass(10 * time.Second)
	s.ups[0].Report.Runs = nil
	s.launch("run2").Rounds = []*pb.RoundReport{{}}
	s.pass(time.Minute)
	require.Empty(t, s.sent["a"].Orders.Runs[0].Choices)
}

func TestASaveAfterAFallBackIsWithheldUntilTheStoreLogHasItsGap(t *testing.T) {
	s, run := fallenBack(t, false)
	s.save(run, 0, 1)
	s.pass(time.Minute)
	require.Empty(t, s.outcomes())
	require.Len(t, s.c.reporter.List(), 2)
	s.storeDown = false
	s.lead(s.c.cat)
	s.pass(5 * time.Second)
	require.NotZero(t, s.outcomes()[0].Id)
}

func TestAPinIsWithheldUntilItIsWitnessed(t *testing.T) {
	s := newStory(t)
	s.claim("first", "a", "b", "c")
	run := s.launch("run1")
	s.saveOne(run)
	s.storeDown, s.fullDisk = true, 2
	s.c.Disconnect(3, s.now)
	s.saveOne(run, func(a *pb.AttemptReport) { a.Pin = true })
	s.pass(10 * time.Second)
	require.Len(t, s.outcomes(), 1)
	require.Len(t, s.c.reporter.List(), 1)
	s.fullDisk = 0
	s.c.sender.StartAfresh(s.c.fleet.Named("b"))
	s.pass(3 * time.Second)
	require.NotZero(t, s.outcomes()[1].Id, "saving goes on without the store")
}

func TestAnAdoptedRecordPassesOverWhatItsEpochNeverTold(t *testing.T) {
	s, run := fallenBack(t, false)
	bundle := s.save(run, 0, 1)
	for _, up := range s.ups {
		up.Notices = nil
	}
	s.restart()
	s.pass(5 * time.Second)
	s.destroy(bundle)
	s.requireStepTwoStaysPassedOver()
}

func TestARunThatOutlivesItsEpochStillPassesOver(t *testing.T) {
	s, run := fallenBack(t, false)
	s.restart()
	s.pass(5 * time.Second)
	bundle := s.save(run, 0, 1)
	require.NotZero(t, s.outcomes()[0].Id)
	s.destroy(bundle)
	s.requireStepTwoStaysPassedOver()
}

func TestAPassedOverPinWhoseRecordReturnsLateIsDrainedButNeverRestored(t *testing.T) {
	s, run := fallenBack(t, true)
	s.storeDown = false
	s.lead(s.c.cat)
	s.c.Disconnect(4, s.now)
	s.c.Disconnect(5, s.now)
	s.save(run, 0, 1)
	s.finishTasks(func(*tasks.Task) *pb.TaskReport { return &pb.TaskReport{} })
	s.restart()
	s.requireStepTwoStaysPassedOver()
}

func TestARunThatOutlivesTwoEpochsHearsThatItsCheckpointIsDurable(t *testing.T) {
	s := newStory(t)
	s.claim("first", "a", "b")
	run := s.launch("run1")
	s.save(run, 0, 1)
	run.Attempts, run.DurableSeq = nil, 1
	for range 2 {
		run.Number = s.c.cat.Run.Number
		s.restart()
		s.pass(5 * time.Second)
	}
	s.finishTasks(func(*tasks.Task) *pb.TaskReport { return &pb.TaskReport{} })
	require.Len(t, s.outcomes(), 1)
	require.True(t, s.outcomes()[0].Durable)
}

func TestARunHearsOfARecordThatReturnsAfterItWasResumed(t *testing.T) {
	s := newStory(t)
	s.claim("first", "a", "b", "c")
	run := s.launch("run1")
	s.save(run, 0, 1)
	run.Attempts, run.DurableSeq, run.Number = nil, 1, s.c.cat.Run.Number
	s.ups[0].Records, s.ups[1].Records = nil, nil
	s.restart()
	s.c.Disconnect(3, s.now)
	s.pass(40 * time.Second)
	s.c.Connect(3, s.ups[2], s.now)
	s.finishTasks(func(*tasks.Task) *pb.TaskReport { return &pb.TaskReport{} })
	require.Len(t, s.outcomes(), 1)
	require.True(t, s.outcomes()[0].Durable)
}

func TestAPinThatIsOutOfReachKeepsNoNodeInTheRoster(t *testing.T) {
	s := newStory(t)
	s.claim("first", "a", "b", "c", "d", "e")
	run := s.launch("run1")
	s.save(run, 3, 4)
	pin := s.c.cat.LastId
	s.c.Command(1, &pb.Command{Verb: pb.Command_PIN, Id: pin})
	s.pass(3 * time.Second)
	s.c.Disconnect(4, s.now)
	s.c.Disconnect(5, s.now)
	s.save(run, 0, 1)
	s.pass(70 * time.Second)
	require.Len(t, s.c.cat.Stored.Roster, 3)

	s.c.Connect(4, s.ups[3], s.now)
	s.c.Connect(5, s.ups[4], s.now)
	s.finishTasks(func(*tasks.Task) *pb.TaskReport { return &pb.TaskReport{} })
	require.True(t, s.c.cat.Find(pin).Durable(), "its nodes came back after all")
}

func TestABrokenRunsStuckCheckpointIsAwaitedNoLongerThanItIsWorth(t *testing.T) {
	wait := func(worth time.Duration) time.Duration {
		s := newStory(t)
		s.claim("first", "a", "b")
		s.pass(5 * time.Second)
		run := s.launch("run1")
		s.capture(run)()
		s.pass(2*time.Second + worth)
		s.capture(run)
		run.Connected, run.Died = 0, 1
		s.launch("run2")
		began := s.now
		for s.c.cat.Run.Id != "run2" {
			s.ups[0].Report.Runs[1].ActiveForMs = s.now.Sub(began).Milliseconds()
			s.pass(time.Second)
		}
		return s.now.Sub(began)
	}
	require.Greater(t, wait(time.Minute), timing.Handover)
	require.Less(t, wait(0), wait(time.Minute)-timing.Handover/2)
}

func TestARunDoesNotWaitForTheDrainOfACheckpointWithNoRecordLeft(t *testing.T) {
	s := newStory(t)
	s.claim("first", "a", "b")
	run := s.launch("run1")
	s.save(run, 0, 1)
	run.Attempts, run.DurableSeq, run.Number = nil, 1, s.c.cat.Run.Number
	s.ups[0].Records, s.ups[1].Records = nil, nil
	s.restart()
	s.pass(5 * time.Second)
	require.Empty(t, s.outcomes())
	require.EqualValues(t, 1, s.sent["a"].Orders.Runs[0].SettledSeq)
}

func TestANewLeaderDoesNotFallBackWhileNodesAreStillFindingIt(t *testing.T) {
	s := newStory(t)
	s.claim("first", "a", "b", "c", "d", "e")
	run := s.launch("run1")
	s.save(run, 0, 1)
	s.save(run, 3, 4)
	s.ups[0].Report.Runs = nil
	s.launch("run2").Rounds = []*pb.RoundReport{{}}
	late := s.ups[3]
	s.ups = s.ups[:3]
	s.lead(s.c.cat)
	s.pass(s.c.term.RestoreWait() + s.c.fleet.ReconnectTime())
	s.ups = append(s.ups, late)
	s.c.Connect(4, late, s.now)
	s.pass(time.Second)
	require.EqualValues(t, 2, s.c.cat.Round(0).GetChoice().GetStep())
}

func TestAnAttemptWhoseCopiesTheLastEpochDroppedIsNotAwaited(t *testing.T) {
	s := newStory(t)
	s.claim("first", "a", "b")
	run := s.launch("run1")
	s.save(run, 0, 1)
	run.Number = s.c.cat.Run.Number
	// The leader gives the attempt up and its copies go, but its owner never hears.
	s.capture(run)
	s.pass(s.c.term.AttemptDeadline() + time.Second)
	s.restart()
	s.pass(5 * time.Second)
	s.save(run, 0, 1)
	require.Len(t, s.c.reporter.List(), 2)
}

func TestABacklogOfSkipsIsCountedOnce(t *testing.T) {
	s := newStory(t)
	s.claim("first", "a", "b")
	run := s.launch("run1")
	s.capture(run)
	for seq := range uint64(40) {
		run.Attempts = append(run.Attempts, &pb.AttemptReport{Seq: seq + 2, Skip: &pb.Skip{Cause: "stalled"}})
	}
	s.pass(5 * time.Second)
	require.EqualValues(t, 40, s.c.cat.Totals.Skips["stalled"])
}

// Ranks that have heard the verdict are computing, and will join no other round.
func TestARestoreThatSucceededStaysSoInTheNextEpoch(t *testing.T) {
	s := newStory(t)
	s.claim("first", "a", "b")
	s.save(s.launch("run1"), 0, 1)
	run, _ := s.resume("run2")
	run.Rounds = []*pb.RoundReport{{Restored: 1}}
	s.restart()
	s.pass(5 * time.Second)
	choice := s.sent["a"].Orders.Runs[0].Choices[0]
	require.True(t, choice.Restored, choice.Error)
	require.EqualValues(t, 1, choice.Step)
}

func TestRotOnTheNodesDoesNotHideAGoodFileInTheStore(t *testing.T) {
	s := newStory(t)
	s.claim("first", "a", "b", "c")
	s.save(s.launch("run1"), 0, 1)
	source := s.c.cat.LastId
	s.rollBackOnNodes(source)
	s.c.Disconnect(3, s.now)
	s.finishTasks(func(t *tasks.Task) *pb.TaskReport {
		if t.Checkpoint.Record.Id == source {
			return &pb.TaskReport{}
		}
		return &pb.TaskReport{Error: "damaged", Corrupt: true}
	})
	require.False(t, s.c.copies.Whole(s.c.cat.Find(source+1)))
	_, choice := s.resume("run2")
	require.Equal(t, source, choice.Id, choice.Error)
}

func TestTheCopiesOfAPinStayWhileItsRecordMayBeAway(t *testing.T) {
	for _, storeDown := range []bool{false, true} {
		s := newStory(t)
		s.claim("first", "a", "b", "c", "d", "e")
		run := s.launch("run1")
		s.save(run, 0, 1)
		s.storeDown = storeDown
		replicate := s.capture(run)
		pin := run.Attempts[1]
		pin.Pin = true
		replicate()
		s.pass(8 * time.Second)
		require.NotZero(t, s.outcomes()[1].Id)

		for _, up := range s.ups[:3] {
			up.Records = up.Records[:1]
		}
		s.ups, s.ups[0].Report.Runs = s.ups[:3], nil
		s.restart()
		run, _ = s.resume("run2")
		s.save(run, 1, 2)
		s.pass(2 * time.Minute)
		require.NotZero(t, s.outcomes()[0].Id)
		require.NotContains(t, s.sent["a"].Orders.Drop, pin.Bundle.Id)
	}
}

func TestARankThatMissedAFailedRoundOfTheLastEpochCatchesUp(t *testing.T) {
	s := newStory(t)
	s.claim("first", "a", "b")
	first := s.launch("run1")
	first.Size, first.Ranks[0].Count = 2, 2
	s.save(first, 0, 1)
	s.ups[0].Report.Runs = nil
	ahead := s.launch("run2")
	ahead.Size = 2
	s.pass(5 * time.Second)
	behind := proto.CloneOf(ahead)
	behind.Ranks[0].First = 1
	ahead.Number, ahead.Rounds, behind.Rounds = s.c.cat.Run.Number, []*pb.RoundReport{{Round: 1}}, []*pb.RoundReport{{}}
	s.ups[1].Report.Runs = []*pb.RunReport{behind}
	s.restart()
	s.pass(5 * time.Second)
	require.Contains(t, s.c.cat.Round(0).GetChoice().GetError(), "probe again")
}

func TestANewLeaderHearsFromTheHoldersBeforeItSendsARestoreToTheStore(t *testing.T) {
	s := newStory(t)
	s.claim("first", "a", "b", "c")
	s.save(s.launch("run1"), 1, 2)
	s.finishTasks(func(*tasks.Task) *pb.TaskReport { return &pb.TaskReport{} })
	require.Equal(t, "durable", s.c.reporter.List()[0].State)

	s.hello.Settings.Nodes, s.ups = 3, s.ups[:1]
	s.ups[0].Hello.Settings.Nodes, s.ups[0].Report.Runs = 3, nil
	s.launch("run2").Rounds = []*pb.RoundReport{{}}
	s.lead(s.c.cat)
	for s.pass(time.Second); s.now.Sub(s.c.term.Started()) <= s.c.fleet.ReconnectTime(); s.now = s.now.Add(10 * time.Millisecond) {
		s.c.Step(s.now)
	}
	require.Equal(t, "run2", s.c.cat.Run.Id)
	require.Nil(t, s.c.cat.Round(0))
	s.pass(3 * time.Second)
	require.NotZero(t, s.c.cat.Round(0).GetChoice().GetId(), "the holders are dead, so the store has to serve")
}

// Programs restore again for as long as they hear that a checkpoint is lost.
func TestWithNothingLeftARestoreEndsInAnErrorThatIsNotRetried(t *testing.T) {
	s := newStory(t)
	s.claim("first", "a", "b", "c")
	s.destroy(s.save(s.launch("run1"), 1, 2))
	_, choice := s.resume("run2")
	require.Contains(t, choice.Error, "has saved, but cannot be restored: ")
	require.Equal(t, errcode.Unreachable, errcode.Code(choice.ErrorCode))
}

func TestARestoreOfAWithheldSaveWaitsUntilTheStoreLogHasItsGap(t *testing.T) {
	s, run := fallenBack(t, false)
	s.save(run, 0, 1)
	s.ups[0].Report.Runs = nil
	s.launch("run3").Rounds = []*pb.RoundReport{{}}
	s.pass(time.Minute)
	require.Empty(t, s.sent["a"].Orders.Runs[0].Choices)
	require.True(t, s.c.reporter.Status(true).Run.Waiting, "or `kedge run` takes the wait for a hang")

	s.storeDown = false
	s.lead(s.c.cat)
	s.pass(5 * time.Second)
	told := s.sent["a"].Orders.Runs[0].Choices
	require.Len(t, told, 1)
	require.Equal(t, s.c.cat.LastId, told[0].Id)
}

func TestARestoreDoesNotWaitForTheStoreBehindASaveThatDoes(t *testing.T) {
	s, run := fallenBack(t, false)
	base := s.c.cat.Run.Restored
	s.destroy(s.save(run, 0, 1))
	s.ups[0].Report.Runs = nil
	run = s.launch("run3")
	run.Rounds = []*pb.RoundReport{{}}
	s.pass(time.Minute)
	told := s.sent["a"].Orders.Runs[0].Choices
	require.Len(t, told, 1)
	require.Equal(t, base, told[0].Id)

	run.Rounds[0].Restored = 1
	s.pass(5 * time.Second)
	require.True(t, s.sent["a"].Orders.Runs[0].Choices[0].Restored)
	run.Rounds, run.Number = nil, s.c.cat.Run.Number
	s.save(run, 0, 1)
	require.Empty(t, s.outcomes(), "its saves still wait")
}
