package snapshot

import (
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"strconv"
	"strings"
	"testing"
	"unsafe"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"halyard.example/kedge/client"
)

func TestARankOfAnotherStoreIsRefused(t *testing.T) {
	t.Parallel()
	h, dir := newHost(t), t.TempDir()
	restart := func(store string) {
		h.stop()
		h.store = store
		h.start()
	}
	own := filepath.Join(dir, strings.Repeat("long/", 300), "a")
	require.NoError(t, os.MkdirAll(own, 0o700))
	require.NoError(t, os.Symlink(own, filepath.Join(dir, "link")))
	restart(own)
	for _, name := range []string{own, " " + own + "/./ ", filepath.Join(dir, "link"), "link", ""} {
		p := newPuppet(h, "KEDGE_STORE="+name)
		p.Dir = dir
		p.start().do("open")
	}
	require.Contains(t, newPuppet(h, "KEDGE_STORE="+own+"2").start().expect(client.ErrMismatch, "open"), "this rank names the store")

	// A rank that names no store keeps to that of its first agent.
	restart(filepath.Join(dir, "first"))
	c := open(t, h, client.Options{})
	restart(filepath.Join(dir, "second"))
	requireError(t, c.Checkpoint(1, 0), client.ErrMismatch, "/second; start an agent")
}

func TestTheSocketOutlastsCleaners(t *testing.T) {
	t.Parallel()
	h := newHost(t)
	h.stop()
	dir, err := os.MkdirTemp("", "kedge") // short enough for a sockaddr_un
	require.NoError(t, err)
	defer os.RemoveAll(dir)
	h.socket = filepath.Join(dir, "agent.sock")
	h.start()
	listening, err := os.ReadFile("/proc/net/unix")
	require.NoError(t, err)
	require.Contains(t, string(listening), h.socket, "systemd-tmpfiles would not know that it is in use")

	c := open(t, h, client.Options{})
	require.NoError(t, os.RemoveAll(dir))
	save(t, c, 1)
	waitUntil(t, func() bool { return unix.Access(h.socket, unix.F_OK) == nil })
	open(t, h, client.Options{})
}

func TestDeletedStagingCostsOneCheckpoint(t *testing.T) {
	t.Parallel()
	h := newHost(t)
	c := open(t, h, client.Options{})
	clean := func(path string) { require.NoError(t, os.RemoveAll(filepath.Dir(path))) }
	clean(writeFile(t, c, "a", nil))
	requireError(t, c.Checkpoint(1, 0), client.ErrSkipped, "RemoveIPC")

	// Here the loss is of a file that was never asked for by name.
	folder, err := c.WritePath(".")
	require.NoError(t, err)
	require.NoError(t, os.WriteFile(filepath.Join(folder, "a"), nil, 0o600))
	require.NoError(t, os.RemoveAll(folder))
	writeFile(t, c, "b", nil)
	requireError(t, c.Checkpoint(2, 0), client.ErrSkipped, "RemoveIPC")

	writeFile(t, c, "a", []byte("data"))
	save(t, c, 3)
	for _, cleaned := range []bool{true, false} {
		_, err = c.Restore()
		require.NoError(t, err)
		path, err := c.ReadPath("a")
		require.NoError(t, err)
		if cleaned {
			clean(path)
			_, err = c.ReadPath("a")
			requireError(t, err, client.ErrSystem, "restore again")
		}
	}
}

// The last block is written whole, and the others have one page each, or have only
// been read. Blocks are moved to huge pages in order, so the last marks the end.
func TestUntouchedPagesStayUntouched(t *testing.T) {
	const block, blocks = 2 * mib, 8
	if _, err := os.Stat("/sys/kernel/mm/transparent_hugepage"); err != nil || !canCow() {
		t.Skip("regions are moved to huge pages only for copy-on-write")
	}
	space, err := unix.Mmap(-1, 0, (blocks+1)*block, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_PRIVATE|unix.MAP_ANONYMOUS)
	require.NoError(t, err)
	defer unix.Munmap(space) //nolint:errcheck // cannot fail on what Mmap returned
	region := space[-uintptr(unsafe.Pointer(&space[0]))%block:][:blocks*block]
	for at := block; at < len(region); at += block {
		region[at]++
	}
	require.NotContains(t, string(region[:block]), "\x01")
	scramble(region[len(region)-block:])
	require.NoError(t, unix.Madvise(region, unix.MADV_DONTDUMP)) // makes it a mapping of its own
	before := mappingKiB(t, region, "Rss")

	c := open(t, newHost(t), client.Options{})
	require.NoError(t, c.Protect("sparse", region))
	waitUntil(t, func() bool { return mappingKiB(t, region, "AnonHugePages") > 0 })
	require.NoError(t, c.Close())
	require.Equal(t, before, mappingKiB(t, region, "Rss"))
}

// mappingKiB reads a figure of the mapping that starts with region.
func mappingKiB(t *testing.T, region []byte, figure string) int {
	smaps, err := os.ReadFile("/proc/self/smaps")
	require.NoError(t, err)
	match := regexp.MustCompile(fmt.Sprintf(`(?ms)^%x-.*?^%s: +(\d+)`, uintptr(unsafe.Pointer(&region[0])), figure)).FindSubmatch(smaps)
	require.NotNil(t, match)
	kib, err := strconv.Atoi(string(match[1]))
	require.NoError(t, err)
	return kib
}
