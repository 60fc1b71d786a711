package launch

import (
	"errors"
	"os"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestRankOption(t *testing.T) {
	for args, want := range map[string]int{
		"-n 8 true": 8, "-n8 true": 8, "--ntasks=8 true": 8, "-l --ntasks 8 true -n 5": 8,
		"true -n 5": 0, "-l true -n 5": 0, "--job-name test -n 3 true": 3, "--ntasks-per-node=4 true": 0,
		"-n 2 true -n 9 : -n 4 false": 6,
	} {
		require.Equal(t, want, srun.rankOption(strings.Fields(args)), args)
	}
	require.Equal(t, 8, mpirun.rankOption(strings.Fields("-np 8 true")))
}

func TestAProgramKeepsItsArgumentsWhereverItIs(t *testing.T) {
	t.Chdir(t.TempDir())
	require.NoError(t, os.Mkdir("run", 0o700))
	require.NoError(t, errors.Join(os.WriteFile("here", nil, 0o700), os.WriteFile("run/there", nil, 0o700)))
	for l, commands := range map[launcher][]string{
		srun: {"-n 2 /elsewhere", "-n2 model", "-ln2 model", "-vn 2 -K1 model", "-n 2 --label model", "-A test --comment true -n 2 model", "-n 2 -- model",
			"--own 1 -n 2 --own here", "-n 2 --chdir=run --own ./there"},
		openMPI: {"-n 2 model", "-c 2 --oversubscribe here", "-np 2 --mca a b model", "-n 2 -wdir run --oversubscribe ./there"},
	} {
		for _, command := range commands {
			words := strings.Fields(command + " -m implicit -n 5")
			require.Equal(t, words[len(words)-5:], l.programs(words)[0].command, command)
			require.Equal(t, 2, l.rankOption(words), command)
		}
	}
}

func TestACountIsNoProgram(t *testing.T) {
	t.Chdir(t.TempDir())
	require.NoError(t, os.WriteFile("2", nil, 0o700))
	for _, l := range []launcher{mpirun, openMPI, openMPI5} {
		for _, args := range []string{"-np 1 a : -np 2 b", "-n 1 a : --n 2 b", "-N 2 -n 3 a", "-ppn 2 -n 3 a", "-npernode 2 -n 3 a"} {
			require.Equal(t, 3, l.rankOption(strings.Fields(args)), args)
		}
	}
}

func TestALauncherMayNotChooseHosts(t *testing.T) {
	for args, want := range map[string]bool{"-n 2 --hostfile h true": true, "--nodelist=a true": true, "-n 2 true --host x": false} {
		_, got := srun.placesItself(strings.Fields(args))
		require.Equal(t, want, got, args)
	}
}

func TestParseHosts(t *testing.T) {
	hosts, err := ParseHosts("\uFEFF# rack 1\r\n a slots=4\r\n\r\nb:8\nb\t4 \r\n\"c.example\",, # spare\n", "d[1,2], a")
	require.NoError(t, err)
	require.Equal(t, []string{"a", "b", "c.example", "d1", "d2"}, hosts)
	for _, bad := range []string{"", "# none\n", "-v", "a$b", "a,4", "4"} {
		_, err := ParseHosts("", bad)
		require.Error(t, err, bad)
	}
	for _, racks := range []string{"n[1-4] rack1", "n1,rack1\nn2,rack2", "n1;rack1", "n1\track1\tslots=4", "n1 rack1 4"} {
		_, err := ParseHosts(racks, "")
		require.ErrorContains(t, err, `"rack1" after`, racks)
	}
	_, err = ParseHosts("", "n1 rack1\nn2 rack2")
	require.ErrorContains(t, err, "--topology")
}

func TestParseDeadline(t *testing.T) {
	now := time.Date(2030, 1, 31, 12, 0, 0, 0, time.UTC)
	for _, text := range []string{"6h", "06:00:00", "0.25d", " 5H 60m ", "2030-01-31T18:00", "2030-01-31 18:00:00", "2030-01-31T19:00:00+01:00"} {
		at, err := ParseDeadline(text, now)
		require.NoError(t, err, text)
		require.Equal(t, 6*time.Hour, at.Sub(now), text)
	}
	for text, want := range map[string]string{"11:30": "neither", "-1h": "neither", "0s": "passed", "2029-01-01T00:00": "passed"} {
		_, err := ParseDeadline(text, now)
		require.ErrorContains(t, err, want)
	}
}
