package coordinator

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"halyard.example/kedge/internal/format/pb"
)

// team is a run with one rank on each of the nodes a, b and c.
type team struct {
	*story
	seq uint64
}

func newTeam(t *testing.T) *team {
	s := newStory(t)
	s.claim("first", "a", "b", "c")
	for i, up := range s.ups {
		up.Report.Runs = []*pb.RunReport{{Id: "run", Job: "job", Size: 3, Ranks: []*pb.Span{{First: uint32(i), Count: 1, Stride: 1}}, Connected: 1, Active: true, StateBytes: 1}}
	}
	s.pass(5 * time.Second)
	return &team{story: s}
}

// call has the nodes in skipping run out of memory, and returns what makes the copies of some nodes' bundles.
func (t *team) call(skipping ...int) (replicate func(nodes ...int)) {
	t.seq++
	var attempts []*pb.AttemptReport
	for _, up := range t.ups {
		run := up.Report.Runs[0]
		attempts = append(attempts, &pb.AttemptReport{Seq: t.seq, Bundle: &pb.Bundle{Id: rand.Uint64(), Ranks: run.Ranks}})
		run.Attempts = append(run.Attempts, attempts[len(attempts)-1])
	}
	for _, i := range skipping {
		attempts[i].Skip = &pb.Skip{Cause: "memory"}
	}
	return func(nodes ...int) {
		for _, i := range nodes {
			for _, up := range t.ups[:2] {
				up.Report.Holdings = append(up.Report.Holdings, &pb.Holding{Bundle: attempts[i].Bundle.Id, Run: "run", Seq: attempts[i].Seq, Synced: true})
			}
		}
	}
}

func (t *team) late() (late []uint32) {
	for _, n := range t.c.fleet.All() {
		late = append(late, n.Lateness())
	}
	return late
}

func TestSkipsAreCountedAgainstTheirCause(t *testing.T) {
	// c takes 3 s, which is under the margin, and a is the first to run out of room.
	slow := func(t *team) {
		replicate := t.call()
		replicate(0, 1)
		t.pass(2 * time.Second)
		t.call(0)
		t.pass(time.Second)
		replicate(2)
	}
	fullDisk := func(t *team) {
		t.call()
		attempts := t.ups[1].Report.Runs[0].Attempts
		attempts[len(attempts)-1].Skip = &pb.Skip{Cause: "disk", Shortage: pb.Skip_DISK}
	}
	for name, c := range map[string]struct {
		round func(*team)
		want  []uint32
	}{
		"a slow node": {slow, []uint32{0, 0, 3}},
		"one with more bytes": {func(t *team) {
			t.ups[2].Report.Runs[0].StateBytes = 10
			replicate := t.call()
			t.pass(time.Second)
			replicate(0, 1)
			t.pass(10 * time.Second)
			replicate(2)
		}, []uint32{0, 0, 0}},
		"one with no room":           {func(t *team) { t.call(1) }, []uint32{0, 3, 0}},
		"the largest has none":       {func(t *team) { t.ups[1].Report.Runs[0].StateBytes = 2; t.call(1) }, []uint32{0, 0, 0}},
		"all with no room":           {func(t *team) { t.call(0, 1, 2) }, []uint32{0, 0, 0}},
		"one of equal disks is full": {fullDisk, []uint32{0, 0, 0}},
		"a smaller disk is full": {func(t *team) {
			t.ups[0].Report.Usage = &pb.Usage{DiskCap: 1 << 30}
			fullDisk(t)
		}, []uint32{0, 3, 0}},
		"one that stands still": {func(t *team) {
			if t.seq == 0 {
				t.call()(0, 1)
			}
			t.pass(6 * time.Second)
			t.call(0)
		}, []uint32{0, 0, 3}},
		"a job that calls too often": {func(t *team) {
			replicate := t.call()
			t.pass(time.Second)
			t.call(0)
			t.pass(10 * time.Second)
			replicate(0, 1, 2)
		}, []uint32{0, 0, 0}},
	} {
		t.Run(name, func(t *testing.T) {
			team := newTeam(t)
			for range 3 {
				c.round(team)
				team.pass(3 * time.Second)
			}
			require.Equal(t, c.want, team.late())
		})
	}
}

// When all links turn thin, a node that shares its partner's can take seven times as long as the others over one save.
func TestOneSaveMakesANodeSickOnlyIfItTakesFarLongerThanTheOthers(t *testing.T) {
	for name, c := range map[string]struct {
		others, own time.Duration
		sick        bool
	}{
		"all are slow":                    {2 * time.Second, 16 * time.Second, false},
		"the others are quick":            {0, 16 * time.Second, true},
		"it is far slower than slow ones": {2 * time.Second, 40 * time.Second, true},
	} {
		t.Run(name, func(t *testing.T) {
			team := newTeam(t)
			replicate := team.call()
			if c.others > 0 {
				team.pass(c.others)
			}
			replicate(0, 1)
			for range (c.own - c.others) / time.Second {
				team.pass(time.Second)
				team.call(0)
			}
			replicate(2)
			team.pass(2 * time.Second)
			require.Equal(t, c.sick, team.c.fleet.Sick(team.c.fleet.Named("c")), team.late())
		})
	}
}

// The job calls every 3 s, and no call is skipped. Each node works through its bundles one after another.
func TestANodeIsSickForItsOwnPaceWhileEarlierSavesAreOpen(t *testing.T) {
	const interval, calls = 3, 8
	for name, c := range map[string]struct {
		seconds [3]int // for each bundle
		sick    bool
	}{
		"one is slow":                        {[3]int{1, 1, 10}, true},
		"all are slow":                       {[3]int{10, 10, 12}, false},
		"it shares a thin link with another": {[3]int{2, 2, 8}, false},
	} {
		t.Run(name, func(t *testing.T) {
			team := newTeam(t)
			var replicate []func(...int)
			var done, busy [3]int
			sick := false
			for second := 0; done[2] < calls; second++ {
				if second%interval == 0 && len(replicate) < calls {
					replicate = append(replicate, team.call())
				}
				team.pass(time.Second)
				for i := range done {
					if done[i] == len(replicate) {
						continue
					}
					if busy[i]++; busy[i] == c.seconds[i] {
						replicate[done[i]](i)
						done[i], busy[i] = done[i]+1, 0
					}
				}
				sick = sick || len(team.sick()) > 0
			}
			require.Equal(t, c.sick, sick, team.late())
		})
	}
}

func TestNoNodesFirstPartnerHasASickDisk(t *testing.T) {
	s := newStory(t)
	s.claim("first", "a", "b", "c", "d")
	s.pass(3 * time.Second)
	s.ups[1].Report.DiskTrouble = "it is read-only"
	s.pass(3 * time.Second)
	for _, n := range s.c.fleet.Live() {
		require.NotEqual(t, "b", s.sent[n.Name()].Orders.Partners[0].Name)
	}
}

func TestANodeIsNotLateForAStateThatPacksLessWell(t *testing.T) {
	for packed, want := range map[int64]uint32{50: 3, 800: 0} {
		team := newTeam(t)
		for range 3 {
			replicate := team.call()
			for i, up := range team.ups {
				run := up.Report.Runs[0]
				run.StateBytes, run.Attempts[len(run.Attempts)-1].Bundle.PackedBytes = 800, []int64{50, 50, packed}[i]
			}
			team.pass(2 * time.Second)
			replicate(0, 1)
			team.pass(7 * time.Second)
			replicate(2)
			team.pass(time.Second)
		}
		require.Equal(t, []uint32{0, 0, want}, team.late(), packed)
	}
}
