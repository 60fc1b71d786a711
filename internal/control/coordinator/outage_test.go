package coordinator

import (
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"halyard.example/kedge/internal/control/catalog"
	"halyard.example/kedge/internal/control/storejob"
	"halyard.example/kedge/internal/format/pb"
)

const crewState = 100

// crew is a cast with a rank on each of two nodes, which are each other's partners. It reports how full the nodes are.
type crew struct {
	*cast
	working []*pb.Up
	saved   map[int64]*pb.Record // by step
	seq     uint64
	room    int64 // of each node, in states
	deaf    bool  // no node takes in what is bequeathed to it
}

func newCrew(t *testing.T, diskless bool, room int64) *crew {
	c := &crew{cast: newCast(t), saved: map[int64]*pb.Record{}, room: room}
	obey := c.s.between
	c.s.between = func() {
		obey()
		for _, up := range c.s.ups {
			c.tend(up)
		}
	}
	c.start("first", "", []string{"a", "b", "c"})
	for _, up := range c.s.ups {
		up.Hello.Diskless, up.Hello.Settings.Keep = diskless, 1
	}
	c.s.hello.Settings.Keep = 1
	c.elect()
	c.launch("run1", 0, 1)
	return c
}

func (c *crew) tend(up *pb.Up) {
	used, room := int64(len(up.Report.Holdings))*crewState, c.room*crewState
	if up.Report.Usage = (&pb.Usage{DiskUsed: used, DiskCap: room}); up.Hello.Diskless {
		up.Report.Usage = &pb.Usage{MemoryUsed: used, MemoryCap: room, MemoryRoom: room}
	}
	for _, h := range up.Report.Holdings {
		h.Inherited = h.Inherited || !c.deaf && slices.Contains(c.s.sent[up.Hello.Name].GetOrders().GetBequeathed(), h.Bundle)
	}
}

func (c *crew) launch(id string, nodes ...int) {
	for _, up := range c.working {
		up.Report.Runs = nil
	}
	c.working, c.seq = nil, 0
	for rank, i := range nodes {
		up := c.s.ups[i]
		up.Report.Runs = []*pb.RunReport{{
			Id: id, Job: "job", Size: 2, Ranks: []*pb.Span{{First: uint32(rank), Count: 1, Stride: 1}}, Connected: 1, Active: true, StateBytes: crewState,
		}}
		c.working = append(c.working, up)
	}
	c.s.pass(15 * time.Second)
}

func (c *crew) save(step int64) {
	c.seq++
	for rank, up := range c.working {
		run := up.Report.Runs[0]
		b := &pb.Bundle{Id: uint64(10*step) + uint64(rank), Ranks: run.Ranks, Bytes: crewState}
		run.Attempts = []*pb.AttemptReport{{Seq: c.seq, Step: step, Bundle: b}}
		replacing(run.Attempts[0])
		for _, holder := range c.working {
			holder.Report.Holdings = append(holder.Report.Holdings, &pb.Holding{Bundle: b.Id, Run: run.Id, Seq: c.seq, Synced: !holder.Hello.Diskless})
		}
	}
	c.s.pass(10 * time.Second)
	k := c.s.c.cat.Find(c.s.c.cat.LastId)
	require.True(c.s, k.Saved() && k.Record.Step == step, "step %d is not saved", step)
	c.saved[step] = k.Record
}

// places returns the holders of each rank's bundle.
func (c *crew) places(step int64) (all [][]string) {
	for _, b := range c.saved[step].Bundles {
		names, _ := c.holders(b.Id)
		all = append(all, names)
	}
	return all
}

// loseStore also keeps the nodes from draining.
func (c *crew) loseStore() {
	c.s.storeDown, c.taskTime = true, time.Hour
	c.s.c.term.NoteStoreFailed(errors.New("it is down"))
}

// outlivedInAnOutage leaves step 1 durable, and its first node replaced by the third while the store is down.
func outlivedInAnOutage(t *testing.T) *crew {
	c := newCrew(t, true, 5)
	c.save(1)
	require.True(t, c.s.c.cat.Checkpoints[0].Durable())
	c.loseStore()
	c.s.c.Disconnect(1, c.s.now)
	c.s.ups[0].Report.Holdings = nil
	c.launch("run2", 2, 1)
	return c
}

func TestADurableCheckpointWaitsWithOneCopyInMemoryForTheStore(t *testing.T) {
	c := newCrew(t, true, 5)
	c.save(1)
	c.loseStore()
	for step := range int64(4) {
		c.save(2 + step)
		require.Equal(t, [][]string{{"a"}, {"b"}}, c.places(1))
	}
	require.Empty(t, c.s.sent["a"].Orders.Unproven, "ranks that grow still get its memory")
	c.s.storeDown = false
	c.elect()
	c.s.pass(10 * time.Second)
	require.Equal(t, [][]string{nil, nil}, c.places(1))
}

func TestALostNodesWaitingCopyMovesToTheNodeThatHasReplacedIt(t *testing.T) {
	c := outlivedInAnOutage(t)
	c.deaf = true
	c.save(2)
	require.Equal(t, [][]string{{"b"}, {"b"}}, c.places(1))
	require.True(t, c.s.sent["b"].Orders.RoomComes)
	c.taskTime = time.Second
	c.s.pass(10 * time.Second)
	require.Equal(t, [][]string{{"b", "c"}, {"b"}}, c.places(1), "the partner keeps its copy until the heir has said that it does")
	c.deaf = false
	c.s.pass(5 * time.Second)
	require.Equal(t, [][]string{{"c"}, {"b"}}, c.places(1))
	require.False(t, c.s.sent["b"].Orders.RoomComes)
	c.elect()
	c.s.pass(time.Minute)
	require.Equal(t, [][]string{{"c"}, {"b"}}, c.places(1))
}

func TestAnInheritedCopyOfNoPinGivesWayToRanksThatGrow(t *testing.T) {
	c := outlivedInAnOutage(t)
	c.save(2)
	c.taskTime = time.Second
	c.s.pass(10 * time.Second)
	id := c.saved[1].Bundles[0].Id
	holding(c.s.ups[2], id).InTheWay = true
	c.s.pass(time.Second)
	require.Equal(t, []uint64{id}, c.s.sent["c"].Orders.Disinherited)
}

// The store may go down when a drain has written all its bundles, or its manifest too.
func TestADrainThatLacksOnlyItsEndKeepsOneCopyIfRoomIsShort(t *testing.T) {
	for name, lacks := range map[string]func(storejob.Job) bool{"its manifest": is[*storejob.WriteManifest], "its log entry": is[*storejob.Append]} {
		c := newCrew(t, false, 5)
		c.save(1)
		c.s.holds = lacks
		c.save(2)
		require.True(t, catalog.Filled(c.s.c.cat.Find(c.saved[2].Id)), name)
		c.loseStore()
		for step := range int64(4) {
			c.save(3 + step)
			require.LessOrEqual(t, len(c.s.ups[0].Report.Holdings), 3, "%s: there is room for step %d", name, 4+step)
		}
		require.Equal(t, [][]string{{"a"}, {"b"}}, c.places(2), name)
		c.s.storeDown, c.taskTime = false, 0
		c.s.release()
		c.s.pass(time.Minute)
		require.EqualValues(t, 2, c.s.events("durable")[1].Step, name)
		require.Equal(t, [][]string{nil, nil}, c.places(2), name)
	}
}

func TestAPinThatLacksOnlyItsLogEntryKeepsItsCopiesAndTakesTheDrainsRoom(t *testing.T) {
	c := newCrew(t, false, 6)
	c.save(1)
	c.taskTime = time.Hour
	c.save(2)
	require.Empty(t, c.s.ask(&pb.Command{Verb: pb.Command_PIN, Id: c.saved[2].Id}).Error)
	c.s.holds, c.taskTime = is[*storejob.Append], 0
	c.s.pass(10 * time.Second)
	require.True(t, c.s.c.cat.Find(c.saved[2].Id).InStore())
	c.loseStore()
	for step := range int64(4) {
		c.save(3 + step)
		require.Len(t, c.s.ups[0].Report.Holdings, 4)
	}
	require.Equal(t, [][]string{{"a", "b"}, {"a", "b"}}, c.places(2))
}

func TestInAnOutageARestoreGetsTheRoomOfSecondCopiesButOfNoLastOne(t *testing.T) {
	c := newCrew(t, true, 100)
	c.s.hello.Settings.Keep = 5
	c.elect()
	c.save(1)
	c.loseStore()
	c.save(2)
	c.launch("run2", 0, 1)
	c.working[1].Report.Runs[0].Rounds = []*pb.RoundReport{{NoRoom: "no memory"}}
	c.working[0].Report.Runs[0].Rounds = []*pb.RoundReport{{}}
	c.s.pass(5 * time.Minute)
	require.Equal(t, [][]string{{"a"}, {"b"}}, c.places(1))
	require.Equal(t, [][]string{{"a", "b"}, {"a", "b"}}, c.places(2))
}
