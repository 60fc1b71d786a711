package bench

import (
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"halyard.example/kedge/test/testenv"
)

// job returns a tiny `kedge bench job`. Ranks check every restored word, so one that succeeds has restored correctly.
func job(t *testing.T, args string) *exec.Cmd {
	cmd := kedge(t, "bench job --ranks-per-node 1 --size 2MB --window 200ms --checkpoints 1 --drain 100kB/s --json "+args)
	cmd.Env = append(os.Environ(), keyIDEnv+"=tester", secretEnv+"=a secret for this test")
	return cmd
}

func kedge(t *testing.T, args string) *exec.Cmd {
	cmd := exec.CommandContext(t.Context(), filepath.Join(testenv.Prefix(t), "bin", "kedge"), strings.Fields(args)...)
	cmd.Stderr = t.Output()
	return cmd
}

// figuresOf names them by system, view and figure.
func figuresOf(t *testing.T, cmd *exec.Cmd) map[string]float64 {
	out, err := cmd.Output()
	require.NoError(t, err)
	var rows []Row
	require.NoError(t, json.Unmarshal(out, &rows))
	all := map[string]float64{}
	for _, row := range rows {
		for name, values := range row.Figures {
			all[row.System+"/"+row.View+"/"+name] = values[0]
		}
	}
	return all
}

func TestTheMemoryBoundJobRestoresAfterALostNode(t *testing.T) {
	sample := filepath.Join(t.TempDir(), "sample")
	require.NoError(t, os.WriteFile(sample, []byte("any bytes will do, by 8."), 0o600))
	got := figuresOf(t, job(t, "kedge+deferred kedge+by-value files --nodes 2 --memory-bound --lose-node --drain 10MB/s --data "+sample))
	for _, system := range []string{"kedge+deferred", "kedge+by-value", "files"} {
		require.Positive(t, got[system+"/measured/"+figureRecovery])
		require.Contains(t, got, system+"/1ms wall time/"+figureLost)
	}
}

func TestAShapedLinkHoldsEverySystem(t *testing.T) {
	if exec.Command("unshare", "--net", "true").Run() != nil {
		t.Skip("needs root")
	}
	testenv.Need(t, "iproute2")
	got := figuresOf(t, job(t, "floor+undrained kedge --nodes 2 --link 2MB/s --data noise"))
	for _, system := range []string{"floor+undrained", "kedge"} {
		require.Greater(t, got[system+"/measured/"+figureToSaved], 0.4, "1 MB passes at once, and the other takes 0.5 s")
		require.Contains(t, got, system+"/20ms replayed, library/"+figureLost)
	}
}

func TestRecordsOfSeveralMachinesAreReplayedTogether(t *testing.T) {
	// The machines must agree on their ports beforehand. These lie below those that the kernel hands out.
	records, port := t.TempDir(), 10000+10*rand.IntN(2000)
	var machines errgroup.Group
	for host := range 4 {
		machines.Go(job(t, fmt.Sprintf("kedge --nodes 1 --hosts 127.0.0.1,127.0.0.1,127.0.0.1,127.0.0.1 --store-hosts 2 --host %d --records %s/%[1]d --port %[3]d", host, records, port)).Run)
	}
	require.NoError(t, machines.Wait())
	require.Contains(t, figuresOf(t, kedge(t, "bench replay --json --barriers 5ms "+records)), "kedge/5ms replayed, all gaps/"+figureLost)
	joined, err := Read([]string{records})
	require.NoError(t, err)
	require.Len(t, joined[0].Ranks, 2)
	_, err = Read([]string{records + "/0"})
	require.ErrorContains(t, err, "from 1 of its 4 machines")
}

func TestBadSettingsAreRefused(t *testing.T) {
	for want, change := range map[string]func(*Config){
		"is no system":         func(c *Config) { c.Systems = []string{"none"} },
		"unknown variation":    func(c *Config) { c.Systems = []string{"floor+xor"} },
		"where it is":          func(c *Config) { c.Systems = []string{"kedge:/nowhere"} },
		"needs --memory-bound": func(c *Config) { c.Systems = []string{"kedge+cow"} },
		"-tags=lab":            func(c *Config) { c.Systems = []string{"kedge+long-slices:" + testenv.Prefix(t)} },
		"2 nodes or more":      func(c *Config) { c.Nodes = 1 },
		"--size":               func(c *Config) { c.Bytes = 1 },
		"--data":               func(c *Config) { c.Data = os.DevNull },
		"this machine's":       func(c *Config) { c.Ranks = 1 << 62 },
		"need --records":       func(c *Config) { c.Hosts = []string{"127.0.0.1", "127.0.0.1"} },
	} {
		cfg := Config{Repeats: 1, Nodes: 2, Ranks: 1, Bytes: 1 << 20, Data: "ocean", Step: ms, Window: time.Second, Dir: t.TempDir()}
		change(&cfg)
		_, err := Run(t.Context(), cfg, t.Output())
		require.ErrorContains(t, err, want)
	}
}
