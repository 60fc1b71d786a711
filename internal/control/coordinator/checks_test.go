package coordinator

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"halyard.example/kedge/internal/format/pb"
)

// readingBack leaves a run whose first node reads a pin back, beside the drain of step 3. The store has two slots, and a task takes half an hour.
func readingBack(t *testing.T) *teller {
	r := &teller{cast: newCast(t), saved: map[int64]*pb.Record{}}
	r.start("first", "", []string{"a", "b"})
	r.s.hello.Settings.StoreSlots = 2
	r.elect()
	r.launch()
	r.save(1, []string{"pin", "durable"})
	r.save(2, []string{"durable"})
	r.taskTime = 30 * time.Minute
	r.save(3, nil)
	r.s.pass(5 * time.Second)
	report := r.s.ups[0].Report
	report.WantsStore, report.OnlyTasksWantStore = true, true
	require.Len(t, tasksOfKind(r.s, pb.Task_CHECK_STORE), 1)
	return r
}

func TestADrainBeginsBesideAReadBack(t *testing.T) {
	r := readingBack(t)
	r.save(4, []string{"durable"})
	require.Len(t, r.s.events("durable"), 3)
	r.s.ups[0].Report.OnlyTasksWantStore = false
	r.save(5, nil)
	r.s.pass(time.Minute)
	require.Empty(t, tasksOfKind(r.s, pb.Task_DRAIN), "a restore's reader holds it back")
}

func TestTheJobsEndInterruptsAReadBackWhichThenResumes(t *testing.T) {
	r := readingBack(t)
	r.run.Connected = 0
	r.s.pass(5 * time.Second)
	require.Empty(t, tasksOfKind(r.s, pb.Task_CHECK_STORE))
	require.NotEmpty(t, tasksOfKind(r.s, pb.Task_DRAIN))
	r.s.pass(31 * time.Minute)
	require.Len(t, tasksOfKind(r.s, pb.Task_CHECK_STORE), 1)
	require.Equal(t, []string{"a b"}, r.do([]string{"holders", "1"}))
	r.s.pass(31 * time.Minute)
	require.Equal(t, []string{"none"}, r.do([]string{"holders", "1"}))
}

func TestARestoreInterruptsAReadBack(t *testing.T) {
	r := readingBack(t)
	r.s.ups[0].Report.Runs, r.s.ups[0].Report.OnlyTasksWantStore = nil, false
	r.s.launch("next").Rounds = []*pb.RoundReport{{}}
	r.s.pass(time.Minute)
	require.Empty(t, tasksOfKind(r.s, pb.Task_CHECK_STORE))
}

func TestAReadBackIsHeadwayAndItsRetryIsNot(t *testing.T) {
	r := readingBack(t)
	moves := func() bool {
		before := r.s.c.tasks.Upkeep().Bytes()
		r.s.pass(10 * time.Second)
		return r.s.c.tasks.Upkeep().Bytes() > before
	}
	r.s.pass(time.Minute)
	require.True(t, moves())
	r.s.c.tasks.End(tasksOfKind(r.s, pb.Task_CHECK_STORE)[0], &pb.TaskReport{Done: true, Error: "the stream broke"})
	require.False(t, moves())
	r.s.pass(2 * time.Minute)
	require.True(t, moves())
}

func TestAVerifyEndsBesideDrainsAndVouchesOnlyForWhatItHasRead(t *testing.T) {
	r := &teller{cast: newCast(t), saved: map[int64]*pb.Record{}}
	r.start("first", "", []string{"a", "b"})
	r.s.hello.Settings.StoreSlots = 1
	r.elect()
	r.launch()
	r.save(1, []string{"durable"})
	r.taskTime = time.Minute
	r.save(2, nil)
	id, step := r.command("verify", nil), int64(3)
	for ; r.s.answers[id] == nil; step++ {
		require.Less(t, step, int64(500))
		r.save(step, nil)
	}
	answer := r.s.answers[id]
	require.EqualValues(t, 1, answer.Checkpoints[0].Step)
	require.LessOrEqual(t, answer.Checkpoints[len(answer.Checkpoints)-1].Step, int64(3))
	require.GreaterOrEqual(t, answer.Unchecked[len(answer.Unchecked)-1].Step, step-2)
}

func TestAVerifyTellsOfAFileThatIsWrittenAgainWhileItIsRead(t *testing.T) {
	s, k := drainedOnce(t)
	s.c.Command(1, &pb.Command{Verb: pb.Command_VERIFY})
	s.pass(5 * time.Second)
	s.ups[0].Report.Damage = []*pb.Damage{{Serial: 1, Bundle: k.Record.Bundles[0].Id}}
	s.pass(2 * time.Second)
	rewrite := tasksOfKind(s, pb.Task_DRAIN)[0]
	s.ups[rewrite.Node.Session()-1].Report.Tasks = []*pb.TaskReport{{Id: rewrite.ID(), Done: true}}
	s.pass(2 * time.Second)
	s.finishTasks(succeed)
	require.Len(t, s.answers[1].Findings, 1)
	require.True(t, s.answers[1].Findings[0].Mended)
}

func TestAfterTheLastDrainOnlyWhatIsDurableIsPinned(t *testing.T) {
	r := &teller{cast: newCast(t), saved: map[int64]*pb.Record{}}
	r.start("first", "", []string{"a", "b"})
	r.launch()
	r.taskTime = time.Minute
	for step := range int64(3) {
		r.save(step+1, nil)
	}
	r.run.Connected = 0
	r.s.c.Command(1000, &pb.Command{Verb: pb.Command_DRAIN, Wait: true, Last: true})
	r.until(func() bool { return r.s.answers[1000] != nil })
	r.elect()
	require.Contains(t, r.do([]string{"kedge", "pin", "2"})[0], "have made their last drain")
	require.Empty(t, r.do([]string{"kedge", "pin", "3"}))
	r.launch()
	require.Empty(t, r.do([]string{"kedge", "pin", "2"}))
}
