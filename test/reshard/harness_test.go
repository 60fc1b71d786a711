// Package reshard_test saves on one layout and restores on another, through real clients and agents.
package reshard_test

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"halyard.example/kedge/client"
	"halyard.example/kedge/internal/format/arrays/arraystest"
	"halyard.example/kedge/internal/format/pb"
	"halyard.example/kedge/internal/launch/local"
	"halyard.example/kedge/internal/launch/local/localtest"
	"halyard.example/kedge/test/testenv"
)

func up(t testing.TB, config local.Config) *local.Cluster {
	config.Binary = testenv.Kedge(t)
	return localtest.Up(t, config)
}

// launch runs each rank of a new run in a goroutine, and returns their errors.
func launch(cluster *local.Cluster, size int, work func(rank int, k *client.Client) error) []error {
	return launchOn(cluster, cluster.Placement(size, 0), work)
}

// launchOn is launch with each rank's node given.
func launchOn(cluster *local.Cluster, nodes []int, work func(rank int, k *client.Client) error) []error {
	size := len(nodes)
	run, errs := fmt.Sprint("run-", rand.Uint64()), make([]error, size)
	var ranks sync.WaitGroup
	for rank := range size {
		ranks.Go(func() {
			k, err := client.Open(client.Options{Run: run, Rank: rank, Size: size, Socket: cluster.Socket(nodes[rank]), Snapshot: "copy", MaxStall: time.Minute})
			if err == nil {
				err = errors.Join(work(rank, k), k.Close())
			}
			errs[rank] = err
		})
	}
	ranks.Wait()
	return errs
}

func succeed(t testing.TB, errs []error) {
	t.Helper()
	require.NoError(t, errors.Join(errs...))
}

func allFail(t *testing.T, errs []error, want error, text string) {
	t.Helper()
	for _, err := range errs {
		require.ErrorIs(t, err, want)
		require.ErrorContains(t, err, text)
	}
}

func save(k *client.Client, step int64, flags client.Flags) error {
	if err := k.Checkpoint(step, client.Required|flags); err != nil {
		return err
	}
	_, err := k.Wait(client.Durable, -1)
	return err
}

// layout deals the blocks of the array "u" out to ranks, so that one may have several, or none.
type layout struct {
	ranks  int
	blocks []arraystest.Block
}

func blockName(i int) string { return fmt.Sprint("u", i) }

func (l layout) protect(k *client.Client, rank int, memory [][]int64) (err error) {
	for i := rank; i < len(l.blocks); i += l.ranks {
		b := l.blocks[i]
		err = errors.Join(err, k.ProtectBlock(blockName(i), memory[i], client.Block{
			Array: "u", Shape: b.Shape(), Fortran: b.Fortran, GlobalShape: b.Global, Offset: b.Offset, Halo: b.Before, HaloAfter: b.After,
		}))
	}
	return err
}

// save replaces the job's work with a checkpoint of this layout, and returns the cells that it has.
func (l layout) save(t *testing.T, cluster *local.Cluster, step int64) (covered map[int64]bool) {
	covered = map[int64]bool{}
	var memory [][]int64
	for _, b := range l.blocks {
		memory = append(memory, b.Saved(covered))
	}
	succeed(t, launch(cluster, l.ranks, func(rank int, k *client.Client) error {
		clock := step
		return errors.Join(l.protect(k, rank, memory), k.ProtectSame("clock", &clock), save(k, step, client.Replace))
	}))
	return covered
}

func (l layout) unset() (memory [][]int64) {
	for _, b := range l.blocks {
		memory = append(memory, slices.Repeat([]int64{arraystest.Unset}, len(b.Cells())))
	}
	return memory
}

// restore checks every cell that a run on this layout gets, and then has it save if it should.
func (l layout) restore(t *testing.T, cluster *local.Cluster, step int64, covered map[int64]bool, thenSave bool) {
	memory := l.unset()
	succeed(t, launch(cluster, l.ranks, func(rank int, k *client.Client) error {
		var clock int64
		err := errors.Join(l.protect(k, rank, memory), k.ProtectSame("clock", &clock))
		from, failed := k.Restore()
		if err != nil || failed != nil {
			return errors.Join(err, failed)
		}
		assert.True(t, k.LayoutChanged())
		assert.Equal(t, [2]int64{step, step}, [2]int64{from.Step, clock})
		for i := rank; i < len(l.blocks); i += l.ranks {
			want, wantUncovered := l.blocks[i].Restored(covered)
			uncovered, err := k.Uncovered(blockName(i))
			assert.NoError(t, err)
			assert.Equal(t, wantUncovered, uncovered)
			assert.True(t, slices.Equal(want, memory[i]), "block %+v", l.blocks[i])
		}
		if clock++; thenSave {
			return save(k, clock, 0)
		}
		return nil
	}))
}

// strips divides an array evenly along one dimension, with a halo of one cell.
func strips(global []int64, along, ranks int) layout {
	l := layout{ranks: ranks}
	for rank := range int64(ranks) {
		ones := slices.Repeat([]int64{1}, len(global))
		b := arraystest.Block{Global: global, Offset: make([]int64, len(global)), Interior: slices.Clone(global), Before: ones, After: ones}
		b.Offset[along] = global[along] * rank / int64(ranks)
		b.Interior[along] = global[along]*(rank+1)/int64(ranks) - b.Offset[along]
		l.blocks = append(l.blocks, b)
	}
	return l
}

// forgetNodes leaves the job only in the store.
func forgetNodes(t *testing.T, cluster *local.Cluster) {
	var names []string
	for _, n := range cluster.Nodes() {
		names = append(names, n.Name)
	}
	require.NoError(t, cluster.Wipe(names...))
	require.NoError(t, cluster.Start(t.Context(), names...))
	require.NoError(t, cluster.WaitReady(t.Context()))
}

func checkpoints(t *testing.T, cluster *local.Cluster) []*pb.CheckpointInfo {
	status, err := cluster.Status(t.Context())
	require.NoError(t, err)
	return status.Checkpoints
}
