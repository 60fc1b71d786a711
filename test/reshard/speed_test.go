package reshard_test

import (
	"errors"
	"flag"
	"fmt"
	"math"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"sync"
	"testing"
	"time"
	"unsafe"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"halyard.example/kedge/client"
	"halyard.example/kedge/internal/launch/local"
	"halyard.example/kedge/test/testenv"
)

var levels = flag.Int64("levels", 64, "of the benchmark's field, 32 MiB each")

// patch is a rank's part of a field in Fortran's order, with a halo of two cells in x and y.
func patch(rank int, across, along int64) client.Block {
	const side, halo = 2048, 2
	x, y := int64(rank)%across, int64(rank)/across
	b := client.Block{Fortran: true, GlobalShape: []int64{side, side, *levels}, Offset: []int64{side * x / across, side * y / along, 0}, Halo: []int64{halo, halo, 0}}
	b.Shape = []int64{side*(x+1)/across - b.Offset[0] + 2*halo, side*(y+1)/along - b.Offset[1] + 2*halo, *levels}
	return b
}

// withField runs across x along ranks on four nodes from the first, each with untouched memory for its patch.
func withField(b *testing.B, cluster *local.Cluster, first int, across, along int64, work func(client.Block, []float64, *client.Client) error) {
	var nodes []int
	for rank := range across * along {
		nodes = append(nodes, first+int(rank*4/(across*along)))
	}
	succeed(b, launchOn(cluster, nodes, func(rank int, k *client.Client) error {
		block := patch(rank, across, along)
		memory, err := unix.Mmap(-1, 0, int(8*block.Shape[0]*block.Shape[1]*block.Shape[2]), unix.PROT_READ|unix.PROT_WRITE, unix.MAP_PRIVATE|unix.MAP_ANON)
		if err != nil {
			return err
		}
		field := unsafe.Slice((*float64)(unsafe.Pointer(&memory[0])), len(memory)/8)
		return errors.Join(k.ProtectBlock("u", field, block), work(block, field, k), k.Unprotect("u"), unix.Munmap(memory))
	}))
}

// BenchmarkSpeed saves a field on 4 x 2 ranks. It restores that on four nodes that hold none of it, so
// that every byte comes from peers, and reads it from the store. Each time is the median of five.
func BenchmarkSpeed(b *testing.B) {
	cluster := up(b, local.Config{Nodes: 4, PlainStore: true})
	withField(b, cluster, 0, 4, 2, func(block client.Block, field []float64, k *client.Client) error {
		for i := range field {
			x, y := block.Offset[0]+int64(i)%block.Shape[0], block.Offset[1]+int64(i)/block.Shape[0]
			field[i] = math.Sin(float64(x)/97) + math.Cos(float64(y)/61)
		}
		return save(k, 1, 0)
	})
	_, err := cluster.Add(b.Context(), 4, "late")
	require.NoError(b, err)
	restore := func(across, along int64) (took time.Duration) {
		late := []string{"node4", "node5", "node6", "node7"}
		require.NoError(b, errors.Join(cluster.Wipe(late...), cluster.Start(b.Context(), late...), cluster.WaitReady(b.Context())))
		var ready sync.WaitGroup
		var last sync.Mutex
		ready.Add(int(across * along))
		withField(b, cluster, 4, across, along, func(_ client.Block, _ []float64, k *client.Client) error {
			ready.Done()
			ready.Wait()
			start := time.Now()
			_, err := k.Restore()
			last.Lock()
			defer last.Unlock()
			took = max(took, time.Since(start))
			return err
		})
		return took
	}
	export := func(parent string) time.Duration {
		dir, err := os.MkdirTemp(parent, "export") //nolint:usetesting // the file system is what is measured
		require.NoError(b, err)
		defer os.RemoveAll(dir)
		start := time.Now()
		testenv.Output(b, testenv.Command(b, testenv.Kedge(b), "export", "--store", cluster.Store(), filepath.Join(dir, "out")))
		return time.Since(start)
	}
	times := map[string][]time.Duration{}
	for range 5 {
		for _, ranks := range [][2]int64{{4, 2}, {3, 2}, {2, 4}, {4, 3}, {8, 1}} {
			name := fmt.Sprintf("ms-on-%dx%d", ranks[0], ranks[1])
			times[name] = append(times[name], restore(ranks[0], ranks[1]))
		}
		times["ms-export-disk"] = append(times["ms-export-disk"], export(cluster.Dir()))
		times["ms-export-tmpfs"] = append(times["ms-export-tmpfs"], export("/dev/shm"))
		_, out := python(b, cluster, "-c", `import kedge, numpy, os, time
start = time.time_ns(); u = kedge.open(os.environ["KEDGE_STORE"])["u"][...]; u.ravel("K")[::512].sum(); print(time.time_ns() - start)`)
		took, err := strconv.Atoi(strings.TrimSpace(out))
		require.NoError(b, err)
		times["ms-python"] = append(times["ms-python"], time.Duration(took))
	}
	for name, all := range times {
		slices.Sort(all)
		b.ReportMetric(all[len(all)/2].Seconds()*1e3, name)
	}
	b.ReportMetric(0, "ns/op")
}
