package compat_test

import (
	"bytes"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"halyard.example/kedge/internal/format/pb"
)

func (j *job) writeStates(text string) {
	for rank := range ranks {
		j.write(fmt.Sprint("restart/state", rank), text)
	}
}

// kept returns what the one file that matches holds.
func (j *job) kept(pattern string) string {
	j.t.Helper()
	found, err := fs.Glob(os.DirFS(j.dir), pattern)
	require.NoError(j.t, err)
	require.Len(j.t, found, 1)
	return j.read(found[0])
}

// lastToken is that of the dataset which was the last to be placed.
func (j *job) lastToken() string {
	return strings.Fields(strings.Split(j.read(".kedge-placed"), "\n")[1])[2]
}

func (j *job) rollBackTo(step int64) {
	for _, k := range j.list() {
		if k.Step == step {
			_, err := j.Do(j.t.Context(), &pb.Command{Verb: pb.Command_ROLLBACK, Id: k.Id})
			require.NoError(j.t, err)
			return
		}
	}
	require.Fail(j.t, "the step is not kept")
}

func TestSCRKeepsWhatIsInItsWay(t *testing.T) {
	t.Parallel()
	program := compile(t, "test/compat/testdata/counter.c", "scr")
	for name, story := range map[string]func(*testing.T, *job){
		"an edit of a checkpoint that the job has left": func(t *testing.T, j *job) {
			j.count(0, "2 fixed direct")
			j.writeStates("8")
			j.rollBackTo(1)
			require.Contains(t, j.count(1, "0 fixed direct"), "have been kept")
			require.Equal(t, "8", j.kept("restart/.kedge-kept/*/state2"))
		},
		"a stranger in a routed directory": func(t *testing.T, j *job) {
			j.write("restart/state1/notes", "mine")
			j.count(0, "2 fixed tree")
			j.requireNames("restart/state1/*", "restart/state1/data")
			require.Equal(t, "mine", j.kept("restart/.kedge-kept/*/state1/notes"))
		},
		"the only copy of a checkpoint that a run did not read": func(t *testing.T, j *job) {
			j = j.with("SCR_CACHE_BYPASS=1", "SCR_GLOBAL_RESTART=1")
			j.count(0, "5 fixed")
			j.count(0, "2 fixed unasked")
			require.Equal(t, "5", j.kept("restart/.kedge-kept/*/state0"))
		},
		"the user's link": func(t *testing.T, j *job) {
			j.write("restart/input", "0")
			link := filepath.Join(j.dir, "restart/state1")
			require.NoError(t, os.Symlink(filepath.Join(j.dir, "restart/input"), link))
			j.count(0, "1 fixed")
			require.Equal(t, "0", j.kept("restart/.kedge-kept/*/state1"))
		},
		"nothing, and no pin, while runs read their files": func(t *testing.T, j *job) {
			for start, setting := range []string{"SCR_FLUSH=1", "SCR_CACHE_BYPASS=0", "SCR_GLOBAL_RESTART=1", "SCR_CACHE_BYPASS=1"} {
				require.NotContains(t, j.with(setting).count(start, "1 fixed direct quit"), "kedge: ")
			}
			require.Empty(t, j.pinnedSteps())
			j.requireNames("restart/.kedge*")
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			story(t, newJob(t, program))
		})
	}
}

func TestSCRSharesAFileThatOneRankRoutes(t *testing.T) {
	t.Parallel()
	j := newJob(t, compile(t, "test/compat/testdata/counter.c", "scr"))
	require.NotContains(t, j.count(0, "3 fixed shared root quit"), "failed")
	j.count(3, "0 fixed shared root")
}

func TestSCRGoesOnFromAnOutputOnlyWhenTold(t *testing.T) {
	t.Parallel()
	j := newJob(t, compile(t, "test/compat/testdata/stamped_scr.c", "scr"), "SCR_CACHE_BYPASS=1")
	j.run("1", "1", "0", "0", "output")
	output, err := j.command("2", "0", "0", "0").CombinedOutput()
	require.Error(t, err)
	replace := fmt.Sprint("KEDGE_REPLACE=", j.list()[0].Id)
	require.Contains(t, string(output), replace)
	require.Contains(t, j.with("SCR_CURRENT=1.1", replace).run("3", "1", "0", "0"), "read 1.1+output")
}

func TestSCRForgetsOnlyOldWriters(t *testing.T) {
	t.Parallel()
	j := newJob(t, compile(t, "test/compat/testdata/counter.c", "scr"), "SCR_FLUSH=1")
	j.count(0, "1")
	table := bytes.NewBufferString(j.read(".kedge-placed"))
	for line := 1; line <= 100_000; line++ {
		fmt.Fprintf(table, "%x placed %x 0 1 1\n", line, 1+line/1000)
	}
	j.write(".kedge-placed", table.String())
	j.count(1, "1")
	require.Less(t, strings.Count(j.read(".kedge-placed"), "\n"), 70_000)
	j.rollBackTo(1)
	for rank := range ranks {
		j.write(fmt.Sprint("day1/state", rank), "6")
	}
	j.count(6, "0")
}

// Until release 0.3.0, .kedge-placed had a line of "placing TOKEN" or "placed TOKEN" for each checkpoint.
func TestSCRReadsTheListOfEarlierReleases(t *testing.T) {
	t.Parallel()
	program := compile(t, "test/compat/testdata/counter.c", "scr")
	for name, story := range map[string]func(*testing.T, *job){
		"an edit of the last one is read": func(t *testing.T, j *job) {
			j.count(0, "2 fixed")
			j.write(".kedge-placed", fmt.Sprintf("placing 1\nplaced 1\nplacing %s\nplaced %[1]s\n", j.lastToken()))
			j.writeStates("6")
			require.Contains(t, j.count(6, "0 fixed"), "has changed")
			j.count(6, "1 fixed")
		},
		"a later one's files are no edit": func(_ *testing.T, j *job) {
			j.count(0, "2 fixed")
			j.write(".kedge-placed", fmt.Sprintf("placed %s\nplacing 1\nplaced 1\n", j.lastToken()))
			j.writeStates("6")
			j.count(2, "0 fixed")
		},
		"a move is finished, even if the list is empty": func(_ *testing.T, j *job) {
			j = j.with("SCR_CACHE_BYPASS=1")
			j.count(0, "2 fixed direct stall")
			j.write(".kedge-placed", "placing "+j.lastToken()+"\n")
			j.count(2, "1 fixed direct stall")
			j.write(".kedge-placed", "")
			j.count(3, "0 fixed direct")
		},
		"it shows that the prefix has a campaign": func(t *testing.T, j *job) {
			j.write(".kedge-placed", "placing 1\nplaced 1\n")
			require.Contains(t, j.count(0, "1 fixed"), "Check the store")
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			story(t, newJob(t, program))
		})
	}
}

// Release 0.3.0 left links in `persistent`, and no notes.
func TestVeloCReadsTheLinksOfEarlierReleases(t *testing.T) {
	t.Parallel()
	j := newJob(t, compile(t, "test/compat/testdata/stamped_veloc.c", "veloc-client"), "VELOC_PERSISTENT=persistent")
	j.run("1", "2", "0", "0")
	require.NoError(t, os.RemoveAll(filepath.Join(j.dir, "persistent/.kedge-writers")))

	emptyStore := newJob(t, j.program, j.env...)
	emptyStore.dir = j.dir
	require.Equal(t, []string{"2.1", "2.1", "2.1"}, said(emptyStore.run("2", "0", "0", "0", "file"), "read"))

	j.write("restart/0/state1", "2.1+edit")
	require.ElementsMatch(t, []string{"2.1", "2.1+edit", "2.1"}, said(j.run("3", "0", "0", "0"), "read"))

	// Version 1's link leads to version 2's file, which is no newer than the link.
	for rank := range ranks {
		require.NoError(t, os.Chtimes(filepath.Join(j.dir, fmt.Sprint("restart/0/state", rank)), time.Unix(1, 0), time.Unix(1, 0)))
	}
	require.NoError(t, os.Remove(filepath.Join(j.dir, "persistent/model-1-2.dat")))
	require.Empty(t, said(emptyStore.run("4", "0", "0", "0", "file"), "read"))
}

func TestVeloCKeepsAChangeThatItDidNotRead(t *testing.T) {
	t.Parallel()
	j := newJob(t, compile(t, "test/compat/testdata/stamped_veloc.c", "veloc-client"), "VELOC_PERSISTENT=persistent")
	j.run("1", "2", "0", "0")
	j.write("restart/0/state1", "2.1+edit")
	j.rollBackTo(1)
	require.Equal(t, []string{"1.1", "1.1", "1.1"}, said(j.run("2", "1", "0", "0"), "read"))
	require.Equal(t, "2.1+edit", j.kept("restart/0/*.kedge-kept-*"))
}

func TestVeloCKeepsTheUsersLink(t *testing.T) {
	t.Parallel()
	j := newJob(t, compile(t, "test/compat/testdata/stamped_veloc.c", "veloc-client"), "VELOC_PERSISTENT=persistent")
	j.write("restart/0/input", "mine")
	require.NoError(t, os.Symlink("input", filepath.Join(j.dir, "restart/0/state1")))
	j.run("1", "1", "0", "0")
	require.Equal(t, "mine", j.kept("restart/0/state1.kedge-kept-*"))
}

func TestVeloCReportsANameThatIsNotSaved(t *testing.T) {
	t.Parallel()
	j := newJob(t, compile(t, "test/compat/testdata/veloc.c", "veloc-client"))
	require.Contains(t, j.run("lose_one_name"), "the latest version of ocean is not saved")
	require.Equal(t, "ice (with ocean 3)", j.list()[len(j.list())-1].Label)
	versions := j.list()[len(j.list())-1].Versions
	require.True(t, versions.Own == "ice" && versions.Has("ocean", 3), "%v", versions)
}
