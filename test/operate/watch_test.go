package operate_test

import (
	"fmt"
	"io"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"halyard.example/kedge/internal/control/health"
	"halyard.example/kedge/internal/launch/local"
	"halyard.example/kedge/internal/ops/doctor"
)

type status struct {
	Leader  string
	Summary health.Summary
	Nodes   []node
}

type node struct {
	DownForMs int64 `json:"down_for_ms"`
}

func (s site) status() status { return decode[status](s.t, s.says("status", "--json")) }

func TestStatusAndPlanThroughTheLossOfARack(t *testing.T) {
	s := up(t, local.Config{Nodes: 8, Racks: 4})
	require.Contains(t, s.says("restore-plan"), "would start from the beginning")
	s.runTo(10)
	s.says("drain", "--wait")
	require.Regexp(t, `^OK .*\nAt risk +if a rack dies now: +nothing that was saved: step 10`, s.says("status"))
	require.Len(t, strings.Split(strings.TrimSpace(s.says("status", "--nodes")), "\n"), 1+8)

	type plan struct {
		Step  int64
		Tiers struct{ Peer, Store int64 }
	}
	one := decode[plan](t, s.says("restore-plan", "--json", "--without", "Rack1"))
	require.EqualValues(t, 10, one.Step)
	require.Positive(t, one.Tiers.Peer)
	require.Zero(t, one.Tiers.Store)
	all := decode[plan](t, s.says("restore-plan", "--json", "--without", "rack0, rack1", "--without", "node[4-7]"))
	require.Equal(t, model(0).Bytes(), all.Tiers.Store)
	require.Contains(t, s.kedge("restore-plan", "--without", "rack9").exits(2).err.String(), `"rack9"`)

	watch := s.kedge("status", "--watch", "--every", "100ms").start()
	watch.await(&watch.out, "8 of 8 up")
	require.NoError(t, s.Wipe("rack1"))
	watch.await(&watch.out, "rack1: all 2 nodes down").interrupt().exits(0)
	require.NotContains(t, watch.out.String(), "\x1b")
	require.Equal(t, "rack1", s.status().Summary.Suspects[0].Name)
}

// One agent dies under ranks that go on. It must keep the blame, alone, after it has left the roster.
func TestStatusSaysWhyCheckpointsAreSkipped(t *testing.T) {
	const restoreWait = time.Second
	s := up(t, local.Config{Nodes: 4, Racks: 4, RestoreWait: restoreWait})
	argv := []string{s.Binary(), "ocean", "--steps", "100000000", "--every", "50", "--width", "64", "--height", "64", "--pace", "10ms"}
	_, err := s.StartRanks(t.Context(), s.Placement(4, 0), argv, nil)
	require.NoError(t, err)
	require.Eventually(t, func() bool { return s.status().Summary.Saved != nil }, patience, tick)
	require.NoError(t, s.SignalAgent(3, syscall.SIGKILL))
	require.Eventually(t, func() bool {
		now := s.status()
		return now.Summary.SkipsInARow > 0 && slices.ContainsFunc(now.Nodes, func(n node) bool { return n.DownForMs > 4*restoreWait.Milliseconds() })
	}, patience, tick)
	require.Regexp(t, `(?s)^CRITICAL .*the run has lost ranks.*Skips +\d+ of \d+: node \d+.*last, .*node3.*Blame +node3 in rack3: down[^\n]*\n$`, s.says("status"))
}

type event struct {
	Epoch, Serial uint64
	Kind          string
	Step          int64
}

func events(t *testing.T, text string) (all []event) {
	for line := range strings.Lines(text) {
		all = append(all, decode[event](t, line))
	}
	return all
}

func TestEventsAndMetricsFollowTheLeader(t *testing.T) {
	s := up(t, local.Config{Nodes: 5, Racks: 5})
	tokenFile := filepath.Join(t.TempDir(), "token")
	follow, board := s.kedge("events", "--follow").start(), s.kedge("dashboard", "--json", "--token-file", tokenFile).start()
	printed := decode[map[string]string](t, board.await(&board.out, "\n").out.String())
	require.Regexp(t, `^http://127\.0\.0\.1:\d+/#\w{26}$`, printed["url"])
	info, err := os.Stat(tokenFile)
	require.NoError(t, err)
	require.EqualValues(t, 0o600, info.Mode().Perm())
	scrapeShows := func(token, want string) {
		require.Eventually(t, func() bool { return strings.Contains(get(t, printed["metrics_url"], token), want) }, patience, tick, want)
	}
	scrapeShows("", "The token is missing")

	s.runTo(10)
	scrapeShows(printed["token"], "\nkedge_saved_total 1\n")
	leader := s.status().Leader
	require.NoError(t, s.Kill(leader))
	require.NotEqual(t, leader, s.status().Leader)
	require.NoError(t, s.Start(t.Context(), leader))
	s.runTo(20)
	s.says("drain", "--wait")
	scrapeShows(printed["token"], "\nkedge_saved_total 2\n")

	whole := s.says("events")
	follow.await(&follow.out, whole)
	log := events(t, whole)
	require.True(t, slices.ContainsFunc(log, func(e event) bool { return e.Kind == "restore" && e.Step == 10 }))
	require.Equal(t, log[3], events(t, s.says("events", "--after", fmt.Sprintf("%d:%d", log[2].Epoch, log[2].Serial)))[0])
	require.Contains(t, s.kedge("events", "--after", "9000000000:1").exits(2).err.String(), "before epoch 9000000000")

	require.NoError(t, s.Kill("all"))
	require.NoError(t, s.Start(t.Context(), "all"))
	require.Eventually(t, func() bool { return s.says("events") != "" }, patience, tick) // a leader answers before its epoch has started
	second := events(t, s.says("events"))[0].Epoch
	require.Greater(t, second, log[0].Epoch)
	follow.await(&follow.out, fmt.Sprintf("epoch %d started", second)).interrupt().exits(0)
	scrapeShows(printed["token"], fmt.Sprintf("\nkedge_epoch %v\n", float64(second)))
	board.interrupt().exits(0)
	log = events(t, follow.out.String())
	for i, e := range log[1:] {
		require.True(t, e.Epoch > log[i].Epoch || e.Serial > log[i].Serial, "%v follows %v", e, log[i])
		require.Equal(t, e.Epoch > log[i].Epoch, e.Kind == "gap")
	}
}

func get(t *testing.T, url, token string) string {
	request, err := http.NewRequestWithContext(t.Context(), http.MethodGet, url, nil)
	require.NoError(t, err)
	request.Header.Set("Authorization", "Bearer "+token)
	reply, err := http.DefaultClient.Do(request)
	require.NoError(t, err)
	defer reply.Body.Close()
	body, err := io.ReadAll(reply.Body)
	require.NoError(t, err)
	return string(body)
}

func TestDoctorChecksAServedStoreAndADiskInUse(t *testing.T) {
	s := up(t, local.Config{})
	args := []string{"doctor", "--dir", s.Disk(0), "--domain", "rack0", "--sample", "2MiB"}
	findings := decode[[]doctor.Finding](t, s.says(append(args, "--json")...))
	require.True(t, slices.ContainsFunc(findings, func(f doctor.Finding) bool { return f.Check == "store read" && f.PerSecond > 0 }))
	require.Contains(t, findings, doctor.Finding{Check: "domains", Result: doctor.OK, Detail: "the store lists 4 nodes; domains: 4"})
	require.Regexp(t, `fail +memory .*\n(  .*\n)* +fix: `, s.kedge(append(args, "--state", "1PB")...).exits(11).out.String())
	left, err := filepath.Glob(filepath.Join(s.Dir(), "*", "kedge-doctor-*"))
	require.NoError(t, err)
	require.Empty(t, left)
}
