package launch_test

import (
	"os"
	"path/filepath"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"halyard.example/kedge/internal/launch/local/localtest"
	"halyard.example/kedge/test/testenv"
)

// A wrapper starts two models, one in a session of its own, and one with no environment. They hold a lock for as long as
// either lives. Neither may outlive its launch, whether the wrapper fails or `kedge run` is killed.
// kill-at-start-leaves-child.sh has a kill that comes before the wrapper is branded.
func TestNoProcessOutlivesItsLaunch(t *testing.T) {
	t.Parallel()
	const wrapper = `cd "$0"; exec 9>lock; flock 9
		setsid sh -c 'touch a; exec sleep 1000' >/dev/null 2>&1 &
		env -i PATH="$PATH" sh -c 'touch b; exec sleep 1000' >/dev/null 2>&1 &
		until [ -e a -a -e b ] && { [ -z "$KEDGE_LAUNCHED" ] || grep -q 'locks  *[0-9]' /proc/$$/limits; }; do sleep 0.01; done; echo started >&2
		until [ -e fail ]; do sleep 0.01; done; exit 3`
	for _, where := range []string{"here", "over a shell"} {
		for _, how := range []string{"fails", "is killed"} {
			t.Run(where+" "+how, func(t *testing.T) {
				t.Parallel()
				dir := localtest.Dir(t)
				flags := words("run --no-retry 3 --store", testenv.NewStore(t, dir, "store"), "--agent", "--dir "+dir+"/disk --socket "+dir+"/socket --domain here --listen 127.0.0.1:0")
				if where != "here" { // as under sshd, only pipes join the command to its caller
					flags = append(flags, "--hosts", "h1", "--shell", `bash -c 'set -o pipefail; setsid --fork --wait sh -c "$1" | cat'`)
				}
				j := start(t, flags, words("-- sh -c", wrapper, dir))
				j.awaitMessage("started")
				if how == "fails" {
					require.NoError(t, os.WriteFile(filepath.Join(dir, "fail"), nil, 0o600))
					j.wantExit(70)
				} else {
					require.NoError(t, j.cmd.Process.Kill())
				}
				lock, err := os.Open(filepath.Join(dir, "lock"))
				require.NoError(t, err)
				defer lock.Close()
				require.Eventually(t, func() bool { return syscall.Flock(int(lock.Fd()), syscall.LOCK_EX|syscall.LOCK_NB) == nil }, hangLimit, 10*time.Millisecond)
			})
		}
	}
}
