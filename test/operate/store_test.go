package operate_test

import (
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"halyard.example/kedge/internal/base/errcode"
	"halyard.example/kedge/internal/control/creds"
	"halyard.example/kedge/internal/launch/local"
)

// durableAt runs the model to a step, and drains its checkpoint.
func (s site) durableAt(step int64) checkpoint {
	s.runTo(step)
	return decode[checkpoint](s.t, s.says("drain", "--wait", "--json"))
}

func TestARollbackWithNoAgentsOutlivesTheNodesNewerCopies(t *testing.T) {
	s := up(t, local.Config{PlainStore: true})
	s.durableAt(10)
	s.durableAt(20)
	require.NoError(t, s.Kill("all"))
	require.EqualValues(t, 10, decode[checkpoint](t, s.says("rollback", "--step", "010", "--pin-newer", "--json")).Step)
	require.Regexp(t, ` 20 +durable .*pinned \(left by a rollback to step 10\), passed over`, s.says("list", "--store-only"))
	require.NoError(t, s.Start(t.Context(), "all"))
	require.EqualValues(t, 10, s.runTo(15))
}

func TestRecoverRebuildsAMissingLogWithNoAgents(t *testing.T) {
	s := up(t, local.Config{PlainStore: true})
	s.durableAt(10)
	s.durableAt(20)
	require.NoError(t, s.Wipe("all"))
	require.NoError(t, os.RemoveAll(filepath.Join(s.StoreDir(), "log")))
	require.Len(t, decode[[]checkpoint](t, s.says("recover", "--json")), 2)
	require.NoError(t, s.Start(t.Context(), "all"))
	require.EqualValues(t, 20, s.runTo(25))
}

func TestAFullStoreIsFreedAndRestoredFrom(t *testing.T) {
	s := up(t, local.Config{Keep: 1, KeepDurable: 1, StoreArgs: []string{"--capacity", "8MiB"}})
	pin := s.durableAt(10)
	s.says("pin", pin.id())
	s.durableAt(20)
	count := func(pattern ...string) int {
		files, _ := filepath.Glob(filepath.Join(s.StoreDir(), filepath.Join(pattern...)))
		return len(files)
	}
	require.Eventually(t, func() bool { return count("reserve", "*.reserve") == 16 }, patience, tick)
	client, err := s.Operator(t.Context())
	require.NoError(t, err)
	defer client.Close()
	fill := func() {
		for size := 4 << 20; size > 0; size /= 2 {
			for err = nil; err == nil; {
				err = client.Store().Put(t.Context(), "output/"+time.Now().Format(time.RFC3339Nano), strings.NewReader(strings.Repeat("x", size)))
			}
			require.Equal(t, errcode.NoRoom, errcode.CodeOf(err))
		}
	}

	fill()
	s.says("unpin", pin.id())
	require.Eventually(t, func() bool { return count("checkpoints", "*") == 1 }, patience, tick)
	require.NoError(t, s.Wipe("node0", "node1", "node2", "node3"))
	fill()
	require.NoError(t, s.Start(t.Context(), "node0", "node1", "node2", "node3"))
	require.EqualValues(t, 20, s.runTo(25))
}

func TestRecoverNamesTheCheckpointThatItGivesUp(t *testing.T) {
	s := up(t, local.Config{PlainStore: true})
	s.durableAt(10)
	newest := s.durableAt(20)
	require.NoError(t, s.Wipe("all"))
	require.NoError(t, os.RemoveAll(filepath.Join(s.StoreDir(), "log")))
	require.NoError(t, os.Remove(s.files(s.StoreDir(), "checkpoints", newest.id()+"-*", "*", "*.bundle")[0]))
	require.Contains(t, s.kedge("recover").exits(0).err.String(), "checkpoint "+newest.id()+" (step 20) is not whole")
}

func TestNewCredentialsLeaveTheNodesCopiesInReach(t *testing.T) {
	s := up(t, local.Config{PlainStore: true})
	s.durableAt(10)
	require.NoError(t, s.Kill("all"))
	for _, path := range append(s.files(s.StoreDir(), "checkpoints", "*", "*", "*.bundle"), filepath.Join(s.StoreDir(), creds.Key)) {
		require.NoError(t, os.Remove(path))
	}
	require.NoError(t, s.Start(t.Context(), "all"))
	require.EqualValues(t, 10, s.runTo(15))
}
