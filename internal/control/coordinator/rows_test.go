package coordinator

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"halyard.example/kedge/internal/format/pb"
)

func inTwoRows(t *testing.T) *story {
	s := newStory(t)
	s.claim("first", "a", "b", "c", "d")
	for i, row := range []string{"row1", "row1", "row2", "row2"} {
		s.ups[i].Hello.Within = []string{row}
	}
	s.lead(s.c.cat)
	return s
}

func TestARowGivesWayAtTheSecondCallThatTheOthersHaveNoRoomFor(t *testing.T) {
	s := inTwoRows(t)
	run := s.launch("run1")
	s.save(run, 0, 2)
	for _, stands := range []bool{true, false} {
		s.capture(run, func(a *pb.AttemptReport) { a.Skip = &pb.Skip{Cause: "partner", Node: "a"} })
		s.pass(2 * time.Second)
		require.Equal(t, stands, s.c.roles.Stands("row1"))
		require.True(t, s.c.roles.Stands("row2"))
	}
	s.save(run, 0, 1)
	require.EqualValues(t, 4, s.c.reporter.List()[1].Step)
}

func TestARowThatTheOthersCannotServeGivesWayForAWhile(t *testing.T) {
	s := inTwoRows(t)
	run := s.launch("run1")
	s.save(run, 0, 2)
	require.Equal(t, []string{"row1", "row2"}, s.c.reporter.Status(true).Survival.Domains)

	s.save(run, 0, 1)
	require.Len(t, s.c.reporter.List(), 1, "two racks of one row are not enough")
	s.pass(10 * time.Second)
	require.Len(t, s.c.reporter.List(), 2)
	require.Equal(t, []string{"row1"}, s.c.reporter.Status(true).Survival.Fatal)
	require.Empty(t, tasksOfKind(s, pb.Task_FETCH))

	s.pass(10*time.Minute - 15*time.Second)
	for range 20 {
		if s.pass(time.Second); len(tasksOfKind(s, pb.Task_FETCH)) > 0 {
			break
		}
	}
	require.Equal(t, []int64{2}, repairedSteps(s))
	require.Equal(t, []string{"row2"}, tasksOfKind(s, pb.Task_FETCH)[0].Node.Hello().Within)
}

func TestARowGivesWayForACallThatWaitsForRoomOutsideIt(t *testing.T) {
	s := inTwoRows(t)
	run := s.launch("run1")
	s.save(run, 0, 2)
	s.capture(run, func(a *pb.AttemptReport) { a.Required = true })
	for refusals := range uint64(8) {
		require.True(t, refusals > 3 || s.c.roles.Stands("row1"), "the leader first gets time to make room")
		for _, up := range s.ups[2:] {
			up.Report.Usage = &pb.Usage{Refusals: refusals + 1}
		}
		s.pass(time.Second)
	}
	require.False(t, s.c.roles.Stands("row1"))
}

func TestSlowDisksCostNoRow(t *testing.T) {
	s := inTwoRows(t)
	run := s.launch("run1")
	s.save(run, 0, 2)
	s.capture(run)
	for _, i := range []int{0, 2} {
		s.ups[i].Report.Holdings = append(s.ups[i].Report.Holdings, &pb.Holding{Bundle: run.Attempts[1].Bundle.Id, Run: run.Id, Seq: 2, Lent: true})
	}
	s.pass(30 * time.Second)
	require.Len(t, s.c.reporter.List(), 1)
	require.True(t, s.c.roles.Stands("row1"))
}

func TestARowThatComesAndGoesStillTakesCopiesWhileItIsUp(t *testing.T) {
	s := inRacks(t)
	for i, row := range []string{"row1", "row1", "row2", "row2", "row1", "row1"} {
		s.ups[i].Hello.Within = []string{row}
	}
	s.lead(s.c.cat)
	s.pass(5 * time.Second)
	for range 3 {
		s.away(2, 3)
		s.pass(4 * time.Second)
	}
	require.Len(t, s.sick(), 2)
	require.True(t, s.c.roles.Stands("row1"))
	for _, n := range s.c.roles.Members("row1") {
		require.Equal(t, []string{"row2"}, s.c.roles.Partners(n)[0].Hello().Within)
	}

	s.c.Disconnect(3, s.now)
	s.c.Disconnect(4, s.now)
	s.pass(4 * time.Second)
	require.False(t, s.c.roles.Stands("row1"), "no save waits for it while it is away")
}
