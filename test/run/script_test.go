package main

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestOnlyTheExpectedVerdictPasses(t *testing.T) {
	for _, c := range []struct {
		ending      string
		fixed, open bool
	}{
		{ending: "exit 0", fixed: true},
		{ending: "exit 1", open: true},
		{ending: "exit 2"},
		{ending: "no-such-command"},
		{ending: "kill -9 $$"},
	} {
		s := script{path: filepath.Join(t.TempDir(), "case.sh")}
		require.NoError(t, os.WriteFile(s.path, []byte("echo $WORD; "+c.ending), 0o600))
		got, err := s.run([]string{"WORD=hello"}, 0)
		require.NoError(t, err)
		require.Contains(t, got.output, "hello")
		_, passed := judge(got.status, false)
		require.Equal(t, c.fixed, passed, c.ending)
		_, passed = judge(got.status, true)
		require.Equal(t, c.open, passed, c.ending)
	}
}

func TestAScriptIsSkippedOnlyOutsideCI(t *testing.T) {
	for ci, want := range map[string]bool{"": true, "true": false} {
		t.Setenv("CI", ci)
		_, passed := judge(skipped, false)
		require.Equal(t, want, passed)
	}
}

func TestAMistypedPathIsAnError(t *testing.T) {
	_, err := find("../e2e", "no-such-directory")
	require.ErrorIs(t, err, os.ErrNotExist)
}
