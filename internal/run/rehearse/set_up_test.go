package rehearse

import (
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestAJobWithNoSetUpIsNotCrashed(t *testing.T) {
	require.Zero(t, (&take{dir: filepath.Join(t.TempDir(), "unbroken")}).readSetUps())
}
