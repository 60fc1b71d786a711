package watched

import (
	"crypto/rand"
	"fmt"
	"os"
	"path/filepath"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// hider returns the first watcher of a launch after the loss of a node.
func hider(t *testing.T, run string) *watcher {
	w := newWatcher()
	w.Patterns, w.Run = Patterns{Restart: []string{"r.{step}"}, Output: []string{"log*={step} "}}, run+rand.Text()
	var err error
	w.matcher, err = w.compile()
	require.NoError(t, err)
	w.takeCare([]string{"."})
	require.NoError(t, os.WriteFile(w.sign("."), nil, 0o600))
	t.Cleanup(func() { w.hiding.leave(w) })
	return w
}

func namesIn(t *testing.T, dir string) (names []string) {
	entries, err := os.ReadDir(dir)
	require.NoError(t, err)
	for _, e := range entries {
		names = append(names, e.Name())
	}
	return names
}

// Each case undoes the last changes of a hiding, as if its node had been lost before them.
func TestANameComesBackWhereverAKillLeavesIt(t *testing.T) {
	for _, usersLink := range []bool{false, true} {
		for undone := range 3 {
			t.Chdir(t.TempDir())
			appendTo(t, "rows", "1 row\n")
			require.NoError(t, map[bool]func(string, string) error{false: os.Link, true: os.Symlink}[usersLink]("rows", "log"))
			old := hider(t, "old")
			_, err := old.obey(t.Context(), order{Verb: hide})
			require.NoError(t, err)
			require.Equal(t, "1 row\n", textOf("log"))
			files := old.hiding.name
			for _, move := range [][2]string{{"log", filepath.Join(files, waitingLinks, "log")}, {placeOf(files, "log"), "log"}}[:undone] {
				require.NoError(t, os.Rename(move[0], move[1]))
			}
			old.hiding.end(false)
			old.removeSigns()

			next := hider(t, "next")
			_, err = revealEarlier(next, []string{"."})
			require.NoError(t, err)
			next.removeSigns()
			require.Empty(t, old.hiding.end(true)) // it has thawed
			require.Equal(t, "1 row\n", textOf("log"))
			require.Equal(t, usersLink, isLink("log"))
			require.Equal(t, []string{"log", "rows"}, namesIn(t, "."), "a link: %v, %d undone", usersLink, undone)
		}
	}
}

func TestOnlyTheLaunchsNodesReachAHiddenOutput(t *testing.T) {
	t.Chdir(t.TempDir())
	appendTo(t, "log.january", "1 row\n")
	appendTo(t, "log.february", "2 row\n")
	w := hider(t, "launch")
	_, err := w.obey(t.Context(), order{Verb: hide})
	require.NoError(t, err)
	require.False(t, isLink("log.january"), "it is finished")
	appendTo(t, "log.february", "3 row\n")
	require.NoError(t, os.Link("log.february", "a-copy-of-the-link"))

	require.NoError(t, os.Remove(w.hiding.pass(0)))
	require.ErrorIs(t, os.WriteFile("log.february", nil, 0o600), os.ErrNotExist)
	require.Error(t, w.hiding.checkAdmitted())
	require.Empty(t, w.hiding.end(true))
	require.Equal(t, "2 row\n3 row\n", textOf("log.february"))
}

func TestARowBetweenTheCutAndTheHidingEndsTheLaunch(t *testing.T) {
	t.Chdir(t.TempDir())
	appendTo(t, "log", "1 row\n2 row\n")
	w := hider(t, "launch")
	at, _, err := markOf("log", int64(len("1 row\n")))
	require.NoError(t, err)
	_, err = w.rewind(marks{"log": at})
	require.NoError(t, err)
	appendTo(t, "log", "stray\n")
	_, err = w.obey(t.Context(), order{Verb: hide})
	require.ErrorIs(t, err, errIntruder)
}

// `kedge run` and a watcher may each end a launch whose first watcher is still hiding its outputs.
func TestNoOutputIsLostIfALaunchEndsAsItHidesThem(t *testing.T) {
	const count = 20
	for round := range 40 {
		inMemory(t)
		for i := range count {
			appendTo(t, fmt.Sprint("log", i), rowsOf(1, i+1))
		}
		w := hider(t, "launch")
		var enders sync.WaitGroup
		for range 2 {
			enders.Go(func() {
				h := newHiding(w.Run, w.matcher, w.shared)
				for i := 0; i < 1000 && !isLink(fmt.Sprint("log", round%count)); i++ {
					time.Sleep(time.Microsecond)
				}
				h.end(true)
			})
		}
		_, _ = w.obey(t.Context(), order{Verb: hide}) // it may fail
		enders.Wait()
		w.hiding.leave(w)
		for i := range count {
			require.False(t, isLink(fmt.Sprint("log", i)))
			require.Equal(t, rowsOf(1, i+1), textOf(fmt.Sprint("log", i)))
		}
	}
}
