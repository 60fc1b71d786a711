package catalog

import (
	"fmt"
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
