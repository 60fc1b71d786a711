package catalog

import (
	"fmt"
	"maps"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"halyard.example/kedge/internal/format/pb"
	"halyard.example/kedge/internal/format/retention"
)

// saveName saves one name's version as the VeloC library does, and notes it in versions.
func (j *job) saveName(versions map[string]int64, name string, version int64) {
	j.save(version-j.head.Step, 0)
	record := j.Find(j.head.Id).Record
	versions[name], record.Label, record.Versions = version, name, &pb.Versions{Own: name}
	for _, name := range slices.Sorted(maps.Keys(versions)) {
		record.Versions.Names = append(record.Versions.Names, &pb.Version{Name: name, Number: versions[name]})
	}
}

func versionsIn(r *pb.Record) map[string]int64 {
	versions := map[string]int64{}
	for _, v := range r.Versions.GetNames() {
		versions[v.Name] = v.Number
	}
	return versions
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
				has := versionsIn(k.Record)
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
		for _, id := range slices.Concat(append(j.Policy().namedBy(j.Rule(), notLost), j.Next.Pins)...) {
			if has := versionsIn(j.Find(id).Record); len(has) == len(periods) {
				lowest := slices.Min(slices.Collect(maps.Values(has)))
				require.True(t, lowest%slices.Max(periods) != 0 || slices.ContainsFunc(j.Checkpoints, func(k *pb.Checkpoint) bool {
					then := versionsIn(k.Record)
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
				if has := versionsIn(k.Record); in(k) {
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

// A record of an earlier release has no versions while none of its bundles can be read, and neither has a rollback's copy of it.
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
			j.Find(j.head.Id).Record.Versions = nil
			settle()
		}
		if rapid.Bool().Draw(t, "rollback") {
			j.rollback(t, j.head.Id)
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

func TestNothingGoesThatARecordWithUnknownVersionsMayNeed(t *testing.T) {
	j, versions, later := newJob(retention.Rule{Last: 1}), map[string]int64{}, []*pb.Upkeep_Named{}
	for i, name := range []string{"ocean", "ice", "log", "ocean"} {
		j.saveName(versions, name, []int64{20, 20, 2, 30}[i])
		record := j.Find(j.head.Id).Record
		later, record.Versions = append(later, &pb.Upkeep_Named{Id: record.Id, Versions: record.Versions}), nil
	}
	j.collect()
	require.Equal(t, []int64{20, 20, 2, 30}, j.steps(alive))
	for _, named := range later {
		j.Apply(Upkeep(&pb.Upkeep{Op: &pb.Upkeep_Named_{Named: named}}))
	}
	j.collect()
	require.Equal(t, []int64{2, 30}, j.steps(alive))
}

// The names meet every 60 steps, so the ends of all earlier rounds are then dispensable. Until then, none leaves the nodes.
func TestRoundEndsDoNotPileUpWhileTheStoreIsDown(t *testing.T) {
	j, versions, kept := newJob(retention.Rule{Last: 1}), map[string]int64{}, []int{}
	for step := int64(1); step < 600; step++ {
		for i, period := range []int64{4, 4, 3, 5, 6} {
			if step%period == 0 {
				j.saveName(versions, fmt.Sprint("name", i), step)
				j.collect()
			}
		}
		kept = append(kept, len(j.Checkpoints))
	}
	require.Equal(t, slices.Max(kept[:180]), slices.Max(kept))
	for _, k := range j.Checkpoints {
		require.True(t, j.Policy().Retained(j.limits, notLost).Local[k.Record.Id])
	}
}

func TestARoundOfManyNamesIsKept(t *testing.T) {
	j, versions := newJob(retention.Rule{Last: 1}), map[string]int64{}
	for i := range 450 {
		j.saveName(versions, fmt.Sprint("tracer", i%300), int64(1+i/300))
		j.collect()
	}
	require.Equal(t, []int64{1, 2}, j.steps(alive))
	require.Equal(t, 300, namesAt(j.Checkpoints[0].Record.Versions, 1))
}

func TestARollbackToOneNameOustsNoWholeRound(t *testing.T) {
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
		}, 3 + crowd},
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
