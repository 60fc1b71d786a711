// Package bugs runs a script for each bug that was found, against an install of the working tree.
//
// DIR/NAME.sh exits with 0 if Kedge does right, 1 if it does wrong, and otherwise could not be set up.
// With CONTROL=1 it leaves its trigger out. While DIR/NAME.open exists the bug is open, and the script
// is expected to fail. That file has the bug's rank and class on one line, and what goes wrong on the next.
package bugs

import (
	"bytes"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"

	"halyard.example/kedge/test/testenv"
)

const (
	right = 0
	wrong = 1
	// hung is the status of timeout(1), and killed that of a script which it had to kill.
	hung, killed = 124, -1
	// tries is for scripts whose set-up, or whose open bug, depends on a race. A fixed bug may never show.
	tries = 5
)

// releases has the commit of each earlier release that a script's header may ask for.
var releases = map[string]string{"0.1": "3e4d1b8", "0.2": "c42f972", "0.3": "20ecaeb"}

var oldRelease = regexp.MustCompile(`OLD is release (\d\.\d)`)

func TestBugs(t *testing.T) {
	if os.Geteuid() != 0 && os.Getenv("CI") != "true" {
		t.Skip("needs root, to mount disks, filter packets and act as other users")
	}
	testenv.Need(t)
	// Other users must be able to run these installs, wherever the repository is.
	installs, err := os.MkdirTemp("/var/tmp", "kedge-bugs.")
	require.NoError(t, err)
	t.Cleanup(func() { os.RemoveAll(installs) })
	require.NoError(t, os.Chmod(installs, 0o755))
	prefix := filepath.Join(installs, "new")
	require.NoError(t, testenv.Make("install", "PREFIX="+prefix))
	installed := map[string]func() error{}
	for version, commit := range releases {
		installed[version] = sync.OnceValue(func() error { return installCommit(commit, filepath.Join(installs, version)) })
	}

	for _, name := range scripts(t) {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			env := []string{"PREFIX=" + prefix}
			if old := oldRelease.FindStringSubmatch(read(t, name+".sh")); old != nil {
				require.NoError(t, installed[old[1]]())
				env = append(env, "OLD="+filepath.Join(installs, old[1]))
			}
			judge(t, name, env)
		})
	}
}

func judge(t *testing.T, name string, env []string) {
	_, err := os.Stat(name + ".open")
	open := err == nil
	var status int
	var output []byte
	for range tries {
		status, output = run(t, name, env)
		if status == wrong || !open && (status == right || status == hung || status == killed) {
			break
		}
		t.Logf("exit status %d:\n%s", status, output)
	}
	switch {
	case open && status == wrong:
		t.Log("fails as expected:", read(t, name+".open"))
	case open && status == right:
		t.Fatalf("the bug no longer shows: remove %s.open, and its known issue in the README", name)
	default:
		require.Equal(t, right, status, "%s", output)
	}
}

func run(t *testing.T, name string, env []string) (status int, output []byte) {
	// Processes that a script leaves behind would hold a pipe open.
	log, err := os.Create(filepath.Join(t.TempDir(), "log"))
	require.NoError(t, err)
	defer log.Close()
	cmd := exec.Command("timeout", "-k", "10", "300", "bash", testenv.Path("test", "bugs", name+".sh"))
	cmd.Dir, cmd.Env, cmd.Stdout, cmd.Stderr = testenv.Path(), append(os.Environ(), env...), log, log
	if err := cmd.Run(); !errors.As(err, new(*exec.ExitError)) {
		require.NoError(t, err)
	}
	return cmd.ProcessState.ExitCode(), []byte(read(t, log.Name()))
}

// scripts returns each DIR/NAME. The other shell files are libraries, and have no "#!" line.
func scripts(t *testing.T) (names []string) {
	paths, err := filepath.Glob("*/*.sh")
	require.NoError(t, err)
	for _, path := range paths {
		if strings.HasPrefix(read(t, path), "#!") {
			names = append(names, strings.TrimSuffix(path, ".sh"))
		}
	}
	require.NotEmpty(t, names)
	return names
}

func installCommit(commit, prefix string) error {
	cmd := exec.Command("bash", "-c", `set -eo pipefail; mkdir -p "$2/src"; git archive "$1" | tar -x -C "$2/src"; make -j4 -C "$2/src" install PREFIX="$2"`, "-", commit, prefix)
	cmd.Dir, cmd.Env = testenv.Path(), append(os.Environ(), "MAKEFLAGS=")
	if out, err := cmd.CombinedOutput(); err != nil {
		return fmt.Errorf("install commit %s: %w\n%s", commit, err, bytes.TrimSpace(out))
	}
	return nil
}

func read(t *testing.T, path string) string {
	text, err := os.ReadFile(path)
	require.NoError(t, err)
	return string(text)
}
