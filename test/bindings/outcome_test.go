package bindings_test

import (
	"crypto/rand"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"halyard.example/kedge/client"
	"halyard.example/kedge/internal/launch/local"
	"halyard.example/kedge/internal/launch/local/localtest"
	"halyard.example/kedge/test/testenv"
)

func openRank(t *testing.T, cluster *local.Cluster, run string, rank, size int) *client.Client {
	k, err := client.Open(client.Options{Run: run, Rank: rank, Size: size, Socket: cluster.Socket(0), MaxStall: time.Minute})
	require.NoError(t, err)
	require.NoError(t, k.Protect("u", make([]int64, 4)))
	return k
}

func TestAPinIsOwedUntilItIsSaved(t *testing.T) {
	cluster := localtest.Up(t, local.Config{Nodes: 2})
	k := openRank(t, cluster, rand.Text(), 0, 1)
	require.ErrorIs(t, k.SkipCall(-1, client.Pin, "it has not converged"), client.ErrSkipped)
	require.ErrorIs(t, k.SkipCall(2, client.Pin, "it has not converged"), client.ErrSkipped)
	for _, step := range []int64{2, 3} {
		called := k.Checkpoint(step, client.Pin)
		_, waited := k.Wait(client.Saved, client.Forever)
		if called != nil || waited != nil {
			require.ErrorIs(t, called, client.ErrUnrecorded)
			require.ErrorIs(t, waited, client.ErrUnrecorded)
		}
	}
	require.NoError(t, k.Close())
	status, err := cluster.Status(t.Context())
	require.NoError(t, err)
	require.Len(t, status.MissedPins, 1)
	require.EqualValues(t, -1, status.MissedPins[0].Step)
}

func TestOnlyAWaitForDurableVouchesForAPinThatTheStoreMissed(t *testing.T) {
	cluster := localtest.Up(t, local.Config{Nodes: 3, Racks: 3})
	k := openRank(t, cluster, rand.Text(), 0, 1)
	reaches := func(level client.Level, step int64, want error) {
		info, err := k.Wait(level, client.Forever)
		require.ErrorIs(t, err, want)
		require.Equal(t, step, info.Step)
	}
	require.NoError(t, k.Checkpoint(1, client.Required))
	reaches(client.Durable, 1, nil)

	store, away := filepath.Join(cluster.Dir(), "store"), filepath.Join(cluster.Dir(), "away")
	require.NoError(t, os.Rename(store, away))
	require.ErrorIs(t, k.Checkpoint(2, client.Pin), client.ErrUnrecorded)
	reaches(client.Saved, 2, client.ErrUnrecorded)
	require.NoError(t, k.Checkpoint(3, client.Required))
	reaches(client.Saved, 3, nil)
	require.ErrorIs(t, k.Checkpoint(4, client.Pin), client.ErrUnrecorded)
	reaches(client.Saved, 4, client.ErrUnrecorded)

	require.NoError(t, os.Rename(away, store))
	reaches(client.Durable, 4, nil)
	require.NoError(t, k.Close())
}

func TestCloseReportsASkipThatNoOtherCallHas(t *testing.T) {
	cluster, run := localtest.Up(t, local.Config{Nodes: 2}), rand.Text()
	var ranks []*client.Client
	for rank := range 3 {
		ranks = append(ranks, openRank(t, cluster, run, rank, 3))
	}
	require.NoError(t, ranks[0].Checkpoint(1, client.Required))
	require.NoError(t, ranks[1].Checkpoint(1, client.Required))
	require.ErrorIs(t, ranks[2].Skip("it has not converged"), client.ErrSkipped)
	_, err := ranks[1].Wait(client.Saved, client.Forever)
	require.ErrorIs(t, err, client.ErrSkipped)

	require.ErrorIs(t, ranks[0].Close(), client.ErrSkipped)
	require.NoError(t, ranks[1].Close())
	require.NoError(t, ranks[2].Close())
}

// A rank that kept its refusal to itself would leave the other to time out.
func TestALoadThatPythonRefusesFailsOnAllRanks(t *testing.T) {
	const python = `
import kedge, numpy
from mpi4py import MPI
with kedge.Client("job", MPI.COMM_WORLD) as k:
    k.save(1, {"u": (u := numpy.zeros(4))}, required=True)
    k.wait()
    for mistake in lambda saved: saved.into("u", list(u)), lambda saved: 1 / 0:
        try:
            with k.load() as saved:
                saved.into("u", u)
                if MPI.COMM_WORLD.rank == 1:
                    mistake(saved)
        except (kedge.InvalidError, ZeroDivisionError):
            print("refused")
`
	testenv.Need(t, "python3-numpy", "python3-mpi4py")
	out := testenv.Output(t, testenv.MPIRun(t, localtest.Up(t, local.Config{Nodes: 2}).Dir(), 2, append(testenv.Python(t), "-c", python)...))
	require.Equal(t, 4, strings.Count(out, "refused"), out)
}

// Three ranks on two nodes have saved two tiles each, of two arrays. Each case says which of them the ranks then restore.
func TestAllRanksLearnThatOneHasDroppedABlock(t *testing.T) {
	const python = `
import kedge, numpy
from mpi4py import MPI
rank = MPI.COMM_WORLD.rank
tiles = {array + tile: numpy.zeros(4) for array in "uv" for tile in "01"}
def state(names):
    blocks = {name: kedge.Block(tiles[name], 24, 8 * rank + 4 * int(name[1]), array=name[0]) for name in names}
    return {"time": kedge.Same(time), **blocks}
def load(k, names):
    with k.load() as saved:
        for name, target in state(names).items():
            saved.into(name, target)
time = numpy.zeros(1)
with kedge.Client("job", MPI.COMM_WORLD) as k:
    k.save(1, state(tiles), required=True)
    k.wait()
for last, others, changed in (
    (tiles, tiles, False),
    (["u0", "v0"], tiles, True),
    (["u0", "u1"], tiles, True),
    ([], tiles, True),
    ([], [], False),
    (["u0", "u1"], ["u0", "u1"], False),
):
    with kedge.Client("job", MPI.COMM_WORLD) as k:
        load(k, last if rank == 2 else others)
        assert k.layout_changed() == changed, (rank, last)
        load(k, tiles)
        assert not k.layout_changed(), (rank, last)
    MPI.COMM_WORLD.barrier()
`
	testenv.Need(t, "python3-numpy", "python3-mpi4py")
	program := append(testenv.Python(t), "-m", "mpi4py", "-c", python)
	testenv.Output(t, testenv.MPIRun(t, localtest.Up(t, local.Config{Nodes: 2}).Dir(), 3, program...))
}
