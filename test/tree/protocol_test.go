package tree

import (
	"os"
	"os/exec"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestTheGeneratedProtocolIsCurrent(t *testing.T) {
	path := filepath.Join(t.TempDir(), "protocol.go")
	generate := exec.Command("sh", "generate.sh", path)
	generate.Dir = filepath.Join(root, "internal/node/snapshot")
	out, err := generate.CombinedOutput()
	require.NoError(t, err, "%s", out)
	want, err := os.ReadFile(path)
	require.NoError(t, err)
	got, err := os.ReadFile(filepath.Join(generate.Dir, "protocol.go"))
	require.NoError(t, err)
	require.Equal(t, string(want), string(got), "run `go generate ./internal/node/snapshot`")
}
