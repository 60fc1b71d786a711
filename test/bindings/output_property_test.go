package bindings_test

import (
	"errors"
	"fmt"
	"io/fs"
	"math/rand/v2"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"halyard.example/kedge/client"
	"halyard.example/kedge/internal/adapt/outputs"
	"halyard.example/kedge/internal/format/pb"
	"halyard.example/kedge/internal/launch/local"
	"halyard.example/kedge/internal/launch/local/localtest"
)

// meddledJob has one output, whose name its user, and other runs, keep changing. See journal/where-saved-rows-are.md.
type meddledJob struct {
	outputJob
	random *rand.Rand
	given  bool // it is a file of --output
	roll   string

	saved string   // the rows of the newest checkpoint
	notes []string // the files that the user has put at the name, and not taken away
	rows  int
	story []string
	stale []*outputRun // runs that were never told of their end
}

func (j *meddledJob) tell(what string) { j.story = append(j.story, what) }

func (j *meddledJob) chance(oneIn int) bool { return j.random.IntN(oneIn) == 0 }

func (j *meddledJob) newRow() string {
	j.rows++
	return fmt.Sprintf("row %d%s\n", j.rows, strings.Repeat(".", j.random.IntN(2)*j.random.IntN(40000)))
}

func (j *meddledJob) keeper() *outputs.Guard {
	var given []string
	if j.given {
		given = []string{j.name}
	}
	k, err := outputs.New(j.roll, given)
	require.NoError(j.t, err)
	k.Observe("", &pb.Status{Outputs: j.saved != ""})
	return k
}

// forgetNote comes before anything but Kedge changes what has the name.
func (j *meddledJob) forgetNote() {
	if text, _ := os.ReadFile(j.name); len(j.notes) > 0 && strings.HasPrefix(string(text), j.notes[len(j.notes)-1]) {
		j.notes = j.notes[:len(j.notes)-1]
	}
}

// meddle may find no file, and then does nothing.
func (j *meddledJob) meddle() {
	other := filepath.Join(j.t.TempDir(), "other")
	switch j.random.IntN(6) {
	case 0:
		j.tell("deleted")
		j.forgetNote()
		_ = os.Remove(j.name)
	case 1:
		j.tell("moved")
		j.forgetNote()
		_ = os.Rename(j.name, other)
	case 2:
		j.tell("emptied")
		j.forgetNote()
		_ = os.Truncate(j.name, 0)
	case 3:
		j.tell("replaced")
		j.forgetNote()
		j.notes = append(j.notes, "the user's "+j.newRow())
		require.NoError(j.t, errors.Join(appendTo(other, j.notes[len(j.notes)-1]), os.Rename(other, j.name)))
	case 4:
		j.tell("a second kedge run")
		second := j.keeper()
		if second.SetAside(j.t.Context(), 1, outputs.Epoch{}) == nil && j.chance(2) {
			require.NoError(j.t, second.PutInPlace(j.t.Context(), "second", outputs.Epoch{}))
		}
	case 5:
		j.tell("old ranks thaw")
		for _, old := range j.stale {
			if !j.given {
				_ = appendTo(old.path, "stray\n")
			}
			_ = old.Close()
		}
		j.stale = nil
	}
}

// launch resumes the job, which must then have just the saved rows, and adds some.
func (j *meddledJob) launch(run string) {
	t, keeper := j.t, j.keeper()
	if !j.given && j.chance(3) {
		keeper = nil
	}
	j.tell(fmt.Sprintf("\nlaunched (by kedge run: %t)", keeper != nil))
	require.NoError(t, keeper.SetAside(t.Context(), 1, outputs.Epoch{}))
	t.Setenv("KEDGE_OUTPUT_ROLL", "")
	for _, variable := range keeper.Env() {
		name, value, _ := strings.Cut(variable, "=")
		t.Setenv(name, value)
	}
	k, err := client.Open(client.Options{Run: run, Size: 1, Socket: j.cluster.Socket(0)})
	require.NoError(t, err)
	t.Cleanup(func() { _ = k.Close() }) // a later run may have replaced it
	r := (&outputRun{Client: k, t: t}).name(j.name).restore()

	written, undisturbed := j.work(r)
	if j.chance(3) {
		j.tell("killed")
		j.stale = append(j.stale, r)
		return
	}
	j.tell("closed")
	err = errors.Join(r.Close(), keeper.PutInPlace(t.Context(), run, outputs.Epoch{}))
	if undisturbed {
		require.NoError(t, err)
		text, err := os.ReadFile(j.name)
		require.NoError(t, err)
		require.True(t, string(text) == written, "the finished output is not an unbroken run's")
	}
}

// work meddles only just after a save, since no rule covers rows that the user deletes before any checkpoint has seen them.
func (j *meddledJob) work(r *outputRun) (written string, undisturbed bool) {
	written, undisturbed = j.saved, true
	for range j.random.IntN(4) {
		row := j.newRow()
		err := appendTo(r.path, row)
		if written += row; err == nil {
			err = r.Checkpoint(1, client.Required)
		}
		if err == nil {
			_, err = r.Wait(client.Saved, client.Forever)
		}
		if err != nil {
			require.False(j.t, undisturbed, err)
			return written, false
		}
		j.tell("saved")
		if j.saved = written; j.chance(3) {
			j.meddle()
			undisturbed = false
		}
	}
	if row := j.newRow(); undisturbed && j.chance(2) {
		r.add(row)
		written += row
	}
	return written, undisturbed
}

func (j *meddledJob) isKept(text string) (kept bool) {
	require.NoError(j.t, filepath.WalkDir(filepath.Dir(j.name), func(path string, _ fs.DirEntry, err error) error {
		all, _ := os.ReadFile(path) // it may be no file
		kept = kept || strings.Contains(string(all), text)
		return err
	}))
	return kept
}

func TestSavedRowsOutliveAnyMeddlingWithTheirName(t *testing.T) {
	for seed := range uint64(4) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			j := &meddledJob{
				outputJob: outputJob{t, localtest.Up(t, local.Config{Nodes: 2}), filepath.Join(t.TempDir(), "out")},
				random:    rand.New(rand.NewPCG(seed, 0)), given: seed%2 == 1, roll: t.TempDir(),
			}
			defer func() { t.Log(strings.Join(j.story, ", ")) }()
			for launch := range 30 {
				j.launch(fmt.Sprint("launch-", seed, "-", launch))
				for j.saved != "" && j.chance(2) {
					j.meddle()
				}
				for _, note := range j.notes {
					require.True(t, j.isKept(note), "a file of the user's has gone: %.20s", note)
				}
			}
		})
	}
}
