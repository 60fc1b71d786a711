package dashboard

import (
	"context"
	"errors"
	"io"
	"net/http"
	"net/http/httptest"
	"os"
	"regexp"
	"testing"

	"github.com/stretchr/testify/require"

	"halyard.example/kedge/internal/control/health/healthtest"
	"halyard.example/kedge/internal/format/pb"
	"halyard.example/kedge/test/testenv"
)

const token = "0123456789abcdef"

// serve shows s, or a missing leader if s is nil.
func serve(t *testing.T, s *pb.Status) string {
	return serveLook(t, func(context.Context) (*pb.Status, error) {
		if s == nil {
			return nil, errors.New("no leader answers")
		}
		return s, nil
	})
}

func serveLook(t *testing.T, look Look) string {
	server := httptest.NewServer(handler(token, look))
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
	manual, err := os.ReadFile(testenv.Path("docs", "reference", "metrics.md"))
	require.NoError(t, err)
	for _, match := range regexp.MustCompile(`# TYPE (\w+)`).FindAllStringSubmatch(body, -1) {
		require.Regexp(t, "`"+match[1]+"[`{]", string(manual))
	}

	code, body := request(t, http.MethodGet, serve(t, nil)+"/metrics", token)
	require.Equal(t, http.StatusOK, code)
	require.Contains(t, body, "\nkedge_up 0\n")
}
