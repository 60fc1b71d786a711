package testenv

import (
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"halyard.example/kedge/internal/control/setup"
)

// NewStore does what `kedge init` does at a path, and returns it.
func NewStore(t testing.TB, elem ...string) string {
	t.Helper()
	path := filepath.Join(elem...)
	require.NoError(t, setup.InitAt(t.Context(), path))
	return path
}
