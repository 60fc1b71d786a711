package campaign

import (
	"encoding/json"
	"fmt"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"halyard.example/kedge/internal/base/errcode"
	"halyard.example/kedge/test/testenv"
)

// smoke runs the smallest campaign. Its allocations are so long that no time limit ends one.
func smoke(t *testing.T, system string) (*Result, error) {
	t.Parallel()
	if exec.Command("unshare", "--net", "true").Run() != nil {
		t.Skip("needs root")
	}
	records := t.TempDir()
	args := "bench campaign --schedule smoke --nodes 4 --racks 4 --size 500kB --scale 1000 --allocation-time 240h --interval 10m --json"
	cmd := exec.CommandContext(t.Context(), program(t), append(strings.Fields(args), "--records", records, system)...)
	cmd.Stderr = t.Output()
	out, failure := cmd.Output()
	logs, err := filepath.Glob(filepath.Join(records, "*", "job.log"))
	require.NoError(t, err)
	for _, path := range logs {
		log, err := os.ReadFile(path)
		require.NoError(t, err)
		t.Logf("%s", log)
	}
	var results []*Result
	require.NoError(t, json.Unmarshal(out, &results), failure)
	require.Len(t, results, 1)
	return results[0], failure
}

func program(t *testing.T) string { return filepath.Join(testenv.Prefix(t), "bin", "kedge") }

func TestKedgeGetsThroughAFaultAndAChangeOfAllocation(t *testing.T) {
	r, err := smoke(t, "kedge")
	require.NoError(t, err)
	require.Len(t, r.Digest, 16)
	require.Equal(t, r.UnbrokenDigest, r.Digest)
	require.Empty(t, r.Acts)
	require.Len(t, r.Faults, 2)
	require.NotEmpty(t, r.Recoveries)
	require.Positive(t, r.Steps, "the last allocation has resumed from the store")
	require.Positive(t, r.Causes[Noticing].Seconds)
	require.GreaterOrEqual(t, r.Causes[FirstSetUp].Seconds, 0.9*r.Site.scaled(r.Scale).SetUp.Seconds())
	require.InDelta(t, 100*(1-float64(r.Steps)*r.StepSeconds/r.WallSeconds), r.Lost.Wall, 1e-3)
	require.NoError(t, WriteText(io.Discard, []*Result{r}))

	words := append(strings.Fields(r.Plan)[1:], "--node-failure", "0", "--work", "10m") // on a busy machine, its own rate is hopeless
	out, err := exec.CommandContext(t.Context(), program(t), words...).CombinedOutput()
	require.NoError(t, err, "%s", out)
}

func TestRestartFilesWaitForTheStore(t *testing.T) {
	r, err := smoke(t, "files")
	require.NoError(t, err)
	require.Positive(t, r.Steps)
	store := r.Site.scaled(r.Scale).Store.Seconds()
	require.Greater(t, r.Causes[Stopping].Seconds, 0.9*store)
	require.Greater(t, r.Causes[FirstRestore].Seconds+r.Causes[FirstSetUp].Seconds, 0.9*store)
}

func TestOneWrongBitInARestoreFailsTheCampaign(t *testing.T) {
	genuine, planted := testenv.Prefix(t), t.TempDir()
	require.NoError(t, os.Mkdir(filepath.Join(planted, "include"), 0o700))
	for _, dir := range []string{"bin", "lib"} {
		require.NoError(t, os.Symlink(filepath.Join(genuine, dir), filepath.Join(planted, dir)))
	}
	header := fmt.Sprintf(`#include "%s/include/kedge_mpi.h"
#define kedge_restore(k, info) ({ int c = kedge_restore(k, info); if (rank == 2 && c == KEDGE_OK) words[progress.step] ^= 1u << 20; c; })
`, genuine)
	require.NoError(t, os.WriteFile(filepath.Join(planted, "include", "kedge_mpi.h"), []byte(header), 0o600))
	r, err := smoke(t, "kedge:"+planted)
	require.Error(t, err)
	require.NotEqual(t, r.UnbrokenDigest, r.Digest)
}

func TestASeedFixesTheFaults(t *testing.T) {
	for _, name := range []string{"ordinary", "hard", "diskless"} {
		s := Schedules[name]
		rounds := s.draw(7, time.Hour)
		require.Equal(t, rounds, s.draw(7, time.Hour))
		require.NotEqual(t, rounds, s.draw(8, time.Hour))
		require.Len(t, rounds, 3)
		for _, round := range rounds {
			round = round[:timed(round)]
			require.False(t, slices.ContainsFunc(round, func(f Fault) bool { return f.When == LastDrain }), "those come last")
			require.True(t, slices.IsSortedFunc(round, func(a, b Fault) int { return int(a.due - b.due) }))
			require.Greater(t, round[0].due, times(s.Window[0], time.Hour))
			require.Less(t, round[len(round)-1].due, times(s.Window[1], time.Hour))
		}
	}
	require.Equal(t, 3*time.Hour, Schedules["ordinary"].betweenFaults(Halyard.Allocation))
	require.Equal(t, time.Hour, Schedules["diskless"].betweenFaults(Halyard.Allocation))
}

func TestBadInputIsRefusedBeforeAnythingIsMade(t *testing.T) {
	for name, change := range map[string]func(*Config){
		"schedule":   func(c *Config) { c.Schedule = "gentle" },
		"racks":      func(c *Config) { c.Racks = 0 },
		"nodes":      func(c *Config) { c.Nodes = 63 },
		"scale":      func(c *Config) { c.Scale = 0 },
		"allocation": func(c *Config) { c.Site.Allocation = time.Hour },
		"directory":  func(c *Config) { c.Dir = "/a b" },
		"data":       func(c *Config) { c.Data = os.DevNull },
	} {
		c := Defaults()
		change(&c)
		require.Equal(t, errcode.Invalid, errcode.CodeOf(c.check(nil)), name)
	}
	for _, system := range []string{"veloc", "scr", "kedge:" + t.TempDir()} {
		require.Equal(t, errcode.Invalid, errcode.CodeOf(Defaults().check([]string{system})), system)
	}
}
