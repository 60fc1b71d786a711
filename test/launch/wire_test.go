package launch_test

import (
	"fmt"
	"os"
	"path/filepath"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"halyard.example/kedge/internal/lab/ocean"
	"halyard.example/kedge/internal/launch/local/localtest"
	"halyard.example/kedge/test/testenv"
)

func TestAJobOnAPlainWireOutlivesANode(t *testing.T) {
	t.Parallel()
	dir := localtest.Dir(t)
	shell, store, log := filepath.Join(dir, "shell"), testenv.NewStore(t, dir, "store"), filepath.Join(dir, "agents.log")
	require.NoError(t, os.WriteFile(shell, []byte(`here=$(dirname "$0")
export KEDGE_AGENT_SOCKET="$here/$1.sock" KEDGE_AGENT_DOMAIN="rack-$1"
[ -e "$here/$1.pid" ] || echo $$ >"$here/$1.pid"
exec sh -c "$2"
`), 0o600))
	command := words("run --hosts h[1-3] --store", store, "--shell", "sh "+shell, "--agent-log", log,
		"--agent", "--listen 127.0.0.1:0 --memory 64MiB --diskless --wire plain", "--")
	j := start(t, command, model(t))
	j.awaitSave(1)
	require.NoError(t, syscall.Kill(-readPid(t, filepath.Join(dir, "h1.pid")), syscall.SIGKILL))
	j.awaitSave(2)
	require.NoError(t, j.cmd.Process.Signal(syscall.SIGINT))
	end := j.wantStopped(store)

	j = start(t, command, model(t, fmt.Sprint("--steps=", end.Step+10)))
	j.wantExit(0)
	j.wantExact(j.events.Last(ocean.Finished))
	said, err := os.ReadFile(log)
	require.NoError(t, err)
	require.Contains(t, string(said), `"wire":"plain"`)
	require.NotContains(t, string(said), `"wire":"encrypted"`)
}
