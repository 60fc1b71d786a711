package format_test

import (
	"crypto/sha256"
	"encoding/pem"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"halyard.example/kedge/internal/control/creds"
	"halyard.example/kedge/internal/format/pb"
	"halyard.example/kedge/internal/launch/local"
	"halyard.example/kedge/internal/launch/local/localtest"
	"halyard.example/kedge/internal/store"
	"halyard.example/kedge/test/testenv"
)

// unpack lays out a fixture's store and disks for a local cluster, and returns its directory.
func unpack(t *testing.T, fixture string) string {
	dir := localtest.Dir(t)
	require.NoError(t, os.Mkdir(filepath.Join(dir, "store"), 0o700))
	require.NoError(t, os.CopyFS(filepath.Join(dir, "store"), os.DirFS(filepath.Join(fixture, "store"))))
	st, err := store.Open(filepath.Join(dir, "store"))
	require.NoError(t, err)
	defer st.Close()
	credentials, err := creds.Ensure(t.Context(), st)
	require.NoError(t, err)
	location, err := st.Location(t.Context())
	require.NoError(t, err)
	// The fixtures up to 0.3.0 have no identity, and get that of the new credentials.
	identity := credentials.Certificates[0].Certificate[0]
	if text, err := os.ReadFile(filepath.Join(fixture, "store", "identity.pem")); err == nil {
		block, _ := pem.Decode(text)
		identity = block.Bytes
	}
	// This name is part of the format, so it is spelled out here.
	sum := sha256.Sum256(append([]byte(location), identity...))
	for _, node := range []string{"node0", "node1"} {
		home := filepath.Join(dir, node, fmt.Sprintf("store-%x", sum[:8]))
		require.NoError(t, os.MkdirAll(home, 0o700))
		require.NoError(t, os.CopyFS(home, os.DirFS(filepath.Join(fixture, node))))
	}
	return dir
}

// runJob runs a rank of testdata/clusters/job.c on each node.
func runJob(t *testing.T, cluster *local.Cluster, program string, args ...string) {
	var ranks []*exec.Cmd
	var out testenv.Buffer
	for rank := range 2 {
		cmd := testenv.Command(t, program, args...)
		cmd.Env = append(cmd.Env, "KEDGE_SOCKET="+cluster.Socket(rank), fmt.Sprint("KEDGE_RUN=", args[1], args[0]), fmt.Sprint("KEDGE_RANK=", rank), "KEDGE_SIZE=2")
		cmd.Stdout, ranks = &out, append(ranks, cmd)
		require.NoError(t, cmd.Start())
	}
	for _, cmd := range ranks {
		require.NoError(t, cmd.Wait(), "%v: %s", args, &out)
	}
}

// testdata/clusters/write.sh wrote each of these, with one release, and says what they hold.
func TestClustersOfEveryFormatResume(t *testing.T) {
	fixtures, err := filepath.Glob("testdata/clusters/v*")
	require.NoError(t, err)
	require.Len(t, fixtures, 7)
	program := testenv.Compile(t, "cc", "testdata/clusters/job.c")
	for _, fixture := range fixtures {
		t.Run(filepath.Base(fixture), func(t *testing.T) {
			t.Parallel()
			cluster := localtest.Up(t, local.Config{Dir: unpack(t, fixture), Nodes: 2, Racks: 2})
			job := func(args ...string) { runJob(t, cluster, program, args...) }
			do := func(command *pb.Command) *pb.Answer {
				answer, err := cluster.Do(t.Context(), command)
				require.NoError(t, err)
				return answer
			}
			job("40", "restore")
			ids, pinned := map[int64]uint64{}, []int64(nil)
			for _, k := range do(&pb.Command{Verb: pb.Command_LIST}).Checkpoints {
				if ids[k.Step] = k.Id; k.Pinned {
					pinned = append(pinned, k.Step)
				}
			}
			require.Equal(t, []int64{10, 30}, pinned)
			job("50", "saved")
			drained := do(&pb.Command{Verb: pb.Command_DRAIN, Wait: true}).Checkpoints[0]
			require.EqualValues(t, 50, drained.Step)
			require.Greater(t, drained.Id, ids[40])
			require.Empty(t, do(&pb.Command{Verb: pb.Command_VERIFY}).Findings)
			for _, step := range []int64{30, 10} {
				do(&pb.Command{Verb: pb.Command_ROLLBACK, Id: ids[step]})
				job(fmt.Sprint(step), "restore")
			}
		})
		t.Run(filepath.Base(fixture)+" without the disks", func(t *testing.T) {
			t.Parallel()
			dir := unpack(t, fixture)
			require.NoError(t, os.RemoveAll(filepath.Join(dir, "node0")))
			require.NoError(t, os.RemoveAll(filepath.Join(dir, "node1")))
			cluster := localtest.Up(t, local.Config{Dir: dir, Nodes: 2, Racks: 2})
			runJob(t, cluster, program, "20", "restore")
		})
	}
}
