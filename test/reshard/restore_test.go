package reshard_test

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"halyard.example/kedge/client"
	"halyard.example/kedge/internal/format/arrays/arraystest"
	"halyard.example/kedge/internal/format/pb"
	"halyard.example/kedge/internal/lab/s3server"
	"halyard.example/kedge/internal/launch/local"
	"halyard.example/kedge/reader"
)

// Each round saves a random layout, restores on another and saves that. The reader must see the same array in both.
func TestRandomLayouts(t *testing.T) {
	cluster := up(t, local.Config{Nodes: 4})
	for round := range int64(12) {
		random := rand.New(rand.NewPCG(uint64(round), 0))
		global := [][]int64{{700_001}, {901, 700}, {90, 101, 70}, {20, 31, 30, 29}}[round%4]
		old := layout{1 + random.IntN(6), arraystest.Divide(random, global, 2+random.IntN(8))}
		next := layout{old.ranks + 1 + random.IntN(4), arraystest.Divide(random, global, 1+random.IntN(9))}
		if round%2 == 0 {
			old, next = layout{next.ranks, old.blocks}, layout{old.ranks, next.blocks}
		}
		if round%3 == 0 {
			old.blocks = old.blocks[1:] // land
		}
		covered := old.save(t, cluster, 10*round)
		requireRead(t, cluster, random, global, covered)
		next.restore(t, cluster, 10*round, covered, true)
		requireRead(t, cluster, random, global, covered)
	}
}

// requireRead reads a random slice of the newest checkpoint's array, in either order.
func requireRead(t *testing.T, cluster *local.Cluster, random *rand.Rand, global []int64, covered map[int64]bool) {
	c, err := reader.Open(t.Context(), cluster.Store(), 0)
	require.NoError(t, err)
	defer c.Close()
	slice := reader.Slice{Fortran: random.IntN(2) == 0}
	picked := arraystest.Block{Fortran: slice.Fortran, Offset: make([]int64, len(global))}
	for _, extent := range global {
		r := reader.Range{Start: random.Int64N(extent / 2), Step: 1 + random.Int64N(3)}
		r.Count = 1 + random.Int64N((extent-r.Start)/r.Step)
		slice.Ranges, picked.Interior = append(slice.Ranges, r), append(picked.Interior, r.Count)
	}
	picked.Global, picked.Before, picked.After = picked.Interior, picked.Offset, picked.Offset
	var want []int64
	for _, cell := range picked.Cells() {
		index, rest, size := int64(0), cell.Index, int64(1)
		for d, r := range slices.Backward(slice.Ranges) {
			index, rest, size = index+(r.Start+rest%r.Count*r.Step)*size, rest/r.Count, size*global[d]
		}
		if !covered[index] {
			index = arraystest.Unset
		}
		want = append(want, index)
	}
	got := slices.Repeat([]int64{arraystest.Unset}, len(want))
	require.NoError(t, c.ReadArray(t.Context(), "u", slice, client.Bytes(got)))
	require.True(t, slices.Equal(want, got), "%+v", slice)
}

func TestTheSameNumberOfRanks(t *testing.T) {
	cluster := up(t, local.Config{Nodes: 3})
	global := []int64{60, 50}
	rows := strips(global, 0, 3)
	covered := rows.save(t, cluster, 1)

	restore := func(l layout) [][]int64 {
		memory := l.unset()
		succeed(t, launch(cluster, l.ranks, func(rank int, k *client.Client) error {
			err := errors.Join(l.protect(k, rank, memory), k.ProtectSame("clock", new(int64)))
			_, failed := k.Restore()
			return errors.Join(err, failed)
		}))
		return memory
	}
	for i, memory := range restore(rows) {
		require.Equal(t, rows.blocks[i].Saved(covered), memory, "the same layout gets its own halos back")
	}
	strips(global, 1, 3).restore(t, cluster, 1, covered, false)

	// Rank 0 keeps one of its two blocks as it was, and must not be blamed for leaving the other to rank 1.
	four := strips(global, 0, 4)
	layout{3, four.blocks}.save(t, cluster, 2)
	succeed(t, launch(cluster, 3, func(rank int, k *client.Client) error {
		err, memory := k.ProtectSame("clock", new(int64)), four.unset()
		for _, i := range [][]int{{0}, {1, 3}, {2}}[rank] {
			err = errors.Join(err, four.protect(k, i, memory))
		}
		_, failed := k.Restore()
		return errors.Join(err, failed, save(k, 2, 0))
	}))
	strips(global, 1, 2).restore(t, cluster, 2, covered, false)
}

// Rows become columns, so that every node wants a part of every chunk.
func TestAColdRestoreReadsTheStoreOnce(t *testing.T) {
	cluster := up(t, local.Config{Nodes: 4})
	global := []int64{1200, 1000}
	covered := strips(global, 0, 4).save(t, cluster, 1)
	stored := checkpoints(t, cluster)[0].StoredBytes
	forgetNodes(t, cluster)
	strips(global, 1, 7).restore(t, cluster, 1, covered, false)
	counters, err := s3server.ReadCounters(t.Context(), cluster.Store())
	require.NoError(t, err)
	require.InEpsilon(t, stored, counters.BytesRead, 0.01)
}

// Two ranks leave two nodes idle, which are given bundles to fetch. One of those dies at it.
func TestAColdRestoreOutlivesANodeThatFetches(t *testing.T) {
	cluster := up(t, local.Config{Nodes: 4, StoreRate: "1MB/s"})
	global := []int64{1200, 1000}
	covered := strips(global, 0, 4).save(t, cluster, 1)
	forgetNodes(t, cluster)
	var killer sync.WaitGroup
	defer killer.Wait()
	killer.Go(func() {
		assert.Eventually(t, func() bool {
			counters, _ := s3server.ReadCounters(t.Context(), cluster.Store())
			return counters.BytesRead > 0
		}, time.Minute, time.Millisecond)
		assert.NotContains(t, cluster.Placement(2, 0), 3)
		assert.NoError(t, cluster.Kill("node3"))
	})
	strips(global, 1, 2).restore(t, cluster, 1, covered, false)
}

func TestADamagedCopyIsPassedOver(t *testing.T) {
	cluster := up(t, local.Config{Nodes: 4})
	global := []int64{1200, 1000}
	covered := strips(global, 0, 4).save(t, cluster, 1)
	require.NoError(t, cluster.Kill("node0"))
	files, err := filepath.Glob(filepath.Join(cluster.Disk(0), "*", "bundles", "*.bundle"))
	require.NoError(t, err)
	require.NotEmpty(t, files)
	for _, name := range files {
		data, err := os.ReadFile(name)
		require.NoError(t, err)
		for at := 8192; at < len(data)-8192; at += 100_000 {
			data[at]++
		}
		require.NoError(t, os.WriteFile(name, data, 0o600))
	}
	require.NoError(t, cluster.Start(t.Context(), "node0"))
	strips(global, 1, 5).restore(t, cluster, 1, covered, false)
}

func TestWhatIsNotDescribedIsNamedAndNothingIsLost(t *testing.T) {
	cluster := up(t, local.Config{Nodes: 3})
	global := []int64{60, 50}
	resume := func(l layout, step int64, withSeed bool) []error {
		memory := l.unset()
		return launch(cluster, l.ranks, func(rank int, k *client.Client) error {
			err := l.protect(k, rank, memory)
			if withSeed {
				err = errors.Join(err, k.Protect("seed", new(int64)))
			}
			if _, failed := k.Restore(); failed != nil && !errors.Is(failed, client.ErrNone) {
				return failed
			}
			if step == 2 {
				err = errors.Join(err, k.Unprotect("seed"))
			}
			return errors.Join(err, save(k, step, 0))
		})
	}
	succeed(t, resume(strips(global, 0, 3), 1, true))
	allFail(t, resume(strips(global, 0, 2), 9, true), client.ErrMismatch, `"seed"`)
	allFail(t, resume(strips(global, 1, 3), 9, true), client.ErrMismatch, `"seed"`)
	allFail(t, resume(strips(global, 1, 3), 9, false), client.ErrMismatch, `"seed"`)
	succeed(t, resume(strips(global, 0, 3), 2, true))
	allFail(t, resume(strips(global, 0, 2), 9, true), client.ErrMismatch, `"seed"`)
	allFail(t, resume(strips([]int64{60, 51}, 0, 2), 9, false), client.ErrMismatch, "[60 50]")
	succeed(t, resume(strips(global, 0, 2), 3, false))
}

func TestContradictionsAreRefusedAtTheCheckpoint(t *testing.T) {
	cluster := up(t, local.Config{Nodes: 2})
	for step, c := range []struct {
		want          string
		rank          int // is wrong; 1 shares its node with 0, and 2 does not
		offset, clock int64
	}{{"overlap", 1, 5, 0}, {"overlap", 2, 15, 0}, {"different bytes", 1, 10, 1}, {"different bytes", 2, 20, 1}} {
		succeed(t, launch(cluster, 4, func(rank int, k *client.Client) error {
			u, clock := make([]float64, 10), int64(0)
			protect := func(offset int64) error {
				return errors.Join(k.ProtectSame("clock", &clock), k.ProtectBlock("u", u, client.Block{GlobalShape: []int64{40}, Offset: []int64{offset}}))
			}
			err := protect(int64(10 * rank))
			if rank == c.rank {
				clock, err = c.clock, protect(c.offset)
			}
			refusal := save(k, int64(step), client.Replace)
			assert.ErrorIs(t, refusal, client.ErrInvalid)
			assert.ErrorContains(t, refusal, c.want)
			clock = 0
			return errors.Join(err, protect(int64(10*rank)), save(k, int64(step), client.Replace))
		}))
	}
}

func TestAProgramThatNeverWaitsHearsOfAnOverlap(t *testing.T) {
	allFail(t, launch(up(t, local.Config{Nodes: 2}), 2, func(_ int, k *client.Client) error {
		err := k.ProtectBlock("u", make([]float64, 10), client.Block{GlobalShape: []int64{20}, Offset: []int64{0}})
		for step := int64(1); step < 6000 && (err == nil || errors.Is(err, client.ErrSkipped)); step++ {
			time.Sleep(10 * time.Millisecond)
			err = k.Checkpoint(step, 0)
		}
		return err
	}), client.ErrInvalid, "overlap")
}

func TestARunMustTakeAllThatWasSaved(t *testing.T) {
	cluster := up(t, local.Config{Nodes: 3})
	global := []int64{60, 50}
	strips(global, 0, 3).save(t, cluster, 1)
	first := checkpoints(t, cluster)[0].Id
	resume := func(l layout, clockBefore, clockAfter bool) []error {
		memory := l.unset()
		return launch(cluster, l.ranks, func(rank int, k *client.Client) error {
			err := l.protect(k, rank, memory)
			if clockBefore {
				err = errors.Join(err, k.ProtectSame("clock", new(int64)))
			}
			_, failed := k.Restore()
			if clockAfter {
				err = errors.Join(err, k.ProtectSame("clock", new(int64)))
			}
			return errors.Join(err, failed, save(k, 2, 0))
		})
	}
	two := strips(global, 1, 2)
	allFail(t, resume(two, false, false), client.ErrUnsafe, fmt.Sprintf(`"clock", which checkpoint %d holds`, first))
	allFail(t, resume(two, false, true), client.ErrUnsafe, `has not restored "clock"`)

	succeed(t, resume(layout{2, two.blocks[:1]}, true, false))
	kept := checkpoints(t, cluster)[0]
	require.Equal(t, first, kept.Id)
	require.True(t, kept.Pinned, "it alone has half of the cells")
	require.Contains(t, kept.PinNote, `"u"`)

	// Checkpoints of several sizes are verified, rolled back to and restored in a new cluster alike.
	for _, command := range []*pb.Command{{Verb: pb.Command_VERIFY, Id: first}, {Verb: pb.Command_ROLLBACK, Id: first}} {
		answer, err := cluster.Do(t.Context(), command)
		require.NoError(t, err)
		require.Empty(t, answer.Findings)
	}
	forgetNodes(t, cluster)
	covered := map[int64]bool{}
	strips(global, 0, 1).blocks[0].Saved(covered)
	strips(global, 1, 5).restore(t, cluster, 1, covered, true)
}

// The second node has only a block with no interior, whose halo is all that was saved of the wall.
func TestTheHaloOfABlockWithNoInteriorIsRestored(t *testing.T) {
	cluster := up(t, local.Config{Nodes: 2})
	global, none, one := []int64{8}, []int64{0}, []int64{1}
	covered := layout{2, []arraystest.Block{
		{Global: global, Offset: none, Interior: global, Before: none, After: none},
		{Global: global, Offset: global, Interior: none, Before: one, After: one},
	}}.save(t, cluster, 1)
	strips(global, 0, 3).restore(t, cluster, 1, covered, true)
}
