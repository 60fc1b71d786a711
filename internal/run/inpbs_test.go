package run

import (
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestUnderPBSTheEarlierOfTheDeadlineAndTheWallTimeCounts(t *testing.T) {
	bin := t.TempDir()
	const qstat = `echo '{"Jobs":{"1.s":{"stime":1000,"Resource_List":{"walltime":"00:01:00"}}}}'`
	require.NoError(t, os.WriteFile(filepath.Join(bin, "qstat"), []byte("#!/bin/sh\n"+qstat), 0o700))
	t.Setenv("PATH", bin)
	t.Setenv("PBS_NODEFILE", "nodes")
	t.Setenv("SLURM_JOB_ID", "")
	for given, want := range map[int64]int64{1030: 1030, 9000: 1060} {
		c := Config{Hosts: []string{"a"}, Deadline: time.Unix(given, 0)}
		require.NoError(t, c.takeFromPBS(t.Context(), func(Event) {}))
		require.Equal(t, want, c.Deadline.Unix())
	}
}
