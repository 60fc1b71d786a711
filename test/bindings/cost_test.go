package bindings_test

import (
	"crypto/rand"
	"fmt"
	"slices"
	"strconv"
	"strings"
	"testing"

	"github.com/dustin/go-humanize"
	"github.com/stretchr/testify/require"

	"halyard.example/kedge/internal/launch/local"
	"halyard.example/kedge/internal/launch/local/localtest"
	"halyard.example/kedge/test/testenv"
)

// costProgram times one interface. testdata/cost.c says how.
type costProgram struct {
	name          string
	command, mode []string
	baseline      int // index of the program that it is compared with
}

var measures = [...]string{"call", "to saved", "restore", "outside the core"}

// seconds holds the samples of each measure.
type seconds [len(measures)][]float64

func costPrograms(t testing.TB) []costProgram {
	testenv.Need(t, "libopenmpi-dev", "gfortran", "python3-numpy")
	c := []string{testenv.Compile(t, "cc", testdata("cost.c"))}
	return []costProgram{
		{name: "C", command: c},
		{name: "C again", command: c}, // shows the noise
		{name: "Go", command: []string{testenv.BuildGo(t, "test/bindings/testdata/gocost")}},
		{name: "Fortran", command: []string{testenv.Compile(t, "mpifort", testdata("cost.f90"), "-lkedge_fortran")}},
		{name: "Python", command: append(testenv.Python(t), testdata("cost.py"))},
		{name: "tmpfs", command: c, mode: []string{"tmpfs"}, baseline: 5},
		{name: "files", command: c, mode: []string{"files"}, baseline: 5},
	}
}

// run leaves out two rounds, which touch the buffers for the first time.
func (p costProgram) run(t testing.TB, cluster *local.Cluster, bytes, rounds int) seconds {
	const warmUp = 2
	argv := slices.Concat(p.command, []string{strconv.Itoa(bytes), strconv.Itoa(warmUp + rounds)}, p.mode)
	cmd := testenv.Command(t, argv[0], argv[1:]...)
	// With copy, the whole cost is inside the call, for every language alike.
	cmd.Env = slices.Concat(cmd.Env, cluster.Env(0), local.RankEnv(rand.Text(), 0, 1), []string{"KEDGE_SNAPSHOT=copy"})
	cmd.Env = append(cmd.Env, replaceAll) // the programs share a store
	fields := strings.Fields(testenv.Output(t, cmd))
	require.Len(t, fields, len(measures)*(warmUp+rounds))
	var samples seconds
	for i, field := range fields[len(measures)*warmUp:] {
		value, err := strconv.ParseFloat(field, 64)
		require.NoError(t, err)
		samples[i%len(measures)] = append(samples[i%len(measures)], value)
	}
	return samples
}

func TestCostProgramsRestoreWhatTheySave(t *testing.T) {
	cluster := localtest.Up(t, local.Config{Nodes: 3})
	for _, p := range costPrograms(t) {
		require.Positive(t, p.run(t, cluster, 4096, 1)[0][0], p.name)
	}
}

// BenchmarkCost runs the interfaces in turn, once for each iteration, and prints the
// median of each one's runs, their range, and the ratio to its baseline.
func BenchmarkCost(b *testing.B) {
	programs := costPrograms(b)
	for _, size := range []struct{ bytes, rounds int }{{64 << 10, 15}, {256 << 20, 3}} {
		b.Run(strings.ReplaceAll(humanize.IBytes(uint64(size.bytes)), " ", ""), func(b *testing.B) {
			cluster := localtest.Up(b, local.Config{Nodes: 3, Memory: "2GiB", PlainStore: true})
			runs := make([]seconds, len(programs))
			for b.Loop() {
				for i, p := range programs {
					for m, samples := range p.run(b, cluster, size.bytes, size.rounds) {
						runs[i][m] = append(runs[i][m], median(samples))
					}
				}
			}
			for i, p := range programs {
				fmt.Printf("\n%-8s", p.name)
				for m, medians := range runs[i] {
					fmt.Printf(" | %s %.3f ms (%.3f-%.3f) x%.2f", measures[m], 1e3*median(medians),
						1e3*slices.Min(medians), 1e3*slices.Max(medians), median(medians)/median(runs[p.baseline][m]))
				}
			}
			fmt.Println()
		})
	}
}

func median(values []float64) float64 { return slices.Sorted(slices.Values(values))[len(values)/2] }
