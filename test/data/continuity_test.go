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
	first := u.summary("kedge files save --json d")
	u.run(fmt.Sprintf(`echo '{"id": %d, "step": 1}' >.d.kedge; kedge files save --durable d`, first.ID))
	require.Contains(t, u.run("kedge list"), "names no store")
}

func TestARankThatCannotSaveOrRestoreHoldsUpNoOther(t *testing.T) {
	t.Parallel()
	u := newUser(t, local.Config{})
	u.run("mkdir d0 d1; echo 1 | tee d0/f >d1/f; " + ranks("first", "kedge files save d%d"))
	u.fails("echo torn >.d1.kedge; "+ranks("second", "kedge files save d%d"), "its directory cannot be saved")
	u.fails("echo KEDGEMSG >d1/f; echo 2 >d0/f; "+ranks("third", "kedge files restore d%d"), "a store")
	require.Equal(t, "1\n", u.run("cat d0/f"))
}

func TestAPinThatCannotBeSavedIsRemembered(t *testing.T) {
	t.Parallel()
	u := newUser(t, local.Config{})
	u.run("mkdir d; echo 1 >d/f; kedge files save d; rm d/f")
	u.fails("kedge files save --pin d", "holds no files")
	u.run("echo 3 >d/f; kedge files save --step 3 --durable d")
	require.Regexp(t, `(?i)pin.*step 2|step 2.*pin`, u.run("kedge status || true"))
}

// Most commands have a launcher of their own here. A script that another calls may have begun again, so it counts as a launch.
func TestALaunchThatDidNotRestorePinsTheWorkBeforeIt(t *testing.T) {
	t.Parallel()
	const restore, rounds = "timeout 60 kedge files restore --delete d\n", "timeout 60 sh rounds\n"
	for name, c := range map[string]struct {
		script string
		pinned []int64
	}{
		"one script":                   {restore + ". ./rounds; . ./rounds", nil},
		"a script and its parts":       {restore + "sh rounds; sh rounds | cat; timeout 60 kedge files save d", []int64{1, 4, 7}},
		"a part that saves once":       {restore + "for i in 1 2 3; do sh -c 'timeout 60 kedge files save d; :'; done", nil},
		"launchers only later":         {restore + "kedge files save d; . ./rounds", []int64{2}},
		"a script below the script":    {restore + "kedge files save d; sh rounds; :", []int64{2}},
		"a shell for each save":        {"sh -c '. ./restore; timeout 60 kedge files save d; :'; for i in 1 2 3; do timeout 60 sh -c 'exec kedge files save d$none'; done", []int64{2}},
		"a shell for each launch":      {"unset SLURM_JOB_ID; sh -c '. ./restore; timeout 60 kedge files save d; :'; for i in 1 2 3; do timeout 60 sh -c 'echo 1 >d/f; exec kedge files save d$none'; done", []int64{2, 3, 4}},
		"a launch that only restored":  {"timeout 60 sh restore\n" + rounds, []int64{1}},
		"a restore by hand, two tries": {restore + rounds + "timeout 60 sh -c 'kedge files save d; kedge files save d'", []int64{1, 4}},
	} {
		for _, job := range []string{"", "17"} {
			t.Run(name+job, func(t *testing.T) {
				t.Parallel()
				u := newUser(t, local.Config{})
				u.run("mkdir d; echo 1 >d/f; kedge files save d; echo 'for i in 1 2 3; do timeout 60 kedge files save d || exit; done' >rounds; echo '" + restore + ":' >restore")
				u.run("export SLURM_JOB_ID=" + job + "\n" + c.script)
				var pinned []int64
				for line := range strings.Lines(u.run("kedge list")) {
					var id, step int64
					if n, _ := fmt.Sscan(line, &id, &step); n == 2 && strings.Contains(line, "pinned") {
						pinned = append(pinned, step)
					}
				}
				require.ElementsMatch(t, c.pinned, pinned)
			})
		}
	}
}

func TestFilesFromBeforeAResetAreNoInput(t *testing.T) {
	t.Parallel()
	u := newUser(t, local.Config{})
	u.run("mkdir d; echo dt >d/namelist; kedge files restore d; echo 30 >d/restart; kedge files save d; kedge reset --yes")
	u.fails("kedge files restore d", "is left from step 1")
	u.run("rm d/restart; kedge files restore d; echo 30 >d/restart; kedge files save d; kedge reset --yes; kedge files restore --as-is d")
	require.Equal(t, "namelist\nrestart\n", u.run("ls d"))
}
