package launch_test

import (
	"fmt"
	"path/filepath"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"halyard.example/kedge/internal/lab/ocean"
	"halyard.example/kedge/internal/launch/local/localtest"
	"halyard.example/kedge/test/testenv"
)

func TestOneMachineNeedsOnlyAStore(t *testing.T) {
	t.Parallel()
	for _, launcher := range []string{"", "mpirun -n 3"} {
		t.Run(launcher, func(t *testing.T) {
			t.Parallel()
			if launcher != "" {
				testenv.Need(t, "openmpi-bin")
			}
			dir := localtest.Dir(t)
			store := testenv.NewStore(t, dir, "store")
			// The agent's directory is named only to keep the test's files together.
			command := append(words("run --store", store, "--agent=--dir="+filepath.Join(dir, "disk"), "--"), words(launcher)...)
			j := start(t, command, model(t))
			j.awaitSave(1)
			twin := start(t, command, model(t))
			twin.wantExit(10)
			require.Contains(t, twin.said(), "another `kedge run` has a job")
			require.NoError(t, j.cmd.Process.Signal(syscall.SIGINT))
			end := j.wantStopped(store)

			j = start(t, command, model(t, fmt.Sprint("--steps=", end.Step+40)))
			j.wantExit(0)
			require.Regexp(t, fmt.Sprintf(`resumed from checkpoint \d+ \(step %d\), taken \S+ ago`, end.Step), j.said())
			j.wantExact(j.events.Last(ocean.Finished))
		})
	}
}
