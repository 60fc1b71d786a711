// Package testenv lets a test use Kedge as an application's author does: it is
// installed in a prefix, and programs are compiled against it and launched by mpirun.
package testenv

import (
	"context"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"strconv"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

// hangLimit ends a command that hangs. No test should come near it.
const hangLimit = 5 * time.Minute

// Path returns the absolute path of a file in the repository.
func Path(elem ...string) string {
	_, file, _, _ := runtime.Caller(0)
	return filepath.Join(append([]string{file, "..", "..", ".."}, elem...)...)
}

// Need skips the test unless these packages of .ci/packages are installed. In CI it fails instead.
func Need(t testing.TB, packages ...string) {
	t.Helper()
	missing := Output(t, Command(t, Path(".ci", "missing"), packages...))
	if missing == "" {
		return
	}
	if os.Getenv("CI") == "true" {
		t.Fatalf("install these packages of .ci/packages:\n%s", missing)
	}
	t.Skipf("needs these packages of .ci/packages:\n%s", missing)
}

// Unshare returns the options with which unshare(1) gives a command its own network,
// mounts and processes. Outside CI, it skips the test where this user may not have them.
func Unshare(t testing.TB) []string {
	t.Helper()
	Need(t, "util-linux")
	options := []string{"--net", "--uts", "--mount", "--pid", "--fork", "--kill-child", "--mount-proc"}
	if os.Geteuid() != 0 {
		options = append(options, "--map-current-user", "--keep-caps")
	}
	if out, err := exec.Command("unshare", append(options, "true")...).CombinedOutput(); err != nil && os.Getenv("CI") != "true" {
		t.Skipf("needs root or user namespaces: %s", out)
	}
	return options
}

// Prefix returns a directory where the working tree is installed. All tests share it.
func Prefix(t testing.TB) string {
	t.Helper()
	require.NoError(t, install())
	return Path("build", "test-prefix")
}

var install = sync.OnceValue(func() error { return Make("install", "PREFIX="+Path("build", "test-prefix")) })

// Make runs make in the repository. Test binaries run side by side, so they take turns.
func Make(args ...string) error {
	lock, err := os.Open(Path("Makefile"))
	if err != nil {
		return err
	}
	defer lock.Close()
	if err := unix.Flock(int(lock.Fd()), unix.LOCK_EX); err != nil {
		return err
	}
	cmd := exec.Command("make", append([]string{"-j4", "-C", Path()}, args...)...)
	cmd.Env = append(os.Environ(), "MAKEFLAGS=")
	if out, err := cmd.CombinedOutput(); err != nil {
		return fmt.Errorf("%s: %w\n%s", cmd, err, out)
	}
	return nil
}

// Kedge returns the installed kedge command.
func Kedge(t testing.TB) string {
	t.Helper()
	return filepath.Join(Prefix(t), "bin", "kedge")
}

// Compile builds a program against the installed libkedge, and returns its path.
// args are the sources, then any further flags and libraries.
func Compile(t testing.TB, compiler string, args ...string) string {
	t.Helper()
	lib, dir := filepath.Join(Prefix(t), "lib"), t.TempDir()
	program := filepath.Join(dir, "program")
	cmd := Command(t, compiler, "-O2", "-Wall", "-Wextra", "-Werror", "-o", program,
		"-I"+filepath.Join(Prefix(t), "include"), "-L"+lib, "-Wl,-rpath,"+lib)
	cmd.Args = append(append(cmd.Args, args...), "-lkedge", "-lm")
	if filepath.Base(compiler) == "mpifort" {
		cmd.Args = append(cmd.Args, "-J"+dir)
	}
	Output(t, cmd)
	return program
}

// Command is exec.Command for a process that ends with the test, and has MPIEnv.
func Command(t testing.TB, name string, args ...string) *exec.Cmd {
	ctx, cancel := context.WithTimeout(t.Context(), hangLimit)
	t.Cleanup(cancel)
	cmd := exec.CommandContext(ctx, name, args...)
	// SIGKILL would leave mpirun's ranks behind.
	cmd.Cancel = func() error { return cmd.Process.Signal(syscall.SIGTERM) }
	cmd.WaitDelay = 10 * time.Second
	cmd.Env = append(os.Environ(), MPIEnv...)
	return cmd
}

// SlowFinalize keeps mpirun from failing a job whose ranks all exit with 0. MPI_Finalize
// waits only briefly for mpirun, which on a slow disk then believes that it was never called.
const SlowFinalize = "OMPI_MCA_orte_allowed_exit_without_sync=1"

// MPIEnv lets Open MPI run as root, with more ranks than cores, and on loopback alone.
var MPIEnv = []string{
	"OMPI_ALLOW_RUN_AS_ROOT=1",
	"OMPI_ALLOW_RUN_AS_ROOT_CONFIRM=1",
	"OMPI_MCA_rmaps_base_oversubscribe=1",
	"OMPI_MCA_hwloc_base_binding_policy=none",
	"OMPI_MCA_mpi_yield_when_idle=1",
	"OMPI_MCA_plm=isolated",
	"OMPI_MCA_pml=ob1",
	"OMPI_MCA_btl=self,vader",
	"OMPI_MCA_btl_vader_single_copy_mechanism=none",
	"OMPI_MCA_oob_tcp_if_include=lo",
	"OMPI_MCA_odls_base_sigkill_timeout=0",
	SlowFinalize,
}

// MPIRun returns a command that runs ranks copies of argv on the local cluster in
// dir. Options of `kedge local exec`, such as --rotate, may lead argv if "--" follows them.
func MPIRun(t testing.TB, dir string, ranks int, argv ...string) *exec.Cmd {
	t.Helper()
	Need(t, "openmpi-bin")
	args := []string{"-n", strconv.Itoa(ranks), Kedge(t), "local", "exec", "--dir", dir}
	if argv[0][0] != '-' {
		args = append(args, "--")
	}
	cmd := Command(t, "mpirun", append(args, argv...)...)
	// Keeps what a killed job leaves behind out of /tmp and /dev/shm.
	scratch := t.TempDir()
	cmd.Env = append(cmd.Env, "OMPI_MCA_orte_tmpdir_base="+scratch, "OMPI_MCA_btl_vader_backing_directory="+scratch)
	return cmd
}

// Output runs cmd, which must succeed, and returns its standard output and error together.
func Output(t testing.TB, cmd *exec.Cmd) string {
	t.Helper()
	out, err := cmd.CombinedOutput()
	require.NoError(t, err, "%s\n%s", cmd, out)
	return string(out)
}

// BuildGo builds the Go program in a directory of the repository, and returns its path.
func BuildGo(t testing.TB, dir string) string {
	t.Helper()
	program := filepath.Join(t.TempDir(), "program")
	Output(t, Command(t, "go", "build", "-C", Path(dir), "-buildvcs=false", "-o", program))
	return program
}

// Python returns a command line for an interpreter that finds the installed package.
func Python(t testing.TB) []string {
	t.Helper()
	return []string{
		"env", "PYTHONDONTWRITEBYTECODE=1", "OMP_NUM_THREADS=1",
		"PYTHONPATH=" + filepath.Join(Prefix(t), "share", "kedge", "python"),
		"/usr/bin/python3",
	}
}
