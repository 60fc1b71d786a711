package watched

import (
	"os"
	"os/exec"
	"path/filepath"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

// A process keeps a restart file open for some time, on a clock of the test's own.
func TestTheWaitForARankThatIsSlowToDie(t *testing.T) {
	const nodeWait = 10 * time.Minute
	for name, c := range map[string]struct {
		ours  bool
		stays time.Duration
		want  string
	}{
		"it is waited for":  {true, nodeWait / 2, ""},
		"but not for ever":  {true, 2 * nodeWait, "a process of an earlier launch"},
		"a stranger is not": {false, nodeWait / 2, "a process outside this launch"},
	} {
		t.Run(name, func(t *testing.T) {
			dir := t.TempDir()
			file, err := os.Create(filepath.Join(dir, "r.1"))
			require.NoError(t, err)
			rank := exec.Command("sleep", "1000")
			if rank.Stdout = file; c.ours {
				rank.Env = []string{runVariable + "=" + dir + "-1"}
			}
			require.NoError(t, rank.Start())
			require.NoError(t, file.Close())
			w := &watcher{greeting: greeting{Run: dir + "-2", NodeWait: nodeWait}}
			w.matcher, err = Patterns{Restart: []string{filepath.Join(dir, "r.{step}")}}.compile()
			require.NoError(t, err)

			synctest.Test(t, func(t *testing.T) {
				end := sync.OnceFunc(func() { _, _ = rank.Process.Kill(), rank.Wait() })
				defer end()
				defer time.AfterFunc(c.stays, end).Stop()
				began := time.Now()
				if err := w.awaitLeavers(); c.want != "" {
					require.ErrorContains(t, err, c.want)
				} else {
					require.NoError(t, err)
					require.GreaterOrEqual(t, time.Since(began), c.stays)
				}
			})
		})
	}
}
