package compat_test

import (
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"halyard.example/kedge/internal/format/pb"
)

func TestSCR(t *testing.T) {
	t.Parallel()
	program := compile(t, "test/compat/testdata/scr.c", "scr")

	for name, env := range map[string][]string{"by default": nil, "when cached": {"SCR_CACHE_BYPASS=0"}} {
		t.Run("votes, output and restarts "+name, func(t *testing.T) {
			t.Parallel()
			j := newJob(t, program, env...)
			j.run("save_then_vote_against")
			j.loseNode()
			j.run("restart_from_day_three")
			require.Contains(t, j.run("ask_for_an_unknown_one"), "unknown was asked for")
			require.Equal(t, env != nil, strings.Contains(j.run("read_a_neighbours_file"), "with SCR_CACHE_BYPASS=0 no other is routed"))
		})
	}

	t.Run("a shared file", func(t *testing.T) {
		t.Parallel()
		j := newJob(t, program)
		j.run("share_a_file")
		j.run("restart_from_a_shared_file")
		require.Contains(t, newJob(t, program, "SCR_CACHE_BYPASS=0").run("share_a_file"), "SCR_CACHE_BYPASS=0 does not allow")
	})

	t.Run("SCR_PREFIX_SIZE", func(t *testing.T) {
		t.Parallel()
		newJob(t, program).run("keep_two_in_the_prefix")
	})

	for _, env := range []string{"SCR_FLUSH=0", "SCR_CACHE_BYPASS=0", "SCR_CACHE_BYPASS=1", "SCR_KEDGE_WAIT=0", "SCR_GLOBAL_RESTART=1", "SCR_CURRENT=old"} {
		t.Run("restarts within a run with "+env, func(t *testing.T) {
			t.Parallel()
			j := newJob(t, program, env)
			for rank := range ranks {
				j.write(fmt.Sprint("old/sub dir/rank", rank), fmt.Sprint(5+rank))
			}
			j.run("restart_within_a_run")
		})
	}

	t.Run("a checkpoint of the first release", func(t *testing.T) {
		t.Parallel()
		j := newJob(t, program)
		j.run("save_as_the_first_release")
		j.write("old/rank1", "9")
		require.Contains(t, j.with("SCR_CACHE_BYPASS=0").run("restart_from_the_first_release"), "old/rank1 differs")
		require.Equal(t, "9", j.read("old/rank1"))
		j.run("restart_from_the_first_release")
		require.Equal(t, "9", j.kept("old/.kedge-kept/*/rank1"))
		require.Equal(t, "72", j.read("old/rank2"))
	})

	t.Run("config and halt", func(t *testing.T) {
		t.Parallel()
		j := newJob(t, program, "JOB=42")
		j.write(".scrconf", "# site\r\n scr_checkpoint_interval = 3 # calls\r\n\r\nSCR_CACHE_BASE=/ssd/$JOB/${JOB}\r\nSTORE=/ssd  GROUP = NODE\tCOUNT=3\r\n")
		output := j.run("configure")
		require.Equal(t, 1, strings.Count(output, "no effect"))
		require.Contains(t, output, "checkpoints: CKPT SCR_JOB_NAME SCR_CACHE_BASE STORE\n")

		j.write(".scrconf", "SCR_CHECKPOINT_SECONDS=5 minutes\n")
		require.Contains(t, j.run("init_fails"), "with no unit")

		j.write(".scrconf", "")
		exit := j.startUntil(1, "run_until_halted")
		_, err := j.Do(t.Context(), &pb.Command{Verb: pb.Command_HALT})
		require.NoError(t, err)
		require.NoError(t, <-exit)
		require.EqualValues(t, 2, j.newestStep())
	})
}
