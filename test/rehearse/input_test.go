package rehearse_test

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"halyard.example/kedge/test/testenv"
)

func TestEveryRunGetsThePipedInput(t *testing.T) {
	t.Parallel()
	cmd := testenv.Command(t, testenv.Kedge(t), "rehearse", "--unconfined", "--", "sh", "-ec", `read -r steps; exec "$0" "$steps"`, compile(t))
	cmd.Dir, cmd.Stdin = t.TempDir(), strings.NewReader("40\n")
	require.Contains(t, testenv.Output(t, cmd), "EXACT: after a resume from step 20")
}
