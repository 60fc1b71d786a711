package watched

import (
	"os"
	"testing"

	"github.com/stretchr/testify/require"
)

// The program writes its mesh in the set 1, and later sets reach it through links. Only the set 3 is on no way to it.
func TestPruningSparesSetsThatLaterOnesLinkTo(t *testing.T) {
	t.Chdir(t.TempDir())
	w := watcherOf(t, Patterns{Restart: []string{"set.{step}"}})
	for _, dir := range []string{"set.1/fixed", "set.2", "set.3", "set.4"} {
		require.NoError(t, os.MkdirAll(dir, 0o700))
	}
	require.NoError(t, os.WriteFile("set.1/fixed/mesh", nil, 0o600))
	for link, target := range map[string]string{"set.2/fixed": "../set.1/fixed", "set.3/fixed": "../set.1/fixed", "set.4/mesh": "../set.2/fixed/mesh"} {
		require.NoError(t, os.Symlink(target, link))
	}
	l := lister{matcher: w.matcher, own: []string{"."}, floor: byStep.key("4")}
	require.NoError(t, l.prune([]string{"1", "2", "3"}))
	_, err := os.Stat("set.4/mesh")
	require.NoError(t, err)
	require.NoDirExists(t, "set.3")
}
