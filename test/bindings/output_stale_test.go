package bindings_test

import (
	"crypto/rand"
	"errors"
	"fmt"
	"os"
	"slices"
	"strings"
	"sync"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"halyard.example/kedge/client"
)

// The first run is never told that it has been replaced. Whatever it does then may fail.
func TestAReplacedRunCannotReachTheOutput(t *testing.T) {
	for name, stray := range map[string]func(j outputJob, old *outputRun, held *os.File){
		"by a descriptor": func(_ outputJob, _ *outputRun, held *os.File) { _, _ = held.WriteString("stray\n") },
		"by its path":     func(_ outputJob, old *outputRun, _ *os.File) { _ = os.WriteFile(old.path, []byte("stray\n"), 0o600) },
		"by a restore":    func(_ outputJob, old *outputRun, _ *os.File) { _, _ = old.Restore() },
		"by withdrawing":  func(j outputJob, old *outputRun, _ *os.File) { _ = old.Unprotect(j.name) },
		"by a new path": func(j outputJob, old *outputRun, _ *os.File) {
			for range 2 {
				_, _ = old.OutputPath(j.name)
				_ = appendTo(old.path, "stray\n")
			}
		},
	} {
		t.Run(name, func(t *testing.T) {
			j := newOutputJob(t)
			old := j.resume().add("1\n").save().add("2\n")
			// A descriptor of this process for the old file would have the next restore refused.
			require.NoError(t, os.Link(old.path, j.name+"-held"))
			held, err := os.OpenFile(j.name+"-held", os.O_WRONLY|os.O_APPEND, 0)
			require.NoError(t, err)
			defer held.Close()
			r := j.resume().add("2\n")
			stray(j, old, held)
			_ = old.Close()
			wantText(t, j.name, "1\n2\n")
			r.add("3\n").save().end()
			require.Equal(t, "1\n2\n3\n", j.files()["out"])
		})
	}
}

func TestAReplacedRunCannotBeginAnOutputThatItsSuccessorHas(t *testing.T) {
	j := newOutputJob(t)
	old := j.open().restore().save()
	r := j.open().restore().name(j.name).add("1\n")
	if path, err := old.OutputPath(j.name); err == nil {
		require.NoError(t, appendTo(path, "stray\n"))
		require.ErrorIs(t, old.Close(), client.ErrSystem)
	}
	wantText(t, j.name, "1\n")
	r.add("2\n").save().end()
	require.Equal(t, "1\n2\n", j.files()["out"])
}

// The later run has named its output, but has yet to reach the leader, when the earlier one takes that output over.
func TestARunLeavesTheFileOfALaterOneAlone(t *testing.T) {
	j := newOutputJob(t)
	earlier := j.open().restore()
	k, err := client.Open(client.Options{Run: rand.Text(), Size: 1, Socket: j.cluster.Socket(1)})
	require.NoError(t, err)
	later := (&outputRun{Client: k, t: t}).name(j.name)
	earlier.name(j.name).add("1\n")
	later.add("header\n").restore().add("1\n").end()
	wantText(t, j.name, "header\n1\n")
}

func TestRanksShareAnOutputUntilTheLastHasClosed(t *testing.T) {
	const size = 4
	j := newOutputJob(t)
	var ranks []*outputRun
	together := func(call func(k *outputRun) error) {
		var all sync.WaitGroup
		for _, r := range ranks {
			all.Go(func() { assert.NoError(t, call(r)) })
		}
		all.Wait()
	}
	var want []string
	for launch := range 3 {
		run := rand.Text()
		ranks = nil
		for rank := range size {
			k, err := client.Open(client.Options{Run: run, Rank: rank, Size: size, Socket: j.cluster.Socket(rank % 2)})
			require.NoError(t, err)
			t.Cleanup(func() { _ = k.Close() }) // a later run may have replaced it
			ranks = append(ranks, (&outputRun{Client: k, t: t}).name(j.name))
		}
		together(func(r *outputRun) error {
			if _, err := r.Restore(); err != nil && !errors.Is(err, client.ErrNone) {
				return err
			}
			return appendTo(r.path, fmt.Sprintln(launch))
		})
		together(func(r *outputRun) error {
			if err := r.Checkpoint(int64(launch), client.Required); err != nil {
				return err
			}
			_, err := r.Wait(client.Saved, client.Forever)
			return err
		})
		want = append(want, slices.Repeat([]string{fmt.Sprintln(launch)}, size)...)
		ranks[1].add("late\n")
	}
	for _, r := range ranks {
		r.add("end\n").end()
	}
	require.Equal(t, map[string]string{"out": strings.Join(want, "") + "late\n" + strings.Repeat("end\n", size), "out.cut-1": "late\n", "out.cut-2": "late\n"}, j.files())
}
