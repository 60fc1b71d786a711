package data_test

import (
	"fmt"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"halyard.example/kedge/internal/launch/local"
)

func TestRestoreTakesAwayNothingOfKedges(t *testing.T) {
	t.Parallel()
	u := newUser(t, local.Config{PlainStore: true})
	u.run(`mkdir -p d/log d/checkpoints; echo 1 >d/log/1; save --durable d
mkdir -p job/backup; tar -c -C "$KEDGE_STORE" --exclude=reserve --exclude="*.kedge-unfinished-*" . | tar -x -C job/backup`) // the agents are still writing
	for dir, what := range map[string]string{
		`"$KEDGE_STORE"`:             "the store",
		`"$KEDGE_STORE"/checkpoints`: "a store",
		`"$KEDGE_STORE"/log`:         "a store",
		`"$KEDGE_LOCAL_DIR"/node1`:   "an agent's directory",
		`"${KEDGE_SOCKET%/*}"`:       "socket",
		"job":                        "a store",
	} {
		u.fails("kedge files restore --delete "+dir, what)
	}
	u.fails("kedge files restore job", "a store")
	u.run("kedge files restore --delete d; kedge export --store job/backup out; diff d/log/1 out/rank0/files/log/1")
}

func TestOnlyADirectoryThatContinuesTheJobIsSaved(t *testing.T) {
	t.Parallel()
	u := newUser(t, local.Config{})
	u.run("mkdir old new; echo day 9000 >old/f; echo day 3 >new/f; save old")
	newest := u.summary("save --json old")
	u.fails("save new", "does not go on from")
	u.fails("save --step 9 new", "does not go on from")
	u.run("kedge files restore moved; diff -r old moved")
	u.run(fmt.Sprintf("KEDGE_REPLACE=%d save new; save new", newest.ID))
	u.fails("save old", "does not go on from")
}

func TestFilesKeepsToTheStoreThatItNames(t *testing.T) {
	t.Parallel()
	u := newUser(t, local.Config{PlainStore: true})
	u.run("mkdir a b; echo A >a/f; echo B >b/f; save a")
	for _, line := range []string{"kedge files restore --store other b", "save --store other a", "KEDGE_STORE=other kedge files restore b"} {
		u.fails(line, "other")
	}
	require.Equal(t, "B\n", u.run("cat b/f"))
}

// ranks runs a command as both ranks of a job, and fails if either does.
func ranks(run, command string) string {
	return fmt.Sprintf(`export KEDGE_RUN=%s KEDGE_SIZE=2
KEDGE_RANK=0 %s & status=0; KEDGE_RANK=1 %[2]s || status=1; wait $!; exit $status`, run, command)
}

func TestAnEmptyDirectoryOnAnyRankIsNotSaved(t *testing.T) {
	t.Parallel()
	u := newUser(t, local.Config{})
	u.run("mkdir -p d0 d1/sub")
	u.fails(ranks("all", "save d%d"), "holds no files")
	u.run("echo 1 >d0/f")
	u.fails(ranks("some", "save d%d"), "its directory cannot be saved")
	u.fails("kedge import --step 1 --file d%d", "rank 1 has no files")
	require.Contains(t, u.run(ranks("meant", "save --allow-empty d%d")), "(step 1, 2 ranks)")
}

func TestRanksStartAlikeAfterALossBeforeTheFirstSave(t *testing.T) {
	t.Parallel()
	u := newUser(t, local.Config{Nodes: 2, Spares: 1})
	require.NoError(t, os.WriteFile(filepath.Join(u.home, "job.sh"), []byte(`set -e
d=disk$KEDGE_RANK/restart
kedge files restore --delete $d
mkdir -p $d; echo round >>$d/log
if [ $KEDGE_RANK = 1 ] && mkdir once; then
  until [ -s disk0/restart/log ]; do sleep 0.1; done
  rm -r disk1; kedge local kill --wipe node1; exit 1
fi
kedge files save $d
`), 0o600))
	u.run("kedge run -- sh job.sh")
	require.Equal(t, "round\nround\nround\n", u.run("cat disk0/restart/log disk1/restart/log disk0/restart.replaced-*/log"))
}

func TestChangedInputIsNoStartUnlessMeant(t *testing.T) {
	t.Parallel()
	u := newUser(t, local.Config{})
	const restore = "kedge files restore --delete d%d"
	for _, run := range []string{"first", "copied-again"} {
		u.run("mkdir -p d0 d1; echo day 0 | tee d0/f >d1/f; " + ranks(run, restore))
	}
	u.fails("echo day 30 >d0/f; export KEDGE_LAUNCH=2; "+ranks("mixed", restore), "different steps")
	u.run(ranks("meant", restore+" --as-is"))
	require.Equal(t, "day 30\n", u.run("cat d0/f"))
}

func TestImportOfMoreRanksThanOpenFiles(t *testing.T) {
	t.Parallel()
	u := newUser(t, local.Config{})
	u.run("for r in $(seq 0 149); do echo $r >f.$r; done")
	s := u.summary("ulimit -n 128; kedge import --json --step 0000036000 --ranks 0150 --file f=f.%d")
	require.Equal(t, []any{int64(36000), 150}, []any{s.Step, s.Ranks})
	u.run("kedge export out; for r in $(seq 0 149); do cmp f.$r out/rank$r/files/f; done")
}
