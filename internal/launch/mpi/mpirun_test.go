package mpi

import (
	"fmt"
	"os"
	"os/exec"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

// The words are split as MPICH splits them, and run as srun would on the spare, which Slurm numbers last.
func TestMPICHsProxiesAreNumberedByTheMachineFile(t *testing.T) {
	t.Setenv("HYDRA_LAUNCHER_EXTRA_ARGS", "--external-launcher")
	env, err := HydraEnv([]string{"true"}, strings.Fields("n0 n0 n4 n4 n2 n2"))
	require.NoError(t, err)
	words := strings.Split(strings.TrimPrefix(env[0], "HYDRA_LAUNCHER_EXTRA_ARGS="), " ")
	require.Equal(t, "--external-launcher", words[0])
	proxy := exec.Command(words[1], append(words[2:], "/usr/bin/printenv", "SLURM_NODEID")...)
	proxy.Env = append(env, "SLURMD_NODENAME=n4", "SLURM_NODEID=2")
	out, err := proxy.Output()
	require.NoError(t, err)
	require.Equal(t, "1\n", string(out))

	env, err = HydraEnv(strings.Fields("-launcher ssh true"), []string{"n0"})
	require.NoError(t, err)
	require.Empty(t, env, "ssh would take the words for its own")
}

func TestMPICHIsRefusedOnlyForMoreNodesThanLinuxPassesOn(t *testing.T) {
	var hosts []string
	for i := range 8192 {
		hosts = append(hosts, fmt.Sprintf("node%011d", i))
	}
	_, err := HydraEnv([]string{"true"}, hosts)
	require.ErrorContains(t, err, "start the ranks with srun")

	longest := exec.Command("true")
	longest.Env, err = HydraEnv([]string{"true"}, hosts[1:])
	require.NoError(t, err)
	require.NoError(t, longest.Run())
}

func TestOpenMPI5GetsOneMachineFile(t *testing.T) {
	args, err := placeOpenMPI(OpenMPI5, strings.Fields("-n 1 true : -n 1 true : -n 1 true"), []string{"a", "c", "b"}, nil, t.TempDir())
	require.NoError(t, err)
	require.Equal(t, 1, strings.Count(strings.Join(args, " "), " -machinefile "))
	for option, want := range map[string]string{"-machinefile": "a\nc\nb\n", "--default-hostfile": "c\nb\n"} {
		file, _ := OpenMPI5.Programs(args)[0].Cut(option)
		text, err := os.ReadFile(file)
		require.NoError(t, err)
		require.Equal(t, want, string(text))
	}
}

func TestMpirunGetsABucketsKeysByNameAlone(t *testing.T) {
	env := []string{"AWS_SECRET_ACCESS_KEY=hush", "AWS_ENDPOINT_URL=http://127.0.0.1:9"}
	require.Equal(t, []string{"-x", "AWS_SECRET_ACCESS_KEY", "-x", "AWS_ENDPOINT_URL"}, exportOptions(env))
}
