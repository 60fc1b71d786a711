package node_test

import (
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/assert"

	"halyard.example/kedge/internal/launch/local/localtest"
	"halyard.example/kedge/test/testenv"
)

// The program holds 400 of its 768 MiB, so a copy of its large set in memory would get it killed.
func TestAWatchedSetThatDoesNotFitIsNotStaged(t *testing.T) {
	t.Parallel()
	const program = `mkfifo held; dd if=/dev/zero of=held bs=400M count=1 & exec 5<held; head -c 1 <&5 >/dev/null
		head -c 400M /dev/zero >r.1; echo small >r.2
		until grep -q "the set 1" log; do sleep 0.1; done; echo small >r.3; kill $!`
	dir := localtest.Dir(t)
	cmd := testenv.Command(t, "sh", "-c", `echo $$ >"$0"; "$@" 2>log; echo "exit status $?"; cat log`, cgroup(t, "768M"),
		localtest.Binary(t), "run", "--store", testenv.NewStore(t, dir, "store"), "--agent", "--dir "+filepath.Join(dir, "node"), "--watch", "r.{step}", "--start-from", "none", "--check", `test -e "$1"`, "--", "sh", "-ec", program)
	cmd.Dir = dir
	said := testenv.Output(t, cmd)
	assert.Contains(t, said, "exit status 0")
	assert.Regexp(t, "the set 1 is not saved: .* cgroup .* set KEDGE_STAGING", said)
	assert.Contains(t, said, "(step 3) is durable")
	assert.NotContains(t, said, "launch 2")
}
