package watched

import (
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"strconv"
	"testing"

	"github.com/stretchr/testify/require"

	"halyard.example/kedge/internal/base/errcode"
)

// monthly is a job of one node whose program appends a row to "log" at each step, writes a set at each
// third, and moves the log to an archive at each seventh. Its watcher takes a save one stage at a time.
type monthly struct {
	*testing.T
	w           *watcher
	step, saved int
	marks       marks // of the checkpoint
	saving      int   // the set that has its spares, or 0
	committed   bool  // and is saved, but not released
	usersTurn   bool
}

const monthSteps, monthlySetEvery = 7, 3

func stepKey(step int) string { return byStep.key(strconv.Itoa(step)) }

func rowsOf(from, to int) (text string) {
	for step := from; step <= to; step++ {
		text += fmt.Sprintln(step, "row")
	}
	return text
}

func appendTo(t *testing.T, path, text string) {
	f, err := os.OpenFile(path, os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o640)
	require.NoError(t, err)
	_, err = f.WriteString(text)
	require.NoError(t, err)
	require.NoError(t, f.Close())
}

func textOf(path string) string {
	text, _ := os.ReadFile(path) // a missing file has no rows
	return string(text)
}

func inMemory(t *testing.T) {
	root, err := os.MkdirTemp("/dev/shm", "kedge-spares.") // a disk's syncs would take most of the time
	require.NoError(t, err)
	t.Cleanup(func() { os.RemoveAll(root) })
	t.Chdir(root)
}

// launch forgets all that the last watcher knew.
func (j *monthly) launch() error {
	w := newWatcher()
	w.Patterns, w.Run = Patterns{Restart: []string{"r.{step}"}, Output: []string{"log={step} "}}, fmt.Sprint("monthly-", rand.Int())
	w.processes, w.UsersTurn = func() []string { return nil }, j.usersTurn
	var err error
	w.matcher, err = w.compile()
	require.NoError(j, err)
	w.saved = &record{Patterns: savedPatterns{w.Restart, w.OutputFiles()}, Label: strconv.Itoa(j.saved), Marks: j.marks}
	require.NoError(j, os.WriteFile(w.sign("."), nil, 0o600))
	if j.w != nil {
		j.w.departures.close()
	}
	j.Cleanup(func() { w.departures.close() })
	j.w, j.step, j.saving, j.committed = w, j.saved, 0, false
	if _, err = w.prepare(order{Shared: []string{"."}}); err == nil {
		_, err = w.observe(stepKey(j.saved), nil)
	}
	return err
}

func (j *monthly) advance() {
	j.step++
	appendTo(j.T, "log", rowsOf(j.step, j.step))
	if j.step%monthlySetEvery == 0 {
		appendTo(j.T, fmt.Sprint("r.", j.step), "state")
	}
	if j.step%monthSteps == 0 {
		_, err := j.w.lookAround() // a month is longer than a listing
		require.NoError(j, err)
		require.NoError(j, os.Rename("log", fmt.Sprint("month.", j.step/monthSteps)))
	}
}

func (j *monthly) markAndKeep(set int, lengths map[string]int64) (against string, err error) {
	against, err = j.w.markOutputs(lengths)
	require.NoError(j, err)
	require.Empty(j, against)
	return j.w.rotations.cover(stepKey(set))
}

// save takes the next stage of a save.
func (j *monthly) save() {
	switch set := (j.step - 1) / monthlySetEvery * monthlySetEvery; {
	case j.committed:
		_, err := j.w.release(stepKey(j.saved), nil)
		require.NoError(j, err)
		j.saving, j.committed = 0, false
	case j.saving > 0:
		j.saved, j.marks, j.committed = j.saving, j.w.spares.marks, true
	case set > j.saved && exists("log"):
		found, err := j.w.findCuts(stepKey(set))
		require.NoError(j, err)
		against, err := j.markAndKeep(set, map[string]int64{"log": found.Cuts["log"].Offset})
		require.NoError(j, err)
		require.Empty(j, against)
		j.saving = set
	}
}

// flaw runs the job, and kills its program and its watcher together at random. It says what is wrong after a restore.
func (j *monthly) flaw(seed uint64, beforeLaunch func()) string {
	inMemory(j.T)
	r := rand.New(rand.NewPCG(seed, 0))
	for range 12 {
		if beforeLaunch(); j.launch() != nil {
			return "the restore is refused"
		} else if log := textOf("log"); log != rowsOf(j.saved-j.saved%monthSteps+1, j.saved) {
			return fmt.Sprintf("at step %d, the log is %q", j.saved, log)
		}
		for range r.IntN(24) {
			[]func(){j.advance, j.save}[r.IntN(2)]()
		}
		for month := 1; month <= j.step/monthSteps; month++ {
			if text := textOf(fmt.Sprint("month.", month)); text != rowsOf((month-1)*monthSteps+1, month*monthSteps) {
				return fmt.Sprintf("the month %d is %q", month, text)
			}
		}
	}
	return ""
}

func TestSavedRowsOutliveAMoveAtAnyStageOfASave(t *testing.T) {
	for seed := range uint64(20) {
		j := &monthly{T: t}
		require.Empty(t, j.flaw(seed, func() {}), "seed %d", seed)
		require.Positive(t, j.saved)
	}
}

func TestTheSparesAreNeeded(t *testing.T) {
	require.NotEmpty(t, (&monthly{T: t}).flaw(0, func() { require.NoError(t, os.RemoveAll(sparesName)) }))
}

// savedAtStep3 returns a job that has gone on to step 4.
func savedAtStep3(t *testing.T) *monthly {
	inMemory(t)
	j := &monthly{T: t}
	require.NoError(t, j.launch())
	for range 4 {
		j.advance()
	}
	for range 3 {
		j.save()
	}
	return j
}

func TestAnOutputBeginsAnewOnlyAtItsUsersWord(t *testing.T) {
	j := savedAtStep3(t)
	require.NoError(t, os.Remove("log"))
	for _, lost := range []string{j.w.spares.current("log").path, sparesName} {
		require.NoError(t, os.RemoveAll(lost))
		err := j.launch()
		require.Equal(t, errcode.Mismatch, errcode.CodeOf(err))
		require.ErrorContains(t, err, "make the file log.kedge-anew")
	}
	appendTo(t, "log.kedge-anew", "")
	require.Error(t, j.launch(), "no user has had a turn")
	for _, j.usersTurn = range []bool{true, false} {
		require.NoError(t, j.launch())
		require.NoFileExists(t, "log")
		require.NoFileExists(t, "log.kedge-anew")
		j.advance()
	}
}

func TestTheUsersWordGoesBeforeASpare(t *testing.T) {
	j := savedAtStep3(t)
	require.NoError(t, os.Rename("log", "archived"))
	appendTo(t, "log.kedge-anew", "")
	j.usersTurn = true
	require.NoError(t, j.launch())
	require.NoFileExists(t, "log")
}

func TestSparesLieAboveTheirDirectoryAndAreAlsoFoundInIt(t *testing.T) {
	inMemory(t)
	require.NoError(t, os.MkdirAll(filepath.Join("history", sparesName, "log"), private))
	appendTo(t, "history/log", rowsOf(1, 3))
	appendTo(t, filepath.Join("history", sparesName, "log", "of-0.7.0"), rowsOf(1, 3))
	m, _, err := markOf("history/log", stampOf("history/log").Bytes)
	require.NoError(t, err)
	s := &spares{of: map[string][]*spare{}}
	require.True(t, s.have("history/log", m))
	require.NoError(t, s.keep("history/log", stepKey(3), m))
	require.NoError(t, os.RemoveAll("history"))
	require.True(t, s.have("history/log", m))
}

func TestASpareIsPrivateAndComesBackWithItsOutputsRights(t *testing.T) {
	j := savedAtStep3(t)
	require.NoError(t, os.Remove("log"))
	require.NoError(t, j.launch())
	for path, mode := range map[string]os.FileMode{"log": 0o640, sparesName: 0o700} {
		info, err := os.Stat(path)
		require.NoError(t, err)
		require.Equal(t, mode, info.Mode().Perm())
	}
}

func TestASetIsNotSavedWithoutItsSpare(t *testing.T) {
	j := savedAtStep3(t)
	require.NoError(t, os.RemoveAll(sparesName))
	require.NoError(t, os.WriteFile(sparesName, nil, 0o600))
	against, err := j.markAndKeep(4, map[string]int64{"log": int64(len(rowsOf(1, 4)))})
	require.NoError(t, err)
	require.Contains(t, against, "keep a spare copy")
}

// On NFS, a file that another node has deleted cannot be read any more.
func TestASetIsNotSavedIfItsMovedOutputCannotBeRead(t *testing.T) {
	j := savedAtStep3(t)
	j.advance()
	j.advance()
	require.NoError(t, j.w.rotations.held["log"].Close())
	unreadable, err := os.OpenFile("log", os.O_WRONLY, 0)
	require.NoError(t, err)
	j.w.rotations.held["log"] = unreadable
	j.advance()
	against, err := j.markAndKeep(6, nil)
	require.NoError(t, err)
	require.Contains(t, against, "its rows could not be copied")
}
