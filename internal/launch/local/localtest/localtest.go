// Package localtest gives a test a local cluster.
package localtest

import (
	"bytes"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"runtime/debug"
	"slices"
	"strings"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"
	"github.com/zeebo/xxh3"
	"golang.org/x/sys/unix"

	"halyard.example/kedge/internal/launch/local"
)

const (
	logLinesShown = 30
	logsShown     = 20
)

// Up starts a cluster that ends with the test. Dir and Binary have defaults, and
// so has the size: 4 nodes. If the test fails, the ends of the logs are printed.
// A data race or a panic in an agent fails the test.
func Up(t testing.TB, cfg local.Config) *local.Cluster {
	t.Helper()
	if cfg.Dir == "" {
		cfg.Dir = Dir(t)
	}
	if cfg.Binary == "" {
		cfg.Binary = Binary(t)
	}
	if cfg.Nodes == 0 && cfg.RackSizes == nil {
		cfg.Nodes = 4
	}
	cfg.Attached = true
	t.Cleanup(func() { reviewLogs(t, cfg.Dir) })
	cluster, err := local.Up(t.Context(), cfg)
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, cluster.Down()) })
	return cluster
}

// Dir returns a directory on a disk, which is removed when the test ends.
func Dir(t testing.TB) string {
	t.Helper()
	dir, err := local.TempDir("")
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, os.RemoveAll(dir)) })
	return dir
}

func reviewLogs(t testing.TB, dir string) {
	paths, _ := filepath.Glob(filepath.Join(dir, "logs", "*.log"))
	var tails []string
	for _, path := range paths {
		log, err := os.ReadFile(path)
		require.NoError(t, err)
		for _, sign := range []string{"WARNING: DATA RACE", "\npanic: ", "\nfatal error: "} {
			if at := bytes.Index(log, []byte(sign)); at >= 0 {
				t.Errorf("%s:\n%s", filepath.Base(path), log[at:min(len(log), at+6000)])
			}
		}
		lines := strings.Split(strings.TrimSpace(string(log)), "\n")
		tails = append(tails, filepath.Base(path)+":\n"+strings.Join(lines[max(0, len(lines)-logLinesShown):], "\n"))
	}
	if t.Failed() {
		t.Log(strings.Join(tails[:min(len(tails), logsShown)], "\n\n"))
	}
}

// Binary returns the kedge program, built from this source tree, with the race
// detector if the test has it.
func Binary(t testing.TB) string {
	t.Helper()
	path, err := build()
	require.NoError(t, err)
	return path
}

// build keeps one binary for each source tree and user. Test packages take turns
// at it, and go build leaves it alone when it is up to date.
var build = sync.OnceValues(func() (string, error) {
	module, err := exec.Command("go", "list", "-m", "-f", "{{.Dir}}").Output()
	if err != nil {
		return "", fmt.Errorf("find the source tree: %w", err)
	}
	root := strings.TrimSpace(string(module))
	info, _ := debug.ReadBuildInfo()
	race := slices.Contains(info.Settings, debug.BuildSetting{Key: "-race", Value: "true"})
	dir := filepath.Join(os.TempDir(), fmt.Sprintf("kedge-test-%d-%x-race-%t", os.Getuid(), xxh3.HashString(root), race))
	if err := os.MkdirAll(dir, 0o755); err != nil {
		return "", err
	}
	lock, err := os.Open(dir)
	if err != nil {
		return "", err
	}
	defer lock.Close()
	if err := unix.Flock(int(lock.Fd()), unix.LOCK_EX); err != nil {
		return "", err
	}
	binary := filepath.Join(dir, "kedge")
	cmd := exec.Command("go", "build", "-buildvcs=false", fmt.Sprint("-race=", race), "-o", binary, "./cmd/kedge")
	cmd.Dir = root
	if output, err := cmd.CombinedOutput(); err != nil {
		return "", fmt.Errorf("build kedge: %w\n%s", err, output)
	}
	return binary, nil
})
