package snapshot

import (
	"bytes"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"halyard.example/kedge/test/testenv"
)

// Open MPI writes the received field through shared memory, by a copy from
// the other process, or from a socket, while the field is guarded.
func TestOpenMPI(t *testing.T) {
	t.Parallel()
	testenv.Need(t, "openmpi-bin", "libopenmpi-dev")
	program, err := compile("mpicc", "mpi")
	require.NoError(t, err)
	setting := map[bool]string{true: "cow", false: "copy"}[canCow()]
	mpirun := func(h *fakeHost, transport string, args ...string) string {
		cmd := testenv.Command(t, "mpirun", append([]string{"-n", "2", program}, args...)...)
		cmd.Env = append(cmd.Env, "KEDGE_SOCKET="+h.socket, "KEDGE_MAX_STALL=60", "KEDGE_SNAPSHOT="+setting, "OMPI_MCA_btl_tcp_if_include=lo", transport)
		return testenv.Output(t, cmd)
	}
	runs := map[string]bool{}
	for _, transport := range []string{"OMPI_MCA_btl=self,vader", "OMPI_MCA_btl_vader_single_copy_mechanism=cma", "OMPI_MCA_btl=self,tcp"} {
		h := newHost(t)
		require.NotContains(t, mpirun(h, transport), " got ")
		for rank := range uint32(2) {
			require.Equal(t, setting, h.outcome(rank, 1).Mode)
			same(t, generation(uint64(rank), 8*mib), h.outcome(rank, 1).region("field"), "own field")
			same(t, generation(uint64(1-rank), 8*mib), h.outcome(rank, 2).region("field"), "received field")
		}
		h.stop()
		require.Equal(t, h.hellos[0].Run, h.hellos[1].Run)
		runs[h.hellos[0].Run] = true
	}
	require.Len(t, runs, 3)
	out := mpirun(newHost(t), "OMPI_MCA_btl=self,vader", "soon")
	require.Equal(t, 2, strings.Count(out, "got -1: rank 1: KEDGE_MAX_STALL"), out)
}

const nobody = 65534

// Root runs this package's tests again as an ordinary user, who has no cow.
func TestAsOrdinaryUser(t *testing.T) {
	if os.Geteuid() != 0 {
		require.NotZero(t, os.Getuid()) // this whole run is that test
		return
	}
	t.Parallel()
	_, err := rankProgram()
	require.NoError(t, err)
	self, err := os.ReadFile("/proc/self/exe")
	require.NoError(t, err)
	program := filepath.Join(programs, "tests")
	// Written by a child, so that no fork of this process holds it open.
	install := exec.Command("install", "/dev/stdin", program)
	install.Stdin = bytes.NewReader(self)
	testenv.Output(t, install)
	cmd := exec.Command(program, "-test.skip", "4GiB|OpenMPI|ManyRanks|Fuzz")
	cmd.Dir, cmd.Env = programs, []string{"SNAPSHOT_TEST_PROGRAMS=" + programs, "PATH=" + os.Getenv("PATH")}
	cmd.SysProcAttr = &syscall.SysProcAttr{Credential: &syscall.Credential{Uid: nobody, Gid: nobody}}
	require.Contains(t, testenv.Output(t, cmd), "PASS")
}
