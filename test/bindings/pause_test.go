package bindings_test

import (
	"flag"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"halyard.example/kedge/internal/launch/local/localtest"
	"halyard.example/kedge/test/testenv"
)

var oldPrefix = flag.String("old", "", "where release 0.4.0 is installed, for BenchmarkFortranPause")

// pauser is testdata/pause.F90, built for one install.
type pauser struct{ kedge, program string }

func newPauser(b *testing.B, prefix string, flags ...string) pauser {
	program, lib := filepath.Join(b.TempDir(), "pause"), filepath.Join(prefix, "lib")
	testenv.Output(b, testenv.Command(b, "mpifort", append(flags, "-O2", "-o", program, testdata("pause.F90"),
		"-I"+filepath.Join(prefix, "include"), "-L"+lib, "-Wl,-rpath,"+lib, "-lkedge_fortran", "-lkedge")...))
	return pauser{filepath.Join(prefix, "bin", "kedge"), program}
}

// run fills the first node of a new cluster, with a rank on each core that this process may use.
func (p pauser) run(b *testing.B, setting string, fields, bytes int) (seconds float64, mode string) {
	const rounds = 11
	dir := localtest.Dir(b)
	testenv.Output(b, testenv.Command(b, p.kedge, "local", "up", "--dir", dir, "--nodes", "2", "--racks", "2"))
	defer func() {
		testenv.Output(b, testenv.Command(b, p.kedge, "local", "down", "--dir", dir))
		require.NoError(b, os.RemoveAll(dir))
	}()
	var cores unix.CPUSet
	require.NoError(b, unix.SchedGetaffinity(0, &cores))
	args := []string{"local", "exec", "--dir", dir, "--", "env", "-u", "KEDGE_RANK", "-u", "KEDGE_SIZE", "KEDGE_SNAPSHOT=" + setting, "OMPI_MCA_mpi_yield_when_idle=0", "mpirun"}
	for core := 0; cores.Count() > 0; core++ {
		if cores.IsSet(core) {
			args = append(args, "-n", "1", "taskset", "-c", fmt.Sprint(core), p.program, fmt.Sprint(fields), fmt.Sprint(bytes), fmt.Sprint(rounds), ":")
			cores.Clear(core)
		}
	}
	out := testenv.Output(b, testenv.Command(b, p.kedge, args[:len(args)-1]...))
	_, err := fmt.Sscan(out, &seconds, &mode)
	require.NoError(b, err, out)
	return seconds, mode
}

// BenchmarkFortranPause compares a full node's pause by value with that of release 0.4.0, which protected
// its arrays. It runs both in turn for each iteration, and prints their medians and ranges:
//
//	taskset -c 0-7 go test ./test/bindings -run - -bench FortranPause -benchtime 5x -timeout 1h -old PREFIX
func BenchmarkFortranPause(b *testing.B) {
	testenv.Need(b, "libopenmpi-dev", "openmpi-bin", "gfortran")
	if *oldPrefix == "" {
		b.Skip("needs -old")
	}
	pausers := []pauser{newPauser(b, *oldPrefix, "-DPROTECT"), newPauser(b, testenv.Prefix(b))}
	for _, c := range []struct {
		setting     string
		fields, mib int
	}{{"copy", 3, 3}, {"copy", 3, 192}, {"copy", 3000, 3}, {"copy", 3000, 192}, {"auto", 3, 192}, {"auto", 3000, 192}} {
		b.Run(fmt.Sprintf("%s/%dfields/%dMiB", c.setting, c.fields, c.mib), func(b *testing.B) {
			var ms [2][]float64
			var modes [2]string
			for b.Loop() {
				for i, p := range pausers {
					seconds, mode := p.run(b, c.setting, c.fields, c.mib<<20)
					ms[i], modes[i] = append(ms[i], 1e3*seconds), mode
				}
			}
			for i, name := range []string{"0.4.0", "by value"} {
				b.Logf("%-8s %-4s %.3f ms (%.3f-%.3f)", name, modes[i], median(ms[i]), slices.Min(ms[i]), slices.Max(ms[i]))
			}
			b.ReportMetric(0, "ns/op")
			b.ReportMetric(median(ms[1])/median(ms[0]), "new/old")
		})
	}
}
