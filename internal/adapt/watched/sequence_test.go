package watched

import (
	"os"
	"testing"

	"github.com/stretchr/testify/require"
)

// The floor rises only some time after a set has been saved.
func TestAnEarlierSetThatIsRewrittenDuringASaveIsNoticed(t *testing.T) {
	t.Chdir(t.TempDir())
	first, second := byStep.key("1"), byStep.key("2")
	q := sequence{top: byStep.key("3"), witnesses: map[string]witness{}}
	require.NoError(t, os.WriteFile("r.1", []byte("a"), 0o600))
	require.NoError(t, os.WriteFile("r.2", []byte("a"), 0o600))
	q.closed(first, "r.1")
	q.closed(second, "r.2")
	require.NoError(t, os.WriteFile("r.1", []byte("bb"), 0o600))
	require.NoError(t, q.hearWitnesses(false, ""))
	require.Equal(t, "r.1", q.behind)
}
