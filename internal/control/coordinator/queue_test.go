package coordinator

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"halyard.example/kedge/internal/control/coordinator/tasks"
	"halyard.example/kedge/internal/format/pb"
)

// longDrain leaves step 1 durable, and step 2 five minutes into a drain of half an hour, on the store's only slot.
func longDrain(t *testing.T) (*teller, *tasks.Task) {
	r := &teller{cast: newCast(t), saved: map[int64]*pb.Record{}}
	r.start("first", "", []string{"a", "b", "c"})
	r.s.hello.Settings.StoreSlots = 1
	r.elect()
	r.launch()
	r.save(1, []string{"durable"})
	r.taskTime = 30 * time.Minute
	r.save(2, nil)
	r.saved[2].Bundles[0].PackedBytes = 40e9
	for _, unweighed := range tasksOfKind(r.s, pb.Task_DRAIN) {
		r.s.c.tasks.End(unweighed, nil)
	}
	r.s.pass(5 * time.Minute)
	return r, tasksOfKind(r.s, pb.Task_DRAIN)[0]
}

func TestARewriteTakesADrainsSlotAtOnceAndGivesItBack(t *testing.T) {
	r, stream := longDrain(t)
	r.s.ups[0].Report.Damage = []*pb.Damage{{Serial: 1, Bundle: r.saved[1].Bundles[0].Id}}
	r.s.pass(5 * time.Second)
	require.Len(t, tasksOfKind(r.s, pb.Task_DRAIN), 2)
	require.Equal(t, 1, r.s.c.tasks.Busy())
	require.EqualValues(t, 1, r.s.c.tasks.Order(stream).BytesPerS)
	rewrite := tasksOfKind(r.s, pb.Task_DRAIN)[1]
	r.s.writeBundle(rewrite)
	r.s.c.tasks.End(rewrite, &pb.TaskReport{Done: true})
	r.s.pass(2 * time.Second)
	require.False(t, stream.Ended())
	require.Zero(t, r.s.c.tasks.Order(stream).BytesPerS)
}

func TestADrainKeepsItsWorkWhileARestoreReadsTheStore(t *testing.T) {
	r, stream := longDrain(t)
	r.s.ups[0].Report.Runs, r.s.ups[2].Report.WantsStore = nil, true
	r.s.launch("next").Rounds = []*pb.RoundReport{{}}
	r.taskTime = 1000 * time.Hour
	r.s.pass(90 * time.Second)
	require.True(t, stream.Held())
	r.s.ups[2].Report.WantsStore = false
	r.s.pass(5 * time.Second)
	require.False(t, stream.Held() || stream.Ended())
}

func TestARestoresReaderTakesATasksTurn(t *testing.T) {
	r, _ := longDrain(t)
	granted := func() []string {
		r.s.pass(2 * time.Second)
		return slices.DeleteFunc([]string{"a", "b", "c"}, func(name string) bool { return !r.s.c.tasks.IsGranted(r.s.c.fleet.Named(name)) })
	}
	r.s.ups[1].Report.WantsStore, r.s.ups[1].Report.OnlyTasksWantStore = true, true
	require.Equal(t, []string{"b"}, granted())
	r.s.ups[2].Report.WantsStore = true
	require.Equal(t, []string{"c"}, granted())
	r.s.ups[2].Report.WantsStore = false
	require.Equal(t, []string{"b"}, granted())
}
