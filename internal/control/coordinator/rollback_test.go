package coordinator

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"halyard.example/kedge/internal/base/errcode"
	"halyard.example/kedge/internal/format/ledger"
	"halyard.example/kedge/internal/format/pb"
)

// threeDrained leaves a run that has exited, and the last two of its three checkpoints in the store.
func threeDrained(t *testing.T) (*story, *pb.RunReport) {
	s := newStory(t)
	s.claim("first", "a", "b")
	run := s.launch("run1")
	for range 3 {
		s.saveOne(run)
		s.finishTasks(s.writeBundle)
	}
	run.Connected = 0
	for _, up := range s.ups {
		up.Records = up.Records[1:]
	}
	require.Equal(t, []int64{2, 3}, s.steps())
	return s, run
}

func (s *story) steps() (steps []int64) {
	for _, info := range s.c.reporter.List() {
		steps = append(steps, info.Step)
	}
	return steps
}

func (s *story) ask(command *pb.Command) *pb.Answer {
	delete(s.answers, 99)
	s.c.Command(99, command)
	for range 100 {
		if s.pass(time.Second); s.answers[99] != nil {
			return s.answers[99]
		}
	}
	require.FailNow(s, "no answer", "to %v", command)
	return nil
}

func backTo(step int64) *pb.Command {
	return &pb.Command{Verb: pb.Command_ROLLBACK, Step: &step, Nonce: 7}
}

// upsets are the ways in which a command can lose its leader.
var upsets = map[string]func(*story){
	"a new leader": func(s *story) { s.lead(s.c.cat) },
	"a new epoch":  func(s *story) { s.ups[0].Report.Runs = nil; s.restart() },
	"other nodes":  func(s *story) { s.claim("second", "c", "d") },
}

func TestACommandThatIsCutShortAndSentAgainTakesEffectOnce(t *testing.T) {
	for name, upset := range upsets {
		for steps := range 6 {
			s, _ := threeDrained(t)
			s.c.Command(1, backTo(2))
			s.pass(time.Duration(steps) * time.Second)
			upset(s)
			answer := s.ask(backTo(2))
			require.Empty(t, answer.Error, name)
			require.Equal(t, "durable", answer.Checkpoints[0].State, name)
			require.Equal(t, []int64{2, 3, 2}, s.steps(), "%s after %d steps", name, steps)
			require.Equal(t, answer.Checkpoints[0].Id, s.c.cat.Stored.Floor)
		}
	}
}

func TestACommandThatComesAgainLeavesTheWorkSinceAlone(t *testing.T) {
	for _, command := range []*pb.Command{backTo(2), backTo(3), {Verb: pb.Command_RESET, Nonce: 7}} {
		for name, upset := range upsets {
			s, _ := threeDrained(t)
			require.Empty(t, s.ask(command).Error)
			s.ups[0].Report.Runs = nil
			run := s.launch("run2")
			for range 3 {
				s.capture(run, replacing)()
				s.finishTasks(s.writeBundle)
			}
			newest := s.c.cat.LastId
			upset(s)
			require.Empty(t, s.ask(command).Error, name)
			chosen, _ := s.c.cat.Choose(s.c.copies.Whole)
			require.Equal(t, newest, chosen.GetRecord().GetId(), "%v after %s", command, name)
		}
	}
}

func TestARollbackDoesNotWaitForTheDrainInHand(t *testing.T) {
	s, run := threeDrained(t)
	s.saveOne(run)
	command := backTo(3)
	command.PinNewer = true
	require.Equal(t, "durable", s.ask(command).Checkpoints[0].State)
	require.NotZero(t, s.c.cat.Drain.Id)
}

func TestRollbacksPushNothingOut(t *testing.T) {
	s, _ := threeDrained(t)
	for nonce := range uint64(3) {
		command := backTo(2)
		command.Nonce += nonce
		require.Empty(t, s.ask(command).Error)
	}
	require.Equal(t, []int64{2, 3, 2, 2, 2}, s.steps())
}

func TestNoRestoreChoosesWhileARollbackWaitsForTheStore(t *testing.T) {
	s, _ := threeDrained(t)
	s.storeDown = true
	s.c.Command(1, backTo(2))
	s.pass(5 * time.Second)
	s.launch("run2").Rounds = []*pb.RoundReport{{}}
	s.pass(5 * time.Minute)
	require.Nil(t, s.c.cat.Round(0))
	s.storeDown = false
	s.lead(s.c.cat)
	s.pass(10 * time.Second)
	require.EqualValues(t, 2, s.c.cat.Round(0).GetChoice().GetStep())
}

func TestARollbackThatAnEarlierReleaseLeftOnTheNodesUsesItsSourcesFiles(t *testing.T) {
	s, _ := threeDrained(t)
	source := s.c.cat.Checkpoints[0].Record
	id := s.c.cat.LastId + 1
	old, err := ledger.Read(t.Context(), s.store)
	require.NoError(t, err)
	old.Number, old.Epochs = old.Number+1, nil // as that release wrote its log
	require.NoError(t, ledger.Append(t.Context(), s.store, old))
	s.claim("second", "a", "b")
	s.ups[0].Inherited = []*pb.Record{{
		Id: id, Parent: source.Id, Job: "job", Size: 1, Step: 2, Bundles: source.Bundles, Gaps: []*pb.Gap{{After: source.Id, Before: id}},
	}}
	s.lead(s.c.cat)
	s.pass(time.Minute)
	require.Equal(t, id, s.c.cat.Stored.Floor)
}

func TestAResetDropsNothingUntilTheStoreLogHasIt(t *testing.T) {
	s, run := threeDrained(t)
	s.saveOne(run)
	s.ups[0].Report.Holdings = s.ups[0].Report.Holdings[2:]
	s.storeDown = true
	s.c.Command(1, &pb.Command{Verb: pb.Command_RESET})
	s.between = func() {
		require.Empty(t, s.sent["a"].Orders.Drop)
		require.Empty(t, s.sent["a"].Forget)
	}
	s.pass(time.Minute)
	s.storeDown, s.between = false, nil
	s.lead(s.c.cat)
	s.pass(time.Minute)
	require.Len(t, s.sent["a"].Orders.Drop, 2)
}

func TestAReplacedRunCannotRollBack(t *testing.T) {
	s, _ := threeDrained(t)
	s.launch("run2")
	s.pass(5 * time.Second)
	command := backTo(2)
	command.RunId = "run1"
	require.EqualValues(t, errcode.Replaced, s.ask(command).ErrorCode)
	command.RunId = "run2"
	for range 2 {
		require.Empty(t, s.ask(command).Error)
	}
	require.Equal(t, []int64{2, 3, 2}, s.steps())
}

func TestARollbackPinsWhatItLeavesThoughThatIsOutOfReachOrUnknown(t *testing.T) {
	for _, unknown := range []bool{false, true} {
		s := newStory(t)
		s.claim("first", "a", "b", "c", "d", "e")
		run := s.launch("run1")
		s.save(run, 0, 1)
		s.finishTasks(succeed)
		s.save(run, 3, 4)
		left, ups := s.c.cat.LastId, s.ups
		if unknown {
			s.claim("second", "f", "g")
		} else {
			s.c.Disconnect(4, s.now)
			s.c.Disconnect(5, s.now)
		}
		command := backTo(1)
		command.PinNewer = true
		require.Empty(t, s.ask(command).Error)
		s.ups, ups[0].Report.Runs = ups, nil
		s.restart()
		s.pass(2 * time.Minute)
		require.True(t, s.c.cat.Pinned(left))
	}
}

func TestARollbackToAnotherJobsCheckpointLetsThatJobGoOn(t *testing.T) {
	s, _ := threeDrained(t)
	s.c.cat.Next.Job, s.c.cat.Stored.Job = "ice", "ice" // as when it has saved after a reset, and `kedge recover` has listed these
	require.Empty(t, s.ask(&pb.Command{Verb: pb.Command_ROLLBACK, Id: s.c.cat.LastId}).Error)
	_, choice := s.resume("run2")
	require.True(t, choice.GetRestored())
}

func TestPinNewerKeepsWhatTheJobHasComeForwardToAgain(t *testing.T) {
	s := newStory(t)
	s.claim("first", "a", "b")
	s.hello.Settings.KeepDurable = 5
	s.lead(s.c.cat)
	run := s.launch("run1")
	var ids []uint64
	for range 3 {
		s.saveOne(run)
		s.finishTasks(s.writeBundle)
		ids = append(ids, s.c.cat.LastId)
	}
	for i, id := range []uint64{ids[0], ids[2], ids[0]} {
		require.Empty(t, s.ask(&pb.Command{Verb: pb.Command_ROLLBACK, Id: id, Nonce: uint64(i + 1), PinNewer: i == 2}).Error)
	}
	require.Subset(t, s.c.cat.Next.Pins, ids[1:])
	require.NotContains(t, s.c.cat.Next.Pins, ids[2]+1, "the first rollback was left")
}
