package mpi

import (
	"fmt"
	"os"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

// Both kinds of mpirun look each line up among all nodes, which at 8,192 of them takes 10 s and more.
func TestALargeMpirunGetsALineForEachNode(t *testing.T) {
	var hosts []string
	for i := range 8192 {
		hosts = append(hosts, slices.Repeat([]string{fmt.Sprint("n", i)}, 127-i%2)...)
	}
	for l, want := range map[Launcher]string{Mpirun: "n0:127\nn1:126\n", OpenMPI: "n0 slots=127\nn1 slots=126\n", OpenMPI5: "n0 slots=127\nn1 slots=126\n"} {
		args, err := PlaceMpirun(l, strings.Fields(fmt.Sprint("-n ", len(hosts)-5, " true : -n 5 true")), hosts, nil, t.TempDir())
		require.NoError(t, err)
		require.False(t, MapsItself(args))
		file, _ := l.Programs(args)[0].Cut("-machinefile")
		text, err := os.ReadFile(file)
		require.NoError(t, err)
		require.Equal(t, 8192, strings.Count(string(text), "\n"))
		require.Equal(t, want, string(text[:len(want)]))
	}
}
