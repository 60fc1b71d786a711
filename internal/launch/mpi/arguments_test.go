package mpi

import (
	"errors"
	"os"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestRankOption(t *testing.T) {
	for args, want := range map[string]int{
		"-n 8 true": 8, "-n8 true": 8, "--ntasks=8 true": 8, "-l --ntasks 8 true -n 5": 8,
		"true -n 5": 0, "-l true -n 5": 0, "--job-name test -n 3 true": 3, "--ntasks-per-node=4 true": 0,
		"-n 2 true -n 9 : -n 4 false": 6,
	} {
		require.Equal(t, want, Srun.RankOption(strings.Fields(args)), args)
	}
	require.Equal(t, 8, Mpirun.RankOption(strings.Fields("-np 8 true")))
}

func TestAProgramKeepsItsArgumentsWhereverItIs(t *testing.T) {
	t.Chdir(t.TempDir())
	require.NoError(t, os.Mkdir("run", 0o700))
	require.NoError(t, errors.Join(os.WriteFile("here", nil, 0o700), os.WriteFile("run/there", nil, 0o700)))
	for l, commands := range map[Launcher][]string{
		Srun: {"-n 2 /elsewhere", "-n2 model", "-ln2 model", "-vn 2 -K1 model", "-n 2 --label model", "-A test --comment true -n 2 model", "-n 2 -- model",
			"--own 1 -n 2 --own here", "-n 2 --chdir=run --own ./there"},
		OpenMPI: {"-n 2 model", "-c 2 --oversubscribe here", "-np 2 --mca a b model", "-n 2 -wdir run --oversubscribe ./there"},
	} {
		for _, command := range commands {
			words := strings.Fields(command + " -m implicit -n 5")
			require.Equal(t, words[len(words)-5:], l.Programs(words)[0].Command, command)
			require.Equal(t, 2, l.RankOption(words), command)
		}
	}
}

func TestACountIsNoProgram(t *testing.T) {
	t.Chdir(t.TempDir())
	require.NoError(t, os.WriteFile("2", nil, 0o700))
	for _, l := range []Launcher{Mpirun, OpenMPI, OpenMPI5} {
		for _, args := range []string{"-np 1 a : -np 2 b", "-n 1 a : --n 2 b", "-N 2 -n 3 a", "-ppn 2 -n 3 a", "-npernode 2 -n 3 a"} {
			require.Equal(t, 3, l.RankOption(strings.Fields(args)), args)
		}
	}
}

func TestALauncherMayNotChooseHosts(t *testing.T) {
	for args, want := range map[string]bool{"-n 2 --hostfile h true": true, "--nodelist=a true": true, "-n 2 true --host x": false} {
		_, got := Srun.PlacesItself(strings.Fields(args))
		require.Equal(t, want, got, args)
	}
}

func TestAnOptionsValueIsNoProgram(t *testing.T) {
	for _, args := range []string{"--mca allow true -n 4 true -n 9", "-genv A true -n 4 true", "-n 4 -genv A=1 true -n 9", "-x env -n 4 true"} {
		require.Equal(t, 4, Mpirun.RankOption(strings.Fields(args)), args)
	}
}
