package run

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestParseHosts(t *testing.T) {
	hosts, err := ParseHosts("\uFEFF# rack 1\r\n a slots=4\r\n\r\nb:8\nb\t4 \r\n\"c.example\",, # spare\n", "d[1,2], a")
	require.NoError(t, err)
	require.Equal(t, []string{"a", "b", "c.example", "d1", "d2"}, hosts)
	for _, bad := range []string{"", "# none\n", "-v", "a$b", "a,4", "4"} {
		_, err := ParseHosts("", bad)
		require.Error(t, err, bad)
	}
	for _, racks := range []string{"n[1-4] rack1", "n1,rack1\nn2,rack2", "n1;rack1", "n1\track1\tslots=4", "n1 rack1 4"} {
		_, err := ParseHosts(racks, "")
		require.ErrorContains(t, err, `"rack1" after`, racks)
	}
	_, err = ParseHosts("", "n1 rack1\nn2 rack2")
	require.ErrorContains(t, err, "--topology")
}

func TestParseDeadline(t *testing.T) {
	now := time.Date(2030, 1, 31, 12, 0, 0, 0, time.UTC)
	for _, text := range []string{"6h", "06:00:00", "0.25d", " 5H 60m ", "2030-01-31T18:00", "2030-01-31 18:00:00", "2030-01-31T19:00:00+01:00"} {
		at, err := ParseDeadline(text, now)
		require.NoError(t, err, text)
		require.Equal(t, 6*time.Hour, at.Sub(now), text)
	}
	for text, want := range map[string]string{"11:30": "neither", "-1h": "neither", "0s": "passed", "2029-01-01T00:00": "passed"} {
		_, err := ParseDeadline(text, now)
		require.ErrorContains(t, err, want)
	}
}
