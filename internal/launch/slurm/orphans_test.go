package slurm

import (
	"fmt"
	"os"
	"path/filepath"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"halyard.example/kedge/internal/launch/waits"
)

// Stand-ins for Slurm's commands answer as a controller does that is away at first.
func TestOnlyTheKilledSrunsStepsAreCancelled(t *testing.T) {
	bin := t.TempDir()
	here, err := os.Hostname()
	require.NoError(t, err)
	for name, script := range map[string]string{"scontrol": `printf "$STEPS"; exit $STATUS`, "scancel": `echo $3 >>"$0.log"`} {
		require.NoError(t, os.WriteFile(filepath.Join(bin, name), []byte("#!/bin/sh\n"+script), 0o700))
	}
	t.Setenv("PATH", bin)
	synctest.Test(t, func(t *testing.T) {
		answer := func(status, steps string) {
			t.Setenv("STATUS", status)
			t.Setenv("STEPS", steps)
		}
		o := newOrphans(Job{{id: "7"}}, func(error) {})
		defer o.close()
		answer("1", "")
		o.adopt([]int{20})
		require.False(t, o.await(t.Context(), waits.SlurmEvery/2))

		answer("0", fmt.Sprintf(`StepId=7.batch Name=batch SrunHost:Pid=(null):0
StepId=7.0 Name=kedge-agent SrunHost:Pid=%[1]s:201
StepId=7.1 Name=debugger SrunHost:Pid=not-%[1]s:20
StepId=7.2+0 Name=model SrunHost:Pid=%[1]s:20
`, here))
		require.True(t, o.await(t.Context(), time.Hour))

		answer("1", "Job step 7. not found\n")
		o.adopt([]int{20})
		require.True(t, o.await(t.Context(), time.Hour))
	})
	cancelled, err := os.ReadFile(filepath.Join(bin, "scancel.log"))
	require.NoError(t, err)
	require.Equal(t, "7.2\n", string(cancelled))
}
