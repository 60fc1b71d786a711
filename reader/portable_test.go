package reader_test

import (
	"os"
	"os/exec"
	"testing"

	"github.com/stretchr/testify/require"
)

// People read checkpoints on their laptops.
func TestBuildsOnMacOSWithoutCgo(t *testing.T) {
	run := func(args ...string) string {
		cmd := exec.CommandContext(t.Context(), "go", args...)
		cmd.Env = append(os.Environ(), "GOOS=darwin", "GOARCH=arm64", "CGO_ENABLED=0")
		out, err := cmd.CombinedOutput()
		require.NoError(t, err, "%s", out)
		return string(out)
	}
	imports := run("list", "-deps", ".")
	require.Contains(t, imports, "internal/format/bundle")
	require.NotRegexp(t, `internal/(node|control|launch|ops|lab)|standin`, imports)
	run("build", ".")
}
