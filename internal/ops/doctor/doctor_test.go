package doctor

import (
	"bytes"
	"context"
	"fmt"
	"net/netip"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"halyard.example/kedge/internal/launch/local/localtest"
	"halyard.example/kedge/internal/node/fabric"
	"halyard.example/kedge/internal/node/tier"
	"halyard.example/kedge/internal/store"
)

// examine returns the worst finding of each check, and requires that dir is left empty.
func examine(ctx context.Context, t *testing.T, dir string, c Config) map[string]Finding {
	c.Nodes, c.Sample = 4, 3<<20
	findings, err := Examine(ctx, c)
	require.NoError(t, err)
	worst := map[string]Finding{}
	for _, f := range findings {
		require.Equal(t, f.Result != OK, f.Fix != "", "%+v", f)
		if before, seen := worst[f.Check]; !seen || before.Result == OK {
			worst[f.Check] = f
		}
	}
	left, err := os.ReadDir(dir)
	require.NoError(t, err)
	require.Empty(t, left)
	return worst
}

func TestItMeasuresAndLeavesNothingBehind(t *testing.T) {
	dir := localtest.Dir(t)
	c := Config{Dir: filepath.Join(dir, "new", "disk"), Store: filepath.Join(dir, "new", "store"), Domain: "Rack1", Name: "n1"}
	found := examine(t.Context(), t, dir, c)
	for _, check := range []string{memoryRateCheck, saveRateCheck, packRateCheck, coreRateCheck, diskWorkCheck, storeWorkCheck, "disk write", "disk read", "store write", "store read"} {
		require.Equal(t, OK, found[check].Result, found[check].Detail)
		require.Positive(t, found[check].PerSecond)
	}
	require.Equal(t, "n1 is in rack1", found["domain"].Detail)
	require.Contains(t, found["store"].Detail, "same file system")

	interrupted, cancel := context.WithCancel(t.Context())
	cancel()
	require.Equal(t, Fail, examine(interrupted, t, dir, c)["store write"].Result)
}

// reservePort returns a port that is free on every address, and that the kernel gives to nobody else.
// The socket does not listen, so a listener that names the port may share it.
func reservePort(t *testing.T) int {
	fd, err := unix.Socket(unix.AF_INET, unix.SOCK_STREAM|unix.SOCK_CLOEXEC, 0)
	require.NoError(t, err)
	t.Cleanup(func() { unix.Close(fd) })
	require.NoError(t, unix.Bind(fd, &unix.SockaddrInet4{}))
	require.NoError(t, unix.SetsockoptInt(fd, unix.SOL_SOCKET, unix.SO_REUSEADDR, 1))
	bound, err := unix.Getsockname(fd)
	require.NoError(t, err)
	return bound.(*unix.SockaddrInet4).Port
}

func TestItTimesCopiesToAPeer(t *testing.T) {
	dir := localtest.Dir(t)
	found := examine(t.Context(), t, dir, Config{Diskless: true, Peer: fmt.Sprint("127.0.0.1:", reservePort(t))}) // its own peer
	require.Positive(t, found[networkRateCheck].PerSecond, found[saveRateCheck].Detail)
	require.Regexp(t, `^kedge plan --cores \d+ --nodes 4 --rack-size 2 --diskless --keep 2 --memory-rate \S+ --pack-rate \S+ --core-rate \S+ --save-rate \S+ --interrupt-rate \S+ --network-rate \S+$`, found["plan"].Detail)
	require.Equal(t, Fail, examine(t.Context(), t, dir, Config{Diskless: true, Peer: "no-port"})[saveRateCheck].Result)
}

func TestItFindsWhatWouldStopAJob(t *testing.T) {
	t.Setenv("SLURM_TOPOLOGY_ADDR", "")
	dir, file := localtest.Dir(t), filepath.Join(t.TempDir(), "file")
	require.NoError(t, os.WriteFile(file, nil, 0o600))
	found := examine(t.Context(), t, dir, Config{Dir: dir, Store: file, State: 1 << 50})
	for _, check := range []string{"domain", "memory", "disk", "store write"} {
		require.Equal(t, Fail, found[check].Result, check)
	}
	require.Equal(t, Warn, Config{Nodes: 1}.domain(false).Result, "one machine needs none")
	require.Equal(t, Warn, found["staging"].Result)
	require.Contains(t, found["staging"].Detail, "/dev/shm has")
	require.Equal(t, "--dir /dev/shm is in memory (tmpfs), so it is no safe place for a node's copies",
		examine(t.Context(), t, dir, Config{Dir: "/dev/shm"})["disk"].Detail)
}

type overwriting struct{ store.Store }

func (o overwriting) Create(ctx context.Context, key string, data []byte) error {
	return o.Put(ctx, key, bytes.NewReader(data))
}

func TestAStoreWithoutExclusiveCreateFails(t *testing.T) {
	st, err := store.Open(t.TempDir())
	require.NoError(t, err)
	defer st.Close()
	err = store.Probe(t.Context(), overwriting{st})
	require.ErrorContains(t, err, "exclusive create")
}

func TestSettings(t *testing.T) {
	for text, want := range map[string]string{"[always] madvise never": OK, "always [madvise] never": OK, "always madvise [never]": Warn, "": Warn} {
		require.Equal(t, want, hugePages(text).Result, text)
	}
	for scope, want := range map[string]string{"": OK, "0": OK, "2": Warn, "3": Warn} {
		require.Equal(t, want, yama(scope).Result, scope)
	}
	const gb = 1_000_000_000
	for c, want := range map[Config]string{
		{State: 40 * gb}: OK, {State: 40 * gb, Memory: 45 * gb}: Fail, {State: 40 * gb, Memory: 100 * gb}: Warn, {State: 40 * gb, Diskless: true}: Fail,
	} {
		require.Equal(t, want, c.judgeMemory(tier.Memory{Limit: 128 * gb}, "/proc").Result, "%+v", c)
	}
	files := Config{State: 40 * gb}.judgeMemory(tier.Memory{Limit: 128 * gb}, "/dev/shm")
	require.Contains(t, files.Fix, "KEDGE_STAGING")
	confined := Config{State: 40 * gb}.judgeMemory(tier.Memory{Limit: 64 << 30, Source: "cgroup /job1"}, "/proc")
	require.Equal(t, Fail, confined.Result)
	require.Contains(t, confined.Detail, "cgroup /job1 allows 64 GiB")
}

func TestItShowsTheNetworkForCopies(t *testing.T) {
	c := Config{State: 40e9}
	fast, slow := fabric.Link{Name: "ib0", IP: netip.MustParseAddr("10.1.0.7"), Bits: 100e9}, fabric.Link{Name: "eth0", Bits: 1e9}
	require.Equal(t, ok("network", "copies use ib0 (10.1.0.7) at 100 Gbit/s: 3.2s or more for a node's state; a peer that cannot reach it tries eth0"),
		c.judgeNetwork([]fabric.Link{fast, slow}))
	require.Equal(t, Warn, c.judgeNetwork([]fabric.Link{slow}).Result)
	require.Contains(t, Config{Network: "lo"}.network().Detail, "copies use lo (")
	require.Equal(t, Fail, Config{Network: "absent0"}.network().Result)
}

func TestItPricesAFreeCoreWithTheRatesThatItMeasured(t *testing.T) {
	c := Config{State: 40e9, Nodes: 2048}
	fast, slow := c.priceCore([]Finding{{Check: coreRateCheck, PerSecond: 2e9}}), c.priceCore([]Finding{{Check: coreRateCheck, PerSecond: 2e8}})
	require.Regexp(t, `every 5 minutes, a free core costs [\d.]+%, of which the core itself is [\d.]+%; a full node costs [\d.]+%$`, fast.Detail)
	require.NotEqual(t, fast.Detail, slow.Detail)
}
