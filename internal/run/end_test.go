package run

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestAPanicEndsARunAsAnErrorDoes(t *testing.T) {
	events := filepath.Join(t.TempDir(), "events")
	c := Config{Command: []string{"true"}, Store: filepath.Join(t.TempDir(), "none"), Notify: "echo $KEDGE_EVENT >" + events, Hosts: []string{"a"}, Shell: []string{"true"}}
	t.Setenv("PBS_NODEFILE", events) // which has the run say something at once
	t.Setenv("PATH", "/bin:/usr/bin")
	first := true
	c.OnEvent = func(Event) {
		if first {
			first = false
			panic("planted")
		}
	}
	_, err := Run(t.Context(), c)
	require.ErrorContains(t, err, "a bug in Kedge: planted")
	told, err := os.ReadFile(events)
	require.NoError(t, err)
	require.Equal(t, "cannot-start\n", string(told))
}
