package bindings_test

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"halyard.example/kedge/internal/launch/local"
	"halyard.example/kedge/internal/launch/local/localtest"
)

func (r *outputRun) finish(name string) *outputRun {
	require.NoError(r.t, r.Unprotect(name))
	return r
}

// Each run but the last dies before it saves again.
func TestAFinishedOutputThatWasMovedAwayBeginsEmptyInEachRun(t *testing.T) {
	j := newOutputJob(t)
	r := j.resume().add("1\n").save().finish(j.name).save()
	require.NoError(t, os.Rename(j.name, filepath.Join(t.TempDir(), "archived")))
	r.name(j.name).add("2\n")
	j.open().restore().name(j.name).add("2\n").finish(j.name)
	j.open().restore().name(j.name).add("2\n").end()
	wantText(t, j.name, "2\n")
}

func TestAFinishedOutputGoesOnThoughALostRunHasArchivedIt(t *testing.T) {
	j := newOutputJob(t)
	j.resume().add("1\n").save().finish(j.name).save().name(j.name).add("2\n").finish(j.name)
	require.NoError(t, os.Rename(j.name, filepath.Join(t.TempDir(), "archived")))
	j.open().restore().name(j.name).add("2\n").end()
	wantText(t, j.name, "1\n2\n")
}

func TestARestoreCutsWhatALostRunAddedToAFinishedOutput(t *testing.T) {
	j := newOutputJob(t)
	j.resume().add("1\n").save().finish(j.name).save().name(j.name).add("2\n")
	j.open().restore().end()
	require.Equal(t, map[string]string{"out": "1\n", "out.cut-1": "2\n"}, j.files())
}

func TestARestoreLeavesTheUsersChangesToAFinishedOutput(t *testing.T) {
	j := newOutputJob(t)
	j.resume().add("1\n").save().finish(j.name).save().end()
	require.NoError(t, os.WriteFile(j.name, []byte("edited\n"), 0o600))
	j.open().restore().save().end()
	require.Equal(t, map[string]string{"out": "edited\n"}, j.files())
}

func TestAnOutputThatIsRotatedUnderOneNameGoesBackToItsCheckpoint(t *testing.T) {
	j := newOutputJob(t)
	r := j.resume().add("1\n").save().add("2\n").finish(j.name)
	require.NoError(t, os.Rename(j.name, filepath.Join(t.TempDir(), "archived")))
	r.name(j.name).add("3\n")
	j.resume().end()
	wantText(t, j.name, "1\n")
}

func TestASecondRestoreForgetsWhatWasFinishedSinceTheCheckpoint(t *testing.T) {
	j := newOutputJob(t)
	j.open().restore().save().name(j.name).add("1\n").finish(j.name).restore().name(j.name).add("1\n").end()
	wantText(t, j.name, "1\n")
}

func TestANameThatMovesToAnotherDirectoryFinishesItsFirstFile(t *testing.T) {
	j := outputJob{t, localtest.Up(t, local.Config{Nodes: 2}), "out"}
	first, r := t.TempDir(), j.open().restore()
	for _, directory := range []string{first, t.TempDir(), first} {
		t.Chdir(directory)
		r.name("out").add("row\n").save()
	}
	r.end()
	wantText(t, "out", "row\nrow\n")
}
