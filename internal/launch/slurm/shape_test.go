package slurm

import (
	"fmt"
	"os"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"halyard.example/kedge/internal/base/topology"
	"halyard.example/kedge/internal/launch/mpi"
	"halyard.example/kedge/internal/launch/supervisor"
)

func largeJob(nodes int) Job {
	return Job{{hosts: hostRange("n", nodes), perNode: 127, tasks: 127 * nodes, mostTasks: 127 * nodes}}
}

func shapeOfRequest(t *testing.T, job Job, r Request) ([]part, supervisor.Shape) {
	parts, err := divideJob(job, r)
	require.NoError(t, err)
	return parts, shapeFor(job, parts, r)
}

// listedNodes returns the lines of all the lists that srun is given, each of which must name nodes, and not ranks.
func listedNodes(t *testing.T, args []string) (all []string) {
	for _, p := range mpi.Srun.Programs(args) {
		file, _ := p.Cut("--nodelist")
		text, err := os.ReadFile(file)
		require.NoError(t, err)
		how, _ := p.Cut(distributionOptions...)
		require.Equal(t, "block,NoPack", how)
		require.Len(t, strings.Fields(string(text)), p.Number(nodeOptions...))
		all = append(all, strings.Fields(string(text))...)
	}
	return all
}

func TestALargeSrunGetsALineForEachNode(t *testing.T) {
	for _, nodes := range []int{2048, 8192} {
		ranks := 127 * nodes
		for command, want := range map[string]int{
			"true":                                              ranks,
			"-m cyclic --multi-prog programs":                   ranks,
			fmt.Sprint("-N ", nodes, " true"):                   ranks,
			fmt.Sprint("-n ", ranks-30, " true"):                ranks - 30,
			fmt.Sprint("-n ", ranks-127, " true : -n 127 true"): ranks, // the small program too
		} {
			job, args := largeJob(nodes+9), strings.Fields(command)
			parts, s := shapeOfRequest(t, job, Request{Launcher: mpi.Srun, Args: args, Spares: 9})
			require.True(t, s.Ordered, command)
			direct, err := placeSrun(parts, topology.ByRank(s.SlotNames(), s.Counts), 1, t.TempDir())
			require.NoError(t, err)

			_, script := shapeOfRequest(t, job, Request{Launcher: mpi.Script, Spares: 9})
			step, err := placeStep(args, largeJob(nodes+9), topology.ByRank(script.SlotNames(), script.Counts), t.TempDir())
			require.NoError(t, err)
			for _, placed := range [][]string{direct, step.args} {
				require.True(t, slices.Equal(s.SlotNames(), listedNodes(t, placed)), command)
				require.Equal(t, want, mpi.Srun.RankOption(placed), command)
			}
		}
	}
}

func TestASmallStepOfALargeScriptKeepsTheList(t *testing.T) {
	job := largeJob(512)
	launched := topology.ByRank(job[0].hosts, slices.Repeat([]int{127}, 512))
	step, err := placeStep(strings.Fields("-n 130 true"), job, launched, t.TempDir())
	require.NoError(t, err)
	require.Equal(t, placedStep{strings.Fields("--distribution=arbitrary -n 130 true"), launched[:130], mpi.ByList}, step)

	step, err = placeStep(strings.Fields("-n 38100 true"), job, launched, t.TempDir())
	require.NoError(t, err)
	require.Equal(t, launched[:38100], step.hosts)
	require.Equal(t, mpi.EvenBlocks, step.dealing)

	for args, want := range map[string]Order{"-n 130 true": Listed, "true": SortedAlike} {
		_, order := job.FollowList(mpi.Srun, strings.Fields(args), launched)
		require.Equal(t, want, order, args)
	}
}

func TestSparesAreSpreadWhereALossMovesRanks(t *testing.T) {
	spares := func(nodes int, r Request) []string {
		_, s := shapeOfRequest(t, largeJob(nodes), r)
		return slotsFirst(s)[len(s.Slots):]
	}
	require.Equal(t, strings.Fields("n512 n1025 n1538 n2051"), spares(2052, Request{Launcher: mpi.Srun, Spares: 4}))
	require.Equal(t, strings.Fields("n32 n65"), spares(66, Request{Launcher: mpi.Script, Spares: 2}))
	for why, r := range map[string]Request{
		"its ranks are listed":    {Launcher: mpi.Srun, Spares: 2},
		"MPICH keeps any order":   {Launcher: mpi.Mpirun, Spares: 2},
		"its nodes are not known": {Launcher: mpi.Script, Spares: 2, Member: true},
	} {
		require.Equal(t, strings.Fields("n64 n65"), spares(66, r), why)
	}
	require.Len(t, spares(4100, Request{Launcher: mpi.Srun, Args: []string{"-N", "2048", "true"}, Spares: 4}), 2052)
	require.Equal(t, "n2048", spares(4100, Request{Launcher: mpi.Srun, Args: []string{"-N", "2048", "true"}, Spares: 4})[0], "a neighbour has the rest")
}

func TestBlocksAreEvenOnlyIfNoSpareCouldChangeThem(t *testing.T) {
	job := largeJob(513)
	dealing := func(command string) mpi.Dealing {
		parts, _ := shapeOfRequest(t, job, Request{Launcher: mpi.Srun, Args: strings.Fields(command), Spares: 1})
		return job.dealing(parts)
	}
	require.Equal(t, mpi.ByList, dealing("-n 32767 true"))
	require.Equal(t, mpi.EvenBlocks, dealing("true"))
	require.Equal(t, mpi.UnevenBlocks, dealing("-n 65000 true"))
	job[0].cpus = cpusOf(job[0].hosts, "128(x512),64")
	require.Equal(t, mpi.UnevenBlocks, dealing("true"))
}
