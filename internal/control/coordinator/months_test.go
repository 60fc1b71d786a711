package coordinator

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"halyard.example/kedge/internal/control/operator"
	"halyard.example/kedge/internal/format/pb"
)

func TestSavesGoOnInAnOutageWithThreeReadBacksWaiting(t *testing.T) {
	for _, diskless := range []bool{false, true} {
		c := newCrew(t, diskless, 100)
		require.Empty(t, c.s.ask(&pb.Command{Verb: pb.Command_KEEP, Rule: "2,10steps:9"}).Error)
		c.stallReadBacks()
		for _, step := range []int64{10, 20, 30, 31} {
			c.save(step)
		}
		require.NotEmpty(t, c.places(10)[0], "it waits for its read-back")
		c.loseStore()
		needed := map[bool]int{false: 2, true: 3}[diskless] // by a call; without disks, its buffer counts too
		c.room = int64(needed + 4)                          // the last saved takes two, which leaves two for those that wait with one copy each
		for step := int64(32); step < 36; step++ {
			c.s.pass(10 * time.Second)
			for _, up := range c.working {
				require.LessOrEqual(t, len(up.Report.Holdings)+needed, int(c.room), "diskless: %v, step %d", diskless, step)
			}
			c.save(step)
		}
		require.NotEmpty(t, c.places(30)[0], "no more go than must, diskless: %v", diskless)
	}
}

// stallReadBacks lets none end.
func (c *crew) stallReadBacks() {
	obey := c.s.between
	c.s.between = func() {
		obey()
		for _, task := range tasksOfKind(c.s, pb.Task_CHECK_STORE) {
			for _, report := range c.s.ups[task.Node.Session()-1].Report.Tasks {
				report.Done = report.Done && report.Id != task.ID()
			}
		}
	}
}

func TestALostMonthIsNamedUntilItIsGivenUp(t *testing.T) {
	for _, durable := range [][]string{{"durable"}, nil} {
		r := &teller{cast: newCast(t), saved: map[int64]*pb.Record{}}
		r.start("first", "1,10steps:9", []string{"a", "b"})
		r.launch()
		r.save(1, []string{"durable"})
		if durable == nil {
			r.taskTime = time.Hour
		}
		r.save(10, durable)
		month := r.saved[10]
		r.rotten[month.Bundles[0].Id] = true
		r.s.destroy(month.Bundles[0].Id)
		r.do([]string{"start-kedge", "verify", "10"})
		r.taskTime = 0
		for step := range int64(4) {
			r.save(20+step, []string{"durable"})
		}
		stranded := func() error { return operator.Stranded(r.s.c.reporter.Status(true), r.saved[23].Id) }
		require.ErrorContains(t, stranded(), fmt.Sprint(month.Id, " (step 10)"))
		require.Empty(t, r.do([]string{"kedge", "unpin", "10"}))
		r.s.pass(5 * time.Second)
		require.NoError(t, stranded())
	}
}
