package rehearse_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"halyard.example/kedge/test/testenv"
)

// A running job cannot notice these mistakes, so the known issues leave them to a rehearsal.

func TestAnOfstreamMustBeFlushed(t *testing.T) {
	t.Parallel()
	model := testenv.Compile(t, "c++", "-s", "testdata/unflushed.cc")
	rehearse(t, t.TempDir(), nil, 0, "EXACT", "--", model, "flush")
	rehearse(t, t.TempDir(), nil, 20, `output "rows" differs`, "--", model)
}

func TestALoadedCopyMustBeAssignedBack(t *testing.T) {
	t.Parallel()
	testenv.Need(t, "python3-numpy")
	env := []string{"PYTHONPATH=" + testenv.Path("client/python"), "PYTHONDONTWRITEBYTECODE=1"}
	model := testenv.Path("test/rehearse/testdata/masked.py")
	rehearse(t, t.TempDir(), env, 0, "EXACT", "--", "/usr/bin/python3", model, "assign")
	rehearse(t, t.TempDir(), env, 20, `"u"`, "--", "/usr/bin/python3", model)
}

func TestAnOwnBufferMustBeFlushed(t *testing.T) {
	t.Parallel()
	env := []string{"PYTHONPATH=" + testenv.Path("client/python"), "PYTHONDONTWRITEBYTECODE=1"}
	model := testenv.Path("test/rehearse/testdata/gathered.py")
	rehearse(t, t.TempDir(), env, 0, "EXACT", "--", "/usr/bin/python3", model, "flush")
	rehearse(t, t.TempDir(), env, 20, `output "rows" differs`, "--", "/usr/bin/python3", model)
}

func TestATableMustNotBeRewrittenAfterTheLoad(t *testing.T) {
	t.Parallel()
	env := []string{"PYTHONPATH=" + testenv.Path("client/python"), "PYTHONDONTWRITEBYTECODE=1"}
	model := testenv.Path("test/rehearse/testdata/trimmer.py")
	rehearse(t, t.TempDir(), env, 0, "EXACT", "--output", "table", "--", "/usr/bin/python3", model, "appends")
	rehearse(t, t.TempDir(), env, 20, "writes a header if that file is missing", "--output", "table", "--", "/usr/bin/python3", model)
}

func TestAScriptMustNotHoldAnOutput(t *testing.T) {
	t.Parallel()
	env := []string{"PYTHONPATH=" + testenv.Path("client/python"), "PYTHONDONTWRITEBYTECODE=1"}
	try := func(opens string, status int, says string) {
		dir := t.TempDir()
		script := testenv.Command(t, "sh", testenv.Path("test/rehearse/testdata/annotate.sh"), opens)
		script.Dir = dir
		require.NoError(t, script.Start())
		defer func() { _, _ = script.Cancel(), script.Wait() }()
		rehearse(t, dir, env, status, says, "--", "/usr/bin/python3", testenv.Path("test/rehearse/testdata/annotated.py"))
	}
	try("late", 0, "EXACT")
	try("early", 20, `output "rows" differs`)
}

// writeSets is the frame of a watched model, which defines write. It waits for the save of each set that two later ones have followed.
const writeSets = `
	for s in $(seq $((${KEDGE_RESTORED_SET:-0} + 1)) 6); do
		write $s
		until [ $s -lt 4 ] || kedge list --json | grep -Eq "\"step\": *\"?$((s - 2))\b"; do sleep 0.05; done
	done`

func TestALoneRecordMustNotReadLikeItsSet(t *testing.T) {
	t.Parallel()
	const model = `write() { echo "$(($1 - 1)) is the rounded time of a later step" >>log; echo $1 >r_$1; }`
	rehearse(t, t.TempDir(), nil, 20, `output "log" differs`, "--watch", "r_{step}", "--start-from", "none", "--check", `test -s "$1"`,
		"--output", "log={step} ", "--output-flushed", "--", "sh", "-c", model+writeSets)
}
