package operate_test

import (
	"fmt"
	"net/url"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"halyard.example/kedge/internal/launch/local"
	"halyard.example/kedge/test/testenv"
)

// monitor is a real Prometheus that has the example rules.
type monitor struct {
	t       *testing.T
	address string
}

func startMonitor(t *testing.T, metricsURL, tokenFile string) monitor {
	target, err := url.Parse(metricsURL)
	require.NoError(t, err)
	dir := t.TempDir()
	config := filepath.Join(dir, "prometheus.yml")
	require.NoError(t, os.WriteFile(config, fmt.Appendf(nil, `
global: {scrape_interval: 2s, evaluation_interval: 250ms}
rule_files: [%q]
scrape_configs:
  - job_name: kedge
    authorization: {credentials_file: %q}
    static_configs: [{targets: [%q]}]
`, testenv.Path("docs", "alerts.yml"), tokenFile, target.Host), 0o600))
	var log testenv.Buffer
	cmd := testenv.Command(t, "prometheus", "--config.file", config, "--storage.tsdb.path", dir, "--web.listen-address", "127.0.0.1:0")
	cmd.Stderr = &log
	require.NoError(t, cmd.Start())
	t.Cleanup(func() { _ = cmd.Wait() }) // the end of the test has killed it
	require.Eventually(t, func() bool {
		return strings.Contains(log.String(), "Server is ready") && strings.Contains(log.String(), `"Listening on"`)
	}, patience, tick)
	_, rest, _ := strings.Cut(log.String(), `"Listening on" address=`)
	return monitor{t, strings.Fields(rest)[0]}
}

// values returns a label's value in each series that a query finds, sorted.
func (m monitor) values(query, label string) []string {
	type answer struct {
		Data struct {
			Result []struct{ Metric map[string]string }
		}
	}
	var values []string
	for _, r := range decode[answer](m.t, get(m.t, "http://"+m.address+"/api/v1/query?query="+url.QueryEscape(query), "")).Data.Result {
		values = append(values, r.Metric[label])
	}
	slices.Sort(values)
	return values
}

// await waits until the last scrape found the leader up or not, and the job in a state, and
// exactly these alerts' conditions hold. How long each waits to fire is for promtool to test.
func (m monitor) await(up int, state string, alerts ...string) {
	m.t.Helper()
	require.EventuallyWithT(m.t, func(t *assert.CollectT) {
		require.Equal(t, []string{state}, m.values(fmt.Sprint("kedge_job_state == 1 and on() kedge_up == ", up), "state"))
		require.Equal(t, alerts, m.values(`ALERTS{severity="critical"}`, "alertname"))
	}, patience, tick)
}

func TestTheAlertsFollowAJobThatRunsOutOfNodes(t *testing.T) {
	testenv.Need(t, "prometheus")
	s := up(t, local.Config{Nodes: 4, Racks: 4, AgentArgs: []string{"--interval", "5m"}})
	tokenFile := filepath.Join(t.TempDir(), "token")
	board := s.kedge("dashboard", "--json", "--token-file", tokenFile, "--timeout", "1s").start()
	m := startMonitor(t, decode[map[string]string](t, board.await(&board.out, "\n").out.String())["metrics_url"], tokenFile)
	launch := func(argv ...string) *process {
		return command(t, append([]string{"run", "--dir", s.Dir(), "--node-wait", "10s", "--max-failures", "1", "--"}, argv...)...).start()
	}
	endless := []string{s.Binary(), "ocean", "--width", "64", "--height", "64", "--steps", "100000000", "--every", "50", "--pace", "20ms"}

	run := launch(endless...)
	m.await(1, "running")
	require.Eventually(t, func() bool { return s.status().Summary.Saved != nil }, patience, tick)
	require.NoError(t, s.Kill("node3"))
	run.exits(75)
	m.await(1, "out-of-nodes", "KedgeJobStandsStill")
	require.Regexp(t, `(?s)^CRITICAL .*for want of nodes.*Blame +node3 in rack3: down[^\n]*\n$`, s.says("status"))

	require.NoError(t, s.Kill("all"))
	m.await(0, "out-of-nodes", "KedgeJobStandsStill")
	require.Contains(t, s.kedge("status", "--timeout", "1s").exits(3).err.String(), "for want of nodes")

	require.NoError(t, s.Start(t.Context(), "all"))
	require.NoError(t, s.WaitReady(t.Context()))
	launch("false").exits(70)
	m.await(1, "gave-up", "KedgeJobStandsStill")

	run = launch(endless...)
	m.await(1, "running")
	s.says("halt")
	run.exits(75)
	require.NoError(t, s.Kill("all"))
	m.await(0, "stopped")

	board.interrupt().exits(0)
	require.Eventually(t, func() bool { return slices.Equal(m.values("ALERTS", "alertname"), []string{"KedgeUnwatched"}) }, patience, tick)
}

func TestEachAlertFiresInItsTime(t *testing.T) {
	testenv.Need(t, "prometheus")
	t.Parallel()
	testenv.Output(t, testenv.Command(t, "promtool", "test", "rules", filepath.Join("testdata", "alerts_test.yml")))
}
