// Every release must open the stores in testdata, which earlier ones wrote. Never
// change them. When a format changes, add one with `go test ./test/format -write v3`,
// and one each to testdata/clusters and testdata/campaigns, with their write.sh.
package format_test

import (
	"bytes"
	"encoding/binary"
	"errors"
	"flag"
	"fmt"
	"math"
	"math/rand/v2"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"halyard.example/kedge/client"
	"halyard.example/kedge/internal/control/creds"
	"halyard.example/kedge/internal/format/pb"
	"halyard.example/kedge/internal/launch/local"
	"halyard.example/kedge/internal/launch/local/localtest"
	"halyard.example/kedge/reader"
)

var write = flag.String("write", "", "write a store in the current format to this new directory in testdata")

const (
	size     = 3
	fileName = "out/notes.txt"
)

// regions returns a rank's state at a step. Each kind of data takes another path through the codec.
func regions(rank int, step int64) map[string][]byte {
	var field []byte
	for i := range 6000 {
		field = binary.LittleEndian.AppendUint64(field, math.Float64bits(max(0, float64((i%90-30)*(i/90+int(step)))/7)))
	}
	noise := make([]byte, 3001)
	_, _ = rand.NewChaCha8([32]byte{byte(rank), byte(step)}).Read(noise)
	return []map[string][]byte{
		{"field": field, "empty": {}},
		{"noise": noise},
		{"two chunks": bytes.Repeat(fmt.Appendf(nil, "step %d\n", step), 400_000)},
	}[rank]
}

func notes(rank int, step int64) []byte { return fmt.Appendf(nil, "rank %d at step %d\n", rank, step) }

// eachRank runs one run of the job, with ranks 0 and 2 on the same node.
func eachRank(t *testing.T, cluster *local.Cluster, work func(rank int, k *client.Client) error) {
	var ranks errgroup.Group
	run := fmt.Sprint(rand.Uint64())
	for rank := range size {
		ranks.Go(func() error {
			k, err := client.Open(client.Options{Job: "fixture", Run: run, Rank: rank, Size: size, Socket: cluster.Socket(rank % 2)})
			if err != nil {
				return err
			}
			defer k.Close()
			return work(rank, k)
		})
	}
	require.NoError(t, ranks.Wait())
}

func save(rank int, k *client.Client, step int64, flags client.Flags) error {
	for name, data := range regions(rank, step) {
		if err := k.Protect(name, data); err != nil {
			return err
		}
	}
	path, err := k.WritePath(fileName)
	if err == nil {
		err = os.WriteFile(path, notes(rank, step), 0o600)
	}
	if err == nil {
		err = k.Checkpoint(step, flags|client.Required)
	}
	if err == nil || errors.Is(err, client.ErrUnrecorded) {
		_, err = k.Wait(client.Durable, time.Minute)
	}
	return err
}

func restore(rank int, k *client.Client, step int64) error {
	want, got := regions(rank, step), map[string][]byte{}
	for name, data := range want {
		got[name] = make([]byte, len(data))
		if err := k.Protect(name, got[name]); err != nil {
			return err
		}
	}
	if _, err := k.Restore(); err != nil {
		return err
	}
	path, err := k.ReadPath(fileName)
	if err != nil {
		return err
	}
	want[fileName] = notes(rank, step)
	if got[fileName], err = os.ReadFile(path); err != nil {
		return err
	}
	for name := range want {
		if !bytes.Equal(want[name], got[name]) {
			return fmt.Errorf("rank %d: %q is not as it was at step %d", rank, name, step)
		}
	}
	return nil
}

func writeStore(t *testing.T, to string) {
	require.NoDirExists(t, to)
	cluster := localtest.Up(t, local.Config{Nodes: 2, Racks: 2, PlainStore: true})
	eachRank(t, cluster, func(rank int, k *client.Client) error {
		if err := save(rank, k, 10, client.Pin); err != nil {
			return err
		}
		return save(rank, k, 20, 0)
	})
	require.NoError(t, cluster.Down())
	require.NoError(t, os.Remove(filepath.Join(cluster.StoreDir(), creds.Key)))
	require.NoError(t, os.RemoveAll(filepath.Join(cluster.StoreDir(), "reserve")))
	require.NoError(t, os.CopyFS(to, os.DirFS(cluster.StoreDir())))
}

func TestStoresOfEveryReleaseOpen(t *testing.T) {
	if *write != "" {
		writeStore(t, filepath.Join("testdata", *write))
	}
	stores, err := filepath.Glob("testdata/v*")
	require.NoError(t, err)
	require.NotEmpty(t, stores)
	for _, fixture := range stores {
		t.Run(filepath.Base(fixture), func(t *testing.T) {
			t.Parallel()
			stored, err := reader.Open(t.Context(), fixture, 0)
			require.NoError(t, err)
			defer stored.Close()
			field, err := stored.Read(t.Context(), 0, "field")
			require.NoError(t, err)
			require.Equal(t, regions(0, 20)["field"], field)

			dir := localtest.Dir(t)
			require.NoError(t, os.CopyFS(filepath.Join(dir, "store"), os.DirFS(fixture)))
			cluster := localtest.Up(t, local.Config{Dir: dir, Nodes: 3, Racks: 3})
			verified, err := cluster.Do(t.Context(), &pb.Command{Verb: pb.Command_VERIFY})
			require.NoError(t, err)
			require.Empty(t, verified.Findings)
			require.Len(t, verified.Checkpoints, 2)
			pinned := verified.Checkpoints[0]
			require.True(t, pinned.Pinned)
			eachRank(t, cluster, func(rank int, k *client.Client) error { return restore(rank, k, 20) })

			back, err := cluster.Do(t.Context(), &pb.Command{Verb: pb.Command_ROLLBACK, Id: pinned.Id})
			require.NoError(t, err)
			require.Greater(t, back.Checkpoints[0].Id, stored.ID)
			eachRank(t, cluster, func(rank int, k *client.Client) error { return restore(rank, k, 10) })
		})
	}
}
