package bindings_test

import (
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"halyard.example/kedge/internal/launch/local"
	"halyard.example/kedge/internal/launch/local/localtest"
	"halyard.example/kedge/test/testenv"
)

// Results of kedge.h.
const (
	invalid  = "-1"
	noAgent  = "-2"
	mismatch = "-3"
	unsafe   = "-10"
)

// misuse runs testdata/misuse.c, and checks that no rank was aborted.
func misuse(t *testing.T, cluster *local.Cluster, ranks int, argv ...string) string {
	t.Helper()
	out := testenv.Output(t, testenv.MPIRun(t, cluster.Dir(), ranks, argv...))
	require.Equal(t, ranks, strings.Count(out, "survived"), out)
	return out
}

// refused checks that every rank got the code, with a message that matches the cause and then the next step.
func refused(t *testing.T, out, code, cause, next string) {
	t.Helper()
	line := regexp.MustCompile(fmt.Sprintf(`(?m)^\w+ (%s): .*(%s).*(%s)`, code, cause, next))
	require.Len(t, line.FindAllString(out, -1), strings.Count(out, "survived"), "want %s in\n%s", line, out)
}

func TestBadInputIsExplainedAndLosesNothing(t *testing.T) {
	testenv.Need(t, "libopenmpi-dev")
	program := testenv.Compile(t, "mpicc", testdata("misuse.c"))
	cluster := localtest.Up(t, local.Config{Nodes: 3})
	require.Contains(t, misuse(t, cluster, 2, program, "4096"), "state 0")

	refused(t, misuse(t, cluster, 3, program, "4096"), mismatch, `2 ranks`, `launch 2`)
	refused(t, misuse(t, cluster, 2, program, "4096", "overlap"), invalid, `"heat".*overlaps.*"salt"`, `protect`)
	refused(t, misuse(t, cluster, 2, program, "4097"), mismatch, `"salt".*409[67].*409[67]`, `kedge_saved_size`)
	refused(t, misuse(t, cluster, 2, "env", "KEDGE_SOCKET=/nonexistent/agent", program, "4096"),
		noAgent, `/nonexistent/agent`, `kedge (agent|run)`)

	require.Equal(t, 2, strings.Count(misuse(t, cluster, 2, program, "4096"), "state 1"))
}

func TestOneDomainSavesThroughTheStore(t *testing.T) {
	testenv.Need(t, "libopenmpi-dev")
	program := testenv.Compile(t, "mpicc", testdata("misuse.c"))
	cluster := localtest.Up(t, local.Config{Nodes: 3, Racks: 1})
	require.NotContains(t, misuse(t, cluster, 2, program, "4096"), ":")
	require.NoError(t, cluster.Wipe("rack0"))
	require.NoError(t, cluster.Start(t.Context(), "rack0"))
	require.Equal(t, 2, strings.Count(misuse(t, cluster, 2, program, "4096"), "state 1"))
}

func TestARunThatNeverRestoresMustSayThatItMeansIt(t *testing.T) {
	testenv.Need(t, "libopenmpi-dev")
	program := testenv.Compile(t, "mpicc", testdata("misuse.c"))
	cluster := localtest.Up(t, local.Config{Nodes: 3})
	misuse(t, cluster, 2, program, "4096")
	misuse(t, cluster, 2, program, "4096")

	out := misuse(t, cluster, 2, program, "4096", "fresh")
	refused(t, out, unsafe, `restore`, `KEDGE_REPLACE=\d+`)
	require.Equal(t, 2, strings.Count(out, "again "+unsafe), out)
	require.NotContains(t, misuse(t, cluster, 2, "env", regexp.MustCompile(`KEDGE_REPLACE=\d+`).FindString(out), program, "4096", "fresh"), ":")
	require.Equal(t, 2, strings.Count(misuse(t, cluster, 2, program, "4096"), "state 1"))
}

// The leader remembers what it told the first launch, which is that there is no checkpoint yet.
func TestASecondLaunchWithTheSameRunIDIsRefused(t *testing.T) {
	testenv.Need(t, "libopenmpi-dev")
	program := testenv.Compile(t, "mpicc", testdata("misuse.c"))
	cluster := localtest.Up(t, local.Config{Nodes: 4})
	again := []string{"env", "KEDGE_RUN=twice", program, "4096"}
	require.Contains(t, misuse(t, cluster, 2, again...), "state 0")
	for _, rotate := range []string{"0", "1"} { // on the same nodes, and on the other two
		out := misuse(t, cluster, 2, append([]string{"--rotate", rotate, "--"}, again...)...)
		require.NotContains(t, out, "state")
		refused(t, out, invalid, `"twice".*earlier launch`, `KEDGE_RUN`)
	}
	require.Equal(t, 2, strings.Count(misuse(t, cluster, 2, program, "4096"), "state 1"))
}

func TestAnAgentRefusesAnUnwritableStore(t *testing.T) {
	// Permissions do not bind root, so root runs a copy of kedge as another user.
	dir := localtest.Dir(t)
	kedge, store := filepath.Join(dir, "kedge"), filepath.Join(dir, "store")
	require.NoError(t, os.Chmod(dir, os.ModeSticky|0o777))
	testenv.Output(t, testenv.Command(t, "chmod", "-R", "a=rX", testenv.NewStore(t, store)))
	defer func() { testenv.Output(t, testenv.Command(t, "chmod", "-R", "u+w", store)) }()
	testenv.Output(t, testenv.Command(t, "install", testenv.Kedge(t), kedge))
	agent := testenv.Command(t, kedge, "agent", "--store", store, "--dir", filepath.Join(dir, "disk"),
		"--domain", "rack0", "--socket", filepath.Join(dir, "agent.sock"), "--listen", "127.0.0.1:0")
	if os.Getuid() == 0 {
		agent.SysProcAttr = &syscall.SysProcAttr{Credential: &syscall.Credential{Uid: 65534, Gid: 65534}}
	}
	out, err := agent.CombinedOutput()
	require.Error(t, err)
	require.Regexp(t, regexp.QuoteMeta(store)+`.*permission denied.*(writ|--store)`, string(out))
}
