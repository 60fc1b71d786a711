package catalog

import (
	"fmt"
	"maps"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"halyard.example/kedge/internal/format/pb"
	"halyard.example/kedge/internal/format/retention"
)

// saveName saves one name's version as the VeloC library does, and notes it in versions.
func (j *job) saveName(versions map[string]int64, name string, version int64) {
	var others []string
	for other, v := range versions {
		if other != name {
			others = append(others, fmt.Sprint(other, " ", v))
		}
	}
	j.save(version-j.head.Step, 0)
	j.Find(j.head.Id).Record.EpochNonce = 1
	if versions[name], j.Find(j.head.Id).Record.Label = version, name; others != nil {
		j.Find(j.head.Id).Record.Label += " (with " + strings.Join(others, ", ") + ")"
	}
}

// Whenever a job stops, and however slow its store is, the nodes and the store each have
// a checkpoint in which all names have the version that their newest one lags at.
func TestTheLastWholeRoundIsKept(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		j, versions := newJob(retention.Rule{Last: rapid.IntRange(1, 2).Draw(t, "last")}), map[string]int64{}
		if j.limits.Tight = rapid.Bool().Draw(t, "tight"); j.limits.Tight {
			j.limits.Saved = 2
		}
		periods := rapid.SliceOfN(rapid.SampledFrom([]int64{1, 3}), 2, 6).Draw(t, "periods")
		check := func(in func(*pb.Checkpoint) bool) {
			wanted, kept := int64(-1), slices.DeleteFunc(slices.Clone(j.Checkpoints), func(k *pb.Checkpoint) bool { return !in(k) })
			for _, k := range slices.Backward(kept) {
				_, has := versionsIn(k.Record)
				if wanted < 0 && len(has) < len(periods) {
					return
				}
				lowest, highest := k.Record.Step, int64(0)
				for _, version := range has {
					lowest, highest = min(lowest, version), max(highest, version)
				}
				if wanted < 0 {
					wanted = lowest
				}
				// A version that only the faster names have is no round.
				if lowest == wanted && highest == wanted || wanted%slices.Max(periods) != 0 {
					return
				}
			}
			require.Empty(t, kept, "version %d", wanted)
		}
		for version := range int64(10) {
			for i, period := range periods {
				if version%period == 0 {
					j.saveName(versions, fmt.Sprint("name", i), version)
				}
				for range rapid.SampledFrom([]int{0, 0, 0, 1, 2}).Draw(t, "drains") {
					j.drain()
				}
				j.collect()
				check(alive)
				check(Secure)
				require.LessOrEqual(t, len(j.Checkpoints), 10)
			}
		}
	})
}

func TestNamesThatCountApartKeepNothingMore(t *testing.T) {
	j, versions := newJob(retention.Rule{Last: 1}), map[string]int64{}
	for n := range int64(5) {
		j.saveName(versions, "log", n)
		j.saveName(versions, "ocean", 100*(n+1))
	}
	j.collect()
	require.Equal(t, []int64{500}, j.steps(alive))
}

// However slow the store is, each checkpoint that the rule or a pin keeps has a version that all names have, in it or beside it.
func TestWhatTheRuleOrAPinKeepsHasAWholeRound(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		j, versions := newJob(retention.Stored("1,"+rapid.SampledFrom([]string{"6steps:3", "1h:3"}).Draw(t, "term"))), map[string]int64{}
		periods := rapid.SliceOfN(rapid.SampledFrom([]int64{1, 1, 4}), 2, 4).Draw(t, "periods")
		for version := range int64(30) {
			for i, period := range periods {
				if version%period != 0 {
					continue
				}
				j.head.ClockMs += rapid.Int64Range(0, 600_000).Draw(t, "ms")
				if j.saveName(versions, fmt.Sprint("name", i), version); rapid.IntRange(0, 20).Draw(t, "pin") == 20 {
					j.do(t, &pb.Command{Verb: pb.Command_PIN, Id: j.head.Id})
				}
				for range rapid.SampledFrom([]int{0, 1, 1, 2}).Draw(t, "drains") {
					j.drain()
				}
				j.collect()
			}
		}
		for j.drain(); j.Drain.Id != 0; j.drain() {
			j.collect()
		}
		for _, id := range slices.Concat(append(j.namedBy(j.Rule(), notLost), j.Next.Pins)...) {
			if _, has := versionsIn(j.Find(id).Record); len(has) == len(periods) {
				lowest := slices.Min(slices.Collect(maps.Values(has)))
				require.True(t, lowest%slices.Max(periods) != 0 || slices.ContainsFunc(j.Checkpoints, func(k *pb.Checkpoint) bool {
					_, then := versionsIn(k.Record)
					return Secure(k) && len(then) == len(periods) && slices.Min(slices.Collect(maps.Values(then))) == lowest && k.Record.Step == lowest
				}), "%d has no round", id)
			}
		}
	})
}

func TestARuleInStepsGoesByEachNamesVersions(t *testing.T) {
	for name, c := range map[string]struct {
		second func(step int64) (name string, version int64)
		kept   []int64
	}{
		"shared":      {func(step int64) (string, int64) { return "ice", step }, []int64{300, 400, 480}},
		"own counter": {func(step int64) (string, int64) { return "ice", step/20 + 5000 }, []int64{5001, 300, 400, 5024}},
		"new names":   {func(step int64) (string, int64) { return fmt.Sprint("ice", step), step }, []int64{300, 400, 480}},
	} {
		j, versions := newJob(retention.Stored("1,100steps:2")), map[string]int64{}
		save := func(name string, version int64) {
			j.saveName(versions, name, version)
			j.drain()
			j.drain()
			j.collect()
		}
		for step := int64(20); step < 500; step += 20 {
			save("ocean", step)
			save(c.second(step))
		}
		require.Equal(t, c.kept, j.steps(Secure), name)
	}
}

// A name that the program only writes, at its own pace, comes between the calls of its rounds.
func TestAWholeRoundIsKeptBesideAHistory(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		j, versions := newJob(retention.Rule{Last: 1}), map[string]int64{}
		names := rapid.Permutation([]string{"ocean", "ice", "air", "history"}).Draw(t, "names")
		periods := map[string]int64{"ocean": 4, "ice": 4, "air": 4, "history": rapid.Int64Range(1, 9).Draw(t, "history")}
		check := func(in func(*pb.Checkpoint) bool) {
			common, found := int64(-1), false
			for _, k := range slices.Backward(j.Checkpoints) {
				if _, has := versionsIn(k.Record); in(k) {
					if common < 0 {
						common = min(has["ocean"], has["ice"], has["air"])
					}
					found = found || has["ocean"] == common && has["ice"] == common && has["air"] == common
				}
			}
			require.True(t, found || common <= 0, "version %d", common)
		}
		for step := int64(1); step <= 20; step++ {
			for _, name := range names {
				if step%periods[name] != 0 {
					continue
				}
				j.saveName(versions, name, step)
				for range rapid.SampledFrom([]int{0, 0, 1, 2}).Draw(t, "drains") {
					j.drain()
				}
				j.collect()
				check(alive)
				check(Secure)
				require.LessOrEqual(t, len(j.Checkpoints), 10)
			}
		}
	})
}

func TestTheLastWholeRoundIsKeptThoughNoNameHasItsVersion(t *testing.T) {
	j, versions := newJob(retention.Rule{Last: 1}), map[string]int64{}
	for i, name := range []string{"ice", "ocean", "ocean", "ice"} {
		j.saveName(versions, name, []int64{4, 4, 6, 8}[i])
		j.collect()
	}
	require.Equal(t, []int64{4, 8}, j.steps(alive))
}

// The labels of release 0.3.0 name only the call, and so does a rollback's copy of one.
func TestTheLastWholeRoundOfAnEarlierReleaseIsKept(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		j, versions := newJob(retention.Rule{Last: 1}), map[string]int64{}
		names := []string{"ocean", "ice", "air", "land"}[:rapid.IntRange(2, 4).Draw(t, "names")]
		settle := func() {
			j.drain()
			j.drain()
			j.collect()
		}
		for _, name := range names {
			j.saveName(versions, name, 20)
			record := j.Find(j.head.Id).Record
			record.Label, record.EpochNonce = name, 0
			settle()
		}
		if rapid.Bool().Draw(t, "rollback") {
			j.rollback(t, j.head.Id)
			j.Find(j.head.Id).Record.EpochNonce = 1
			settle()
		}
		end := j.head.Id
		for _, name := range rapid.Permutation(names).Draw(t, "order") {
			require.True(t, j.Find(end) != nil && Secure(j.Find(end)), "before %s", name)
			j.saveName(versions, name, 30)
			settle()
		}
		require.Equal(t, []int64{30}, j.steps(Secure))
	})
}

// A rollback's copy of a checkpoint with one name looks like one that hides the others.
func TestAGuessOustsNoWholeRound(t *testing.T) {
	j, versions := newJob(retention.Rule{Last: 2}), map[string]int64{}
	save := func(name string, version int64) {
		j.saveName(versions, name, version)
		j.drain()
		j.drain()
		j.collect()
	}
	save("ocean", 10)
	j.rollback(t, j.head.Id)
	save("ice", 10)
	save("history", 15)
	end := j.head.Id
	for _, name := range []string{"ocean", "history", "stats"} {
		save(name, 20)
	}
	require.True(t, j.Find(end) != nil && Secure(j.Find(end)))
}

func TestNamesThatAreLeftBehindAreNotKeptForEver(t *testing.T) {
	for name, c := range map[string]struct {
		names func(step int64) []string
		most  int
	}{
		"one for each phase": {func(step int64) []string { return []string{fmt.Sprint("year", step/200)} }, 2},
		"two in turn":        {func(step int64) []string { return []string{fmt.Sprint("slot", step/50%2)} }, 2},
		"the step in some": {func(step int64) []string {
			return []string{"ocean", fmt.Sprint("diag", step)}[:2-min(1, step%150)]
		}, 3 + MaxOwed},
	} {
		j, versions := newJob(retention.Stored("1,100steps:2")), map[string]int64{}
		for step := int64(50); step <= 5000; step += 50 {
			for _, name := range c.names(step) {
				j.saveName(versions, name, step)
				j.drain()
				j.drain()
				j.collect()
			}
		}
		require.Subset(t, j.steps(Secure), []int64{4900, 5000}, name)
		require.LessOrEqual(t, len(j.Checkpoints), c.most, name)
	}
}
