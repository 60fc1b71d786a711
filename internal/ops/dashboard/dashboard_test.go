package dashboard

import (
	"context"
	"errors"
	"io"
	"net/http"
	"net/http/httptest"
	"os"
	"regexp"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"halyard.example/kedge/internal/format/pb"
	"halyard.example/kedge/internal/ops/health/healthtest"
	"halyard.example/kedge/test/testenv"
)

const token = "0123456789abcdef"

// serve shows s, or a missing leader if s is nil.
func serve(t *testing.T, s *pb.Status) string {
	server := httptest.NewServer(handler(token, func(context.Context) (*pb.Status, error) {
		if s == nil {
			return nil, errors.New("no leader answers")
		}
		return s, nil
	}))
	t.Cleanup(server.Close)
	return server.URL
}

func request(t *testing.T, method, url, token string) (int, string) {
	r, err := http.NewRequestWithContext(t.Context(), method, url, nil)
	require.NoError(t, err)
	r.Header.Set("Authorization", "Bearer "+token)
	reply, err := http.DefaultClient.Do(r)
	require.NoError(t, err)
	defer reply.Body.Close()
	body, err := io.ReadAll(reply.Body)
	require.NoError(t, err)
	return reply.StatusCode, string(body)
}

func TestNothingOfTheJobIsShownWithoutTheToken(t *testing.T) {
	url := serve(t, healthtest.Healthy(8, 4))
	for _, path := range []string{"/view.json", "/metrics"} {
		for _, wrong := range []string{"", token[1:], token + "0"} {
			code, body := request(t, http.MethodGet, url+path, wrong)
			require.Equal(t, http.StatusUnauthorized, code)
			require.NotContains(t, body, "node7")
		}
		_, body := request(t, http.MethodGet, url+path, token)
		require.Contains(t, body, "node7")
		code, _ := request(t, http.MethodPost, url+path, token)
		require.Equal(t, http.StatusMethodNotAllowed, code)
	}
}

func TestMetrics(t *testing.T) {
	s := healthtest.Troubled(2048, 64)
	s.Nodes[0].Hello.Name = "a\"}\nkedge_up 0"
	_, body := request(t, http.MethodGet, serve(t, s)+"/metrics", token)
	for _, want := range []string{
		"kedge_up 1", `kedge_work_at_risk_seconds{loss="domain"} 2220`, `kedge_skips_total{cause="memory"} 3`, "kedge_store_up 0",
		`kedge_node_up{domain="rack1",node="node32"} 0`, `kedge_node_up{domain="rack0",node="a\"}\nkedge_up 0"} 1`,
	} {
		require.Contains(t, body, "\n"+want+"\n")
	}

	names := regexp.MustCompile(`\bkedge_[a-z_]+`)
	alerts, err := os.ReadFile(testenv.Path("docs", "alerts.yml"))
	require.NoError(t, err)
	for _, name := range names.FindAllString(string(alerts), -1) {
		require.Contains(t, body, "# TYPE "+name+" ")
	}
	manual, err := os.ReadFile(testenv.Path("docs", "operate.md"))
	require.NoError(t, err)
	for _, match := range regexp.MustCompile(`# TYPE (\w+)`).FindAllStringSubmatch(body, -1) {
		require.Regexp(t, "`"+match[1]+"[`{]", string(manual))
	}

	code, body := request(t, http.MethodGet, serve(t, nil)+"/metrics", token)
	require.Equal(t, http.StatusOK, code)
	require.Contains(t, body, "\nkedge_up 0\n")
}

// browse returns the page as a real browser has it once its scripts have run.
func browse(t *testing.T, url string) string {
	testenv.Need(t, "chromium")
	args := []string{
		"--headless", "--disable-gpu", "--disable-quic", "--no-first-run", "--disable-background-networking", "--disable-component-update",
		"--disable-sync", "--user-data-dir=" + t.TempDir(), "--window-size=1400,1100", "--virtual-time-budget=1500", "--dump-dom", url,
	}
	if os.Geteuid() == 0 {
		args = append(args, "--no-sandbox")
	}
	page, err := testenv.Command(t, "chromium", args...).Output()
	require.NoError(t, err)
	return string(page)
}

func TestThePageDrawsALargeClusterAndKeepsNamesAsText(t *testing.T) {
	const markup = `<b id="bold">x</b>`
	s := healthtest.Troubled(2048, 64)
	s.Job, s.Leader, s.StoreError = markup, markup, markup
	s.Nodes[0].Hello.Name, s.Nodes[0].Hello.Domain, s.Nodes[0].Died = markup, markup, 1
	healthtest.Log(s, &pb.Event{Kind: "restore", Step: 11900, UnixMs: healthtest.Now, TookMs: 9000, Detail: markup, Tiers: &pb.TierBytes{Peer: 5e9}})
	page := browse(t, serve(t, s)+"/#"+token)

	require.Contains(t, page, `class="badge warning"`)
	require.Contains(t, page, "<strong>37 min lost</strong>")
	require.Contains(t, page, "step 11900 in 9 s, 5 GB from peer")
	require.Equal(t, 2048, strings.Count(page, `<div class="node `))
	require.Equal(t, 32, strings.Count(page, `<div class="node down"`))
	require.Equal(t, 20, strings.Count(page, ": saved as "))
	require.Equal(t, 3, strings.Count(page, "step 12000 skipped: "))
	require.Contains(t, page, "step 11200: durable 30.5 min after its call")
	require.Contains(t, page, "<title>step 11900: 300 ms</title>")
	require.NotContains(t, page, "NaN")
	require.NotContains(t, page, "undefined")
	require.Contains(t, page, `<span id="job">&lt;b id="bold"&gt;x&lt;/b&gt;</span>`)
	require.NotContains(t, page, `<b id="bold">`)
	require.NotRegexp(t, `(src|href)="(https?:)?//`, page)
}

func TestThePageSaysWhyItHasNothingToShow(t *testing.T) {
	require.Contains(t, browse(t, serve(t, healthtest.Healthy(8, 4))+"/#wrong"), "<li>The token is missing or wrong.")
	require.Contains(t, browse(t, serve(t, nil)+"/#"+token), "<li>no leader answers")
	require.Contains(t, browse(t, serve(t, &pb.Status{})+"/#"+token), "None yet.")
}
