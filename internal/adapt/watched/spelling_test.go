package watched

import (
	"maps"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestEachFileOfACheckpointFollowsItsOwnPattern(t *testing.T) {
	t.Chdir(t.TempDir())
	for done, marker := range map[string]string{"old/done.{step}": "old/done.4", "b/done.{step}": "b/done.4"} {
		m, err := Patterns{Restart: []string{"a/ocn.{step}", "b/ice.{step}"}, Done: done, Output: []string{"old/log={step} ", "a/trace={step} "}}.compile()
		require.NoError(t, err)
		r := record{
			Patterns: savedPatterns{Restart: []string{"old/ocn.{step}", "old/ice.{step}"}, Output: []string{"old/log", "old/trace"}},
			Slices:   []slice{{Path: "old/ocn.4"}, {Path: "old/ice.4"}, {Path: "old/done.4", Marker: true}},
			Marks:    marks{"old/log": {}, "old/trace": {}},
		}
		r.respell(m)
		require.Equal(t, []string{"a/ocn.4", "b/ice.4", marker}, []string{r.Slices[0].Path, r.Slices[1].Path, r.Slices[2].Path})
		require.Equal(t, []string{"a/trace", "old/log"}, slices.Sorted(maps.Keys(r.Marks)))
	}
}
