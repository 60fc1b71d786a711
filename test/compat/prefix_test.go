package compat_test

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"halyard.example/kedge/internal/launch/local"
)

// count runs testdata/counter.c, checks the step at which all ranks start, and returns its output.
func (j *job) count(start int, args string) string {
	j.t.Helper()
	output := j.run(strings.Fields(args)...)
	require.EqualValues(j.t, start, field(j.t, output, "start", 10), output)
	return output
}

func (j *job) requireNames(pattern string, names ...string) {
	j.t.Helper()
	found, err := fs.Glob(os.DirFS(j.dir), pattern)
	require.NoError(j.t, err)
	require.Equal(j.t, names, found)
}

func (j *job) requireMode(name string, mode fs.FileMode) {
	j.t.Helper()
	info, err := os.Stat(filepath.Join(j.dir, name))
	require.NoError(j.t, err)
	require.Equal(j.t, mode, info.Mode().Perm(), name)
}

// TestSCRLosesNoWork follows a program's files in the prefix, and its restarts, through crashes and mistakes.
func TestSCRLosesNoWork(t *testing.T) {
	t.Parallel()
	program := compile(t, "test/compat/testdata/counter.c", "scr")
	for name, story := range map[string]func(*testing.T, *job){
		"a crash inside a checkpoint leaves the one before": func(t *testing.T, j *job) {
			j.count(0, "3 fixed shared tear")
			require.Equal(t, "222", j.read("restart/state0"))
			j.count(2, "1 fixed shared")
			j.requireNames("restart/*", "restart/state0")
		},
		"a move that a crash cut short is finished": func(t *testing.T, j *job) {
			for i, bypass := range []*job{j.with("SCR_CACHE_BYPASS=1"), j.with("SCR_FLUSH=1")} {
				bypass.count(2*i, "2 fixed stall")
				require.NotEqual(t, j.read("restart/state0"), j.read("restart/state1"))
				j.count(0, "0 unasked quit")
				require.Equal(t, fmt.Sprint(2*i+2), j.read("restart/state1"))
			}
		},
		"a run that did not restart replaces nothing": func(t *testing.T, j *job) {
			j.count(0, "3 fixed output")
			for _, words := range []string{"unasked", "reject"} {
				output := j.count(0, "1 fixed output "+words)
				require.Contains(t, output, "KEDGE_REPLACE=")
				require.Equal(t, "33", j.read("restart/state1")+j.read("output/state1"))
			}
			j.count(3, "0 fixed")
			all := j.list()
			j.with(fmt.Sprint("KEDGE_REPLACE=", all[len(all)-1].Id)).count(0, "1 fixed unasked")
			j.count(1, "0 fixed")
		},
		"a program that opens its restart by itself goes on": func(t *testing.T, j *job) {
			j.count(0, "2 fixed direct")
			require.NotContains(t, j.count(2, "1 fixed direct"), "failed")
			require.Contains(t, j.count(0, "1 fixed unasked"), "KEDGE_REPLACE=", "but not if it opens nothing")
			j.count(3, "0 fixed direct")
		},
		"a campaign in the prefix is continued or left alone": func(t *testing.T, j *job) {
			j.write(".scr/index.scr", "")
			for rank := range ranks {
				j.write(fmt.Sprint("restart/state", rank), "5")
			}
			require.Contains(t, j.count(0, "1 fixed"), "set SCR_CURRENT")
			require.Equal(t, "5", j.read("restart/state0"))
			named := j.with("SCR_CURRENT=day5")
			named.count(5, "2 fixed quit")
			named.count(7, "0 fixed")

			require.NoError(t, os.RemoveAll(filepath.Join(j.dir, ".scr")))
			otherStore := newJob(t, program)
			otherStore.dir = j.dir
			require.Contains(t, otherStore.count(0, "1 fixed"), "Check the store")
			require.Equal(t, "7", j.read("restart/state0"))
		},
		"an edit is read, and an older file is not": func(t *testing.T, j *job) {
			j = j.with("SCR_CACHE_BYPASS=0")
			j.count(0, "2 fixed")
			j.write("restart/state1", "x")
			require.Contains(t, j.count(0, "0 fixed"), "mend the files")
			for rank := range ranks {
				j.write(fmt.Sprint("restart/state", rank), "6")
			}
			require.Contains(t, j.count(6, "1 fixed quit"), "has changed")
			require.Equal(t, "6", j.read("restart/state1"))
			j.count(7, "0 fixed")
			require.Equal(t, "7", j.read("restart/state1"))
		},
		"a file that is damaged under its old size and time is not read": func(t *testing.T, j *job) {
			j.count(0, "2 fixed")
			path := filepath.Join(j.dir, "restart/state1")
			info, err := os.Stat(path)
			require.NoError(t, err)
			j.write("restart/state1", "9")
			require.NoError(t, os.Chtimes(path, info.ModTime(), info.ModTime()))
			j.count(2, "0 fixed")
			require.Equal(t, "9", j.kept("restart/.kedge-kept/*/state1"))
		},
		"a checkpoint that only Kedge holds is put in place": func(t *testing.T, j *job) {
			j.with("SCR_CACHE_BYPASS=0").count(0, "2 quit")
			j.requireNames("day*/state1")
			j.count(2, "1 quit")
			j.requireNames("day*/state1", "day2/state1", "day3/state1")
			require.Empty(t, j.pinnedSteps())
		},
		"flushes keep modes, trees and unrouted files": func(t *testing.T, j *job) {
			flushing := j.with("SCR_CACHE_BYPASS=0", "SCR_FLUSH=2")
			require.NotContains(t, flushing.count(0, "3 tree beside quit"), "failed")
			flushing.count(3, "2 tree beside")
			j.requireNames("day*/state1/*x", "day2/state1/data.index", "day4/state1/data.index", "day5/state1/data.index")
			for _, day := range []string{"day4", "day5"} {
				j.requireMode(day+"/state1", 0o700)
				j.requireMode(day+"/state1/data", 0o640)
			}
		},
		"the first checkpoint holds unrouted files": func(_ *testing.T, j *job) {
			j.count(0, "1 beside")
			j.dir = j.t.TempDir()
			j.count(1, "0 beside")
		},
		"a named checkpoint is gone back to once": func(t *testing.T, j *job) {
			j.count(0, "3")
			named := j.with("SCR_CURRENT=day2")
			require.Contains(t, named.count(2, "0"), "went back")
			require.Equal(t, []int64{3}, j.pinnedSteps())
			named.count(2, "2 quit")
			named.count(4, "0")
		},
		"a rejected checkpoint that is durable gives way only by a setting": func(t *testing.T, j *job) {
			j.count(0, "3")
			j.drain()
			require.Contains(t, j.count(0, "0 reject"), "KEDGE_PAST_DURABLE=1")
			j.with("KEDGE_PAST_DURABLE=1").count(2, "0 reject")
			require.Equal(t, []int64{3}, j.pinnedSteps())
			j.with("SCR_CURRENT=day3").count(3, "0")
		},
		"a checkpoint that later ones overwrote is not offered": func(t *testing.T, j *job) {
			j = j.with("SCR_CACHE_BYPASS=1")
			j.count(0, "2 fixed shared")
			require.Equal(t, "day1 (only at its own paths)", j.list()[0].Label)
			require.Contains(t, j.with("SCR_CURRENT=day1").count(0, "0 fixed shared"), "no longer belongs to day1")
			j.with("SCR_CURRENT=day2").count(2, "0 fixed shared")
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			story(t, newJob(t, program))
		})
	}
}

func TestSCRFallsBackBeforeAnythingIsDurable(t *testing.T) {
	t.Parallel()
	j := newJobOn(t, local.Config{PlainStore: true}, compile(t, "test/compat/testdata/counter.c", "scr"))
	// No drain can make its directory until the job has chosen to go back. The rollback then needs the store.
	obstacle := filepath.Join(j.StoreDir(), "checkpoints")
	require.NoError(t, os.WriteFile(obstacle, nil, 0o600))
	j.count(0, "3 quit")
	kept, cleared := j.list(), make(chan error, 1)
	go func() {
		_, err := j.AwaitEvent(t.Context(), "rollback", kept[len(kept)-1].Id+1)
		cleared <- errors.Join(err, os.Remove(obstacle))
	}()
	j.count(2, "0 reject quit")
	require.NoError(t, <-cleared)
	require.Equal(t, []int64{3}, j.pinnedSteps())
	j.count(2, "0 quit")
}
