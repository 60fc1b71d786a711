package reshard_test

import (
	"bytes"
	"os"
	"path/filepath"
	"regexp"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"halyard.example/kedge/internal/launch/local"
	"halyard.example/kedge/reader"
	"halyard.example/kedge/test/testenv"
)

// The ocean and its ice run on 8 ranks, lose a node, go on with 6, and then with 12 from the store alone.
func TestTheCoupledModelChangesItsRanks(t *testing.T) {
	testenv.Need(t, "libopenmpi-dev", "gfortran")
	program := testenv.Compile(t, "mpifort", testenv.Path("examples/fortran/coupled.f90"), "-lkedge_fortran")
	run := func(cluster *local.Cluster, ranks, steps int, sockets ...string) (from int, digest string) {
		argv := []string{program, strconv.Itoa(steps)}
		if len(sockets) > 0 {
			pick := `set -- ` + strings.Join(sockets, " ") + `; shift $((OMPI_COMM_WORLD_RANK % $#)); KEDGE_SOCKET=$1 exec `
			argv = []string{"sh", "-c", pick + strings.Join(argv, " ")}
		}
		out := testenv.Output(t, testenv.MPIRun(t, cluster.Dir(), ranks, argv...))
		match := regexp.MustCompile(`(?s)starting at step (\d+).*(step \d+ digest \w{16})`).FindStringSubmatch(out)
		require.NotNil(t, match, out)
		from, err := strconv.Atoi(match[1])
		require.NoError(t, err)
		return from, match[2]
	}

	cluster := up(t, local.Config{Nodes: 4})
	loseANode(t, cluster, program)
	survivors := []string{cluster.Socket(0), cluster.Socket(2), cluster.Socket(3)}
	resumed, _ := run(cluster, 6, 0, survivors...) // with no steps to take, it only says where it is
	require.Positive(t, resumed)
	from, _ := run(cluster, 6, resumed+50, survivors...)
	require.Equal(t, resumed, from)
	forgetNodes(t, cluster)
	from, digest := run(cluster, 12, resumed+100)
	require.Equal(t, resumed+50, from)

	unbroken := up(t, local.Config{Nodes: 2})
	_, want := run(unbroken, 8, resumed+100)
	require.Equal(t, want, digest)
	fields := globalFields(t, cluster)
	require.Len(t, fields, 4)
	for name, field := range globalFields(t, unbroken) {
		require.True(t, bytes.Equal(field, fields[name]), name)
	}

	manual, err := os.ReadFile(testenv.Path("docs", "reference", "data.md"))
	require.NoError(t, err)
	plot := string(regexp.MustCompile("(?s)```python\n(.*?)```").FindSubmatch(manual)[1])
	require.LessOrEqual(t, strings.Count(plot, "\n"), 5)
	dir, _ := python(t, cluster, "-c", strings.ReplaceAll(plot, "/scratch/ocean/store", cluster.Store()))
	require.FileExists(t, filepath.Join(dir, "surface.png"))
}

func TestFortranBlocks(t *testing.T) {
	testenv.Need(t, "libopenmpi-dev", "gfortran")
	program := testenv.Compile(t, "mpifort", testenv.Path("test/reshard/testdata/blocks.f90"), "-lkedge_fortran")
	testenv.Output(t, up(t, local.Config{Nodes: 2}).Command(t.Context(), 0, program))
}

// loseANode wipes node1 for good under 8 ranks that have saved.
func loseANode(t *testing.T, cluster *local.Cluster, program string) {
	var log bytes.Buffer
	job := testenv.MPIRun(t, cluster.Dir(), 8, program, "2000000000")
	job.Stdout, job.Stderr = &log, &log
	require.NoError(t, job.Start())
	ended := make(chan error, 1)
	go func() { ended <- job.Wait() }()
	for len(checkpoints(t, cluster)) == 0 {
		select {
		case err := <-ended:
			t.Fatalf("the job ended before it saved: %v\n%s", err, &log)
		case <-time.After(50 * time.Millisecond):
		}
	}
	require.NoError(t, cluster.Wipe("node1"))
	require.Error(t, <-ended)
}

func globalFields(t *testing.T, cluster *local.Cluster) map[string][]byte {
	c, err := reader.Open(t.Context(), cluster.Store(), 0)
	require.NoError(t, err)
	defer c.Close()
	fields := map[string][]byte{}
	for _, array := range c.Arrays() {
		fields[array.Name] = make([]byte, array.Bytes)
		require.NoError(t, c.ReadArray(t.Context(), array.Name, reader.Slice{}, fields[array.Name]))
	}
	return fields
}
