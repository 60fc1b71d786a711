package snapshot

import (
	"testing"

	"github.com/stretchr/testify/require"

	"halyard.example/kedge/client"
	"halyard.example/kedge/internal/base/rankenv"
)

// No server is asked anything.
func TestOneURLOnTwoServersIsTwoStores(t *testing.T) {
	const url, own, other = "s3://bucket/job", "http://127.0.0.1:1", "http://127.0.0.1:2"
	t.Setenv("AWS_ENDPOINT_URL_S3", own)
	h := newHost(t)
	h.stop()
	h.store = url
	h.start()
	rank := func(env ...string) []string {
		return append([]string{"KEDGE_STORE=" + url, "AWS_ENDPOINT_URL_S3=", "AWS_ENDPOINT_URL="}, env...)
	}
	for env, want := range map[string]string{
		"AWS_ENDPOINT_URL=" + other:                      "127.0.0.1:2",
		"AWS_ENDPOINT_URL_S3=" + other:                   "127.0.0.1:2",
		"AWS_ENDPOINT_URL=":                              "AWS_ENDPOINT_URL",
		"AWS_ENDPOINT_URL=http://me:hunter2@127.0.0.1:1": "AWS_ENDPOINT_URL",
	} {
		said := newPuppet(h, rank(env)...).start().expect(client.ErrMismatch, "open")
		require.Contains(t, said, want)
		require.NotContains(t, said, "hunter2")
	}
	require.Empty(t, h.hellos)
	for _, env := range [][]string{
		{"AWS_ENDPOINT_URL=" + own + "/"},
		{"AWS_ENDPOINT_URL=" + other, "AWS_ENDPOINT_URL_S3=" + own},
		{"AWS_ENDPOINT_URL=" + other, "KEDGE_STORE=" + url + "?endpoint=" + own},
		{"KEDGE_RUN=" + rankenv.LaunchPrefix + "1"},
	} {
		startRank(h, rank(env...)...).do("close")
	}

	// A rank that names no store keeps to the server of its first agent.
	c := open(t, h, client.Options{})
	h.stop()
	t.Setenv("AWS_ENDPOINT_URL_S3", other)
	h.start()
	requireError(t, c.Checkpoint(1, 0), client.ErrMismatch, "on another server")
}
