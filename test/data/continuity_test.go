package data_test

import (
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"halyard.example/kedge/internal/launch/local"
	"halyard.example/kedge/internal/launch/local/localtest"
)

func TestAnExportIsImportedOnlyAsItWasWritten(t *testing.T) {
	t.Parallel()
	u := newUser(t, local.Config{})
	long := strings.Repeat("/%", 100)
	u.run("echo ice >a; echo sea >b; kedge import --step 1 --file a --region " + long + "=b; kedge export out")
	u.run(`sed -i 's/"step"/"label": "ckpt.7", &/' out/checkpoint.json`)
	other := user{t, localtest.Up(t, local.Config{}), u.home}
	for damage, want := range map[string]string{
		"echo ICE >files/a": "does not hold what",
		"echo i >files/a":   "has 2 bytes",
		"rm -r regions":     "is missing",
		"rm contents.json":  "is missing",
		"touch files/b":     "not part of",
		// As 0.3.0 exported it.
		`rm contents.json files/a; sed -i 's/"listed": true/"other": true/' ../checkpoint.json`: "holds 4 bytes",
	} {
		other.fails("rm -rf copy; cp -r out copy; (cd copy/rank0; "+damage+"); kedge import copy", want)
	}
	other.run("echo fog >out/rank0/files/a; kedge import --edited out")
	require.Equal(t, "ckpt.7", other.summary("kedge export --json again").Label)
	require.Equal(t, "fog\nsea\n", other.run("cat again/rank0/files/a; kedge export - --rank 0 --region "+long))
}

func TestTheNotesOfRelease030AreRead(t *testing.T) {
	t.Parallel()
	u := newUser(t, local.Config{})
	u.run(`echo '{"start": "no files"}' >.d.kedge; mkdir d; echo torn >d/f`)
	u.fails("kedge files restore d", "--as-is")
	first := u.summary("save --json d")
	u.run(fmt.Sprintf(`echo '{"id": %d, "step": 1}' >.d.kedge; save --durable d`, first.ID))
	require.Contains(t, u.run("kedge list"), "names no store")
}

func TestARankThatCannotSaveOrRestoreHoldsUpNoOther(t *testing.T) {
	t.Parallel()
	u := newUser(t, local.Config{})
	u.run("mkdir d0 d1; echo 1 | tee d0/f >d1/f; " + ranks("first", "save d%d"))
	u.fails("echo torn >.d1.kedge; "+ranks("second", "save d%d"), "its directory cannot be saved")
	u.fails("echo KEDGEMSG >d1/f; echo 2 >d0/f; "+ranks("third", "kedge files restore d%d"), "a store")
	require.Equal(t, "1\n", u.run("cat d0/f"))
}

func TestAPinThatCannotBeSavedIsRemembered(t *testing.T) {
	t.Parallel()
	u := newUser(t, local.Config{})
	u.run("mkdir d; echo 1 >d/f; save d; rm d/f")
	u.fails("save --pin d", "holds no files")
	u.run("echo 3 >d/f; save --step 3 --durable d")
	require.Regexp(t, `(?i)pin.*step 2|step 2.*pin`, u.run("kedge status || true"))
}

func TestASaveFollowsOnlyTheIDThatItsScriptWasGiven(t *testing.T) {
	t.Parallel()
	u := newUser(t, local.Config{})
	const restore, round = "at=$(kedge files restore --delete d); ", `at=$(timeout 60 kedge files save --after "$at" d); `
	u.fails("mkdir d; echo 1 >d/f; kedge files save --after 1000000001 d", "the job has none")
	u.run(restore + round + "echo $at >first; " + round)
	for line, want := range map[string]string{
		"kedge files save d":                      "needs --after",
		"kedge files save --step 9 d":             "needs --after",
		round:                                     `--after is ""`,
		"kedge files save --after -1 d":           `--after is "-1"`,
		"kedge files save --after 0 d":            "--after names 0",
		"kedge files save --after $(cat first) d": "does not go on from",
	} {
		u.fails(line, want)
	}
	// A round that could not be saved does not keep the script from saving its next.
	u.run(restore + `at=$(kedge files save --after "$at" missing) || true; ` + round)
	require.EqualValues(t, 3, u.summary("kedge files restore --json d").Step)
	require.NotContains(t, u.run("kedge list"), "pinned")
}

func TestFilesFromBeforeAResetAreNoInput(t *testing.T) {
	t.Parallel()
	u := newUser(t, local.Config{})
	u.run("mkdir d; echo dt >d/namelist; kedge files restore d; echo 30 >d/restart; save d; kedge reset --yes")
	u.fails("kedge files restore d", "is left from step 1")
	u.run("rm d/restart; kedge files restore d; echo 30 >d/restart; save d; kedge reset --yes; kedge files restore --as-is d")
	require.Equal(t, "namelist\nrestart\n", u.run("ls d"))
}
