package catalog

import (
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"
	"pgregory.net/rapid"

	"halyard.example/kedge/internal/format/pb"
	"halyard.example/kedge/internal/format/retention"
)

// job drives a catalog as a leader does, and remembers every checkpoint that was ever durable.
type job struct {
	Catalog
	limits  Limits
	head    *pb.Record
	history map[uint64]*pb.Record
}

func newJob(rule retention.Rule) *job {
	j := &job{Catalog: New(&pb.Ledger{Epoch: 1}, nil), limits: Limits{Saved: 1, Durable: rule}, head: &pb.Record{}, history: map[uint64]*pb.Record{}}
	j.start()
	j.log(Keeping(1, rule))
	return j
}

func notLost(k *pb.Checkpoint) bool { return !k.Lost() }

func (j *job) log(entries ...*pb.Entry) {
	for _, e := range entries {
		j.Apply(e)
	}
	for j.Pending != nil {
		j.Apply(&pb.Entry{Op: &pb.Entry_Stored{}})
	}
}

func (j *job) start() {
	j.log(&pb.Entry{Op: &pb.Entry_Activate{}}, &pb.Entry{Op: &pb.Entry_Begin_{Begin: &pb.Entry_Begin{Run: &pb.Run{}}}})
}

// collect goes on until nothing more is due, as a leader's steps do.
func (j *job) collect() {
	for before := -1; before != len(j.Checkpoints); {
		before = len(j.Checkpoints)
		for _, id := range j.Policy().Retained(j.limits, notLost).Collect {
			j.log(&pb.Entry{Op: &pb.Entry_Collect{Collect: id}})
		}
	}
}

func (j *job) save(steps int64, elapsed time.Duration) {
	j.head = &pb.Record{Run: 1, Parent: j.head.Id, Step: j.head.Step + steps, ClockMs: j.head.ClockMs + elapsed.Milliseconds(), Bundles: []*pb.Bundle{{}}}
	j.log(&pb.Entry{Op: &pb.Entry_Commit_{Commit: &pb.Entry_Commit{Record: j.head, Branches: true}}}, &pb.Entry{Op: &pb.Entry_Save{Save: j.LastId + 1}})
}

// drain finishes the drain in hand, and starts the next.
func (j *job) drain() {
	if k := j.Find(j.Drain.Id); j.Drainable(k) {
		j.log(&pb.Entry{Op: &pb.Entry_Manifest{Manifest: k.Record.Id}})
		j.history[k.Record.Id] = k.Record
	}
	j.log(&pb.Entry{Op: &pb.Entry_Drain{Drain: j.Policy().DrainOf(j.Policy().NextDrain(notLost), notLost)}})
}

func (j *job) do(t require.TestingT, command *pb.Command) *Change {
	change, err := j.Decide(command, Reach{Visible: (*pb.Checkpoint).Saved, Whole: notLost, Lost: (*pb.Checkpoint).Lost})
	require.NoError(t, err)
	j.log(change.Entries...)
	return change
}

func (j *job) rollback(t require.TestingT, id uint64) {
	j.head = j.Find(j.do(t, &pb.Command{Verb: pb.Command_ROLLBACK, Id: id}).ID).Record
	j.log(&pb.Entry{Op: &pb.Entry_Save{Save: j.head.Id}})
}

// reallocate goes on from the store alone, and takes the rule from it.
func (j *job) reallocate() {
	claim := proto.CloneOf(j.Stored)
	claim.Epoch++
	j.Catalog, j.head = New(claim, j.history), &pb.Record{}
	j.limits.Durable = j.Rule()
	j.start()
	for _, k := range j.Checkpoints {
		if alive(k) {
			j.head = k.Record
		}
	}
}

func (j *job) steps(test func(*pb.Checkpoint) bool) (steps []int64) {
	for _, k := range j.Checkpoints {
		if test(k) {
			steps = append(steps, k.Record.Step)
		}
	}
	return steps
}

// naive returns what a rule keeps of some durable checkpoints, straight from its definition.
func naive(rule retention.Rule, all map[uint64]*pb.Record, passedOver map[uint64]bool) map[uint64]bool {
	ids, kept := slices.Sorted(maps.Keys(all)), map[uint64]bool{}
	newer := 0 // a rollback is no new work
	for _, id := range slices.Backward(ids) {
		if newer < rule.Last {
			kept[id] = true
		}
		if all[id].Run != 0 && !passedOver[id] {
			newer++
		}
	}
	for _, term := range rule.Terms {
		first := map[int64]uint64{}
		for _, id := range slices.Backward(ids) {
			if term.Steps != 0 {
				first[all[id].Step/term.Steps] = id
			} else {
				first[all[id].ClockMs/term.Every.Milliseconds()] = id
			}
		}
		for _, period := range last(slices.Sorted(maps.Keys(first)), term.Count) {
			kept[first[period]] = true
		}
	}
	return kept
}

// Collection sees only what is left. It must keep what the definition picks from the
// whole history or, once rollbacks and losses have rewritten that, from what was left then.
func TestRetentionAgreesWithANaiveModel(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		count := rapid.IntRange(1, 4)
		rule := retention.Rule{Last: count.Draw(t, "last"), Terms: []retention.Term{
			{Every: time.Hour, Count: count.Draw(t, "hours")}, {Every: 6 * time.Hour, Count: count.Draw(t, "quarters")}, {Steps: 50, Count: count.Draw(t, "fifties")},
		}}
		j, known := newJob(rule), map[uint64]*pb.Record{}
		passedOver := map[uint64]bool{} // but ancestors of the job again, so the terms name them
		parents, tip := map[uint64]uint64{}, uint64(0)
		spared := map[uint64]bool{} // by the last rollback, until the job saves
		living := func() map[uint64]*pb.Record {
			if j.head.Id > tip {
				parents[j.head.Id], tip = j.head.Parent, j.head.Id
			}
			all, ancestors := map[uint64]*pb.Record{}, map[uint64]bool{}
			for id := tip; id != 0; id = parents[id] {
				ancestors[id] = true
			}
			for _, k := range j.Checkpoints {
				if k.Durable() && !k.Lost() && (!k.PassedOver || ancestors[k.Record.Id]) {
					all[k.Record.Id], passedOver[k.Record.Id] = k.Record, k.PassedOver
				}
			}
			return all
		}
		for range 150 {
			var some *pb.Checkpoint
			if n := len(j.Checkpoints); n > 0 {
				some = j.Checkpoints[rapid.IntRange(0, n-1).Draw(t, "some")]
			}
			gaps := len(j.Next.Gaps)
			switch action := rapid.IntRange(0, 29).Draw(t, "action"); {
			case action == 29:
				j.reallocate()
			case action == 28 && some != nil && !some.Lost():
				for _, k := range j.Checkpoints {
					spared[k.Record.Id] = Secure(k) && !j.Pinned(k.Record.Id)
				}
				j.rollback(t, some.Record.Id)
				for _, id := range j.Policy().Retained(j.limits, notLost).Collect {
					require.False(t, Secure(j.Find(id)), "a rollback deletes %d", id)
				}
				clear(known)
			case action == 27 && some != nil:
				j.log(Upkeep(&pb.Upkeep{Op: &pb.Upkeep_Lose_{Lose: &pb.Upkeep_Lose{Id: some.Record.Id}}}))
				clear(known)
			case action == 26 && some != nil && !some.Lost():
				j.do(t, &pb.Command{Verb: pb.Command_PIN, Id: some.Record.Id})
			case action == 25 && some != nil:
				j.do(t, &pb.Command{Verb: pb.Command_UNPIN, Id: some.Record.Id})
			case action == 24:
				j.save(10, 10*365*24*time.Hour)
			case action%2 == 0:
				j.save(rapid.Int64Range(0, 40).Draw(t, "steps"), time.Duration(rapid.IntRange(0, 90).Draw(t, "minutes"))*time.Minute)
			default:
				j.drain()
			}
			if len(j.Next.Gaps) > gaps && slices.ContainsFunc(j.Checkpoints, (*pb.Checkpoint).GetPassedOver) {
				clear(known) // the first save of an allocation may have left a rollback
			}
			maps.Copy(known, living())
			j.collect()
			want, left := naive(rule, known, passedOver), living()
			for id := range want {
				require.Contains(t, left, id, "it was deleted")
			}
			for id := range left {
				require.True(t, want[id] || j.Pinned(id) || spared[id] && j.head.Run == 0, "%d is kept for no reason", id)
			}
			kept := j.Policy().Retained(j.limits, notLost)
			for _, k := range j.Checkpoints {
				require.NotEmpty(t, kept.Why(k.Record.Id))
			}
		}
	})
}

func TestASlowStoreStillGetsEveryNthStep(t *testing.T) {
	j := newJob(retention.Stored("1,100steps:5"))
	for i := range 100 {
		if j.save(10, time.Minute); i%3 == 0 {
			j.drain()
		}
		j.collect()
	}
	for j.drain(); j.Drain.Id != 0; j.drain() {
		j.collect()
	}
	j.collect()
	require.Equal(t, []int64{600, 700, 800, 900, 1000}, j.steps((*pb.Checkpoint).Durable))
}

func TestAllThatTheRuleNamesWaitForTheStore(t *testing.T) {
	j := newJob(retention.Stored("1,10steps:100"))
	for range 12 {
		j.save(10, time.Minute)
		j.collect()
	}
	require.Equal(t, []int64{10, 20, 30, 40, 50, 60, 70, 80, 90, 100, 110, 120}, j.steps(alive))
}

func TestARollbackDeletesNothingUntilTheJobHasGoneOn(t *testing.T) {
	j := newJob(retention.Stored("1,1h:3"))
	hours := func(n int) {
		for range n {
			j.save(1, time.Hour)
			j.drain()
			j.drain()
			j.collect()
		}
	}
	hours(5)
	j.rollback(t, j.Checkpoints[0].Record.Id)
	hours(1)
	require.Equal(t, []int64{4, 5}, j.steps((*pb.Checkpoint).GetPassedOver))
	hours(2)
	require.Equal(t, []int64{4, 5, 6}, j.steps((*pb.Checkpoint).Saved))
}

func TestAPeriodsFirstStaysBetweenItsManifestAndItsLogEntry(t *testing.T) {
	j := newJob(retention.Stored("1,10steps:2"))
	for _, steps := range []int64{10, 3, 7, 1} {
		j.save(steps, time.Minute)
	}
	for _, k := range j.Checkpoints[1:] {
		j.log(&pb.Entry{Op: &pb.Entry_Manifest{Manifest: k.Record.Id}})
	}
	first := j.Checkpoints[0].Record.Id
	j.Apply(&pb.Entry{Op: &pb.Entry_Manifest{Manifest: first}})
	require.Empty(t, j.Policy().Retained(j.limits, notLost).Collect)
	j.log()
	away := func(k *pb.Checkpoint) bool { return k.Record.Id != first }
	require.Empty(t, j.Policy().Retained(j.limits, away).Collect, "nor while it is out of reach")
	j.collect()
	require.Equal(t, []int64{10, 20, 21}, j.steps(alive))
}
