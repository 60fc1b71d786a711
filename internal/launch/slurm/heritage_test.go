package slurm

import (
	"os"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestOnlyWholeWordsThatWereAddedAgainAreTakenBack(t *testing.T) {
	for _, c := range []struct {
		name, was, now string
		undone         bool
	}{
		{"OPTS", " -x", " -x -x", true},
		{"LIST", "/opt/bin:/bin", "/opt/bin:/opt/bin:/bin", true},
		{"LIST", "/opt", "/opt:/opt", true},
		{"LIST", "/job1:/bin", "/job2:/job1:/bin", false},
		{"LIST", "/opt/bin:/bin", "/opt:/opt/bin:/bin", false},
		{"YEAR", "1", "11", false},
		{"SLURM_JOB_CPUS_PER_NODE", "4", "4,4", false},
	} {
		_, described, _ := strings.Cut(describeValues([]string{c.name + "=" + c.was}), "=")
		t.Setenv(valuesVariable, described)
		t.Setenv(c.name, c.now)
		require.Equal(t, c.undone, len(undoRepeats()) == 1, c)
		require.Equal(t, map[bool]string{true: c.was, false: c.now}[c.undone], os.Getenv(c.name))
	}
}
