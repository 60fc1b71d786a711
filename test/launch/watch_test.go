package launch_test

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"halyard.example/kedge/internal/format/pb"
	"halyard.example/kedge/internal/launch/local"
	"halyard.example/kedge/internal/launch/local/localtest"
)

// scripted is a cluster, and a directory in which a shell script plays a model that does not call Kedge.
type scripted struct {
	*testing.T
	*local.Cluster
	dir string
}

func newScripted(t *testing.T) *scripted {
	t.Parallel()
	return &scripted{t, localtest.Up(t, local.Config{Nodes: 2, Racks: 2}), t.TempDir()}
}

// run starts the script once. In it, `gate NAME` says so and waits until the test opens that gate.
func (s *scripted) run(flags, script string) *job {
	prelude := `set -e; cd "$0"; gate() { echo "at $1" >&2; read _ <"$1.gate"; }; pause() { read -t 0.3 _ <>pause.gate || true; }; `
	return start(s, run(s.Cluster, "--launcher "+strings.ReplaceAll(flags, "DIR", s.dir)), []string{"bash", "-c", prelude + script, s.dir})
}

func (s *scripted) gates(names ...string) {
	for _, name := range names {
		require.NoError(s, unix.Mkfifo(s.path(name+".gate"), 0o600))
	}
}

func (s *scripted) open(j *job, gate string) {
	j.awaitMessage("at " + gate)
	require.NoError(s, os.WriteFile(s.path(gate+".gate"), []byte("\n"), 0))
}

func (s *scripted) path(name string) string { return filepath.Join(s.dir, name) }

func (s *scripted) read(pattern string) string {
	paths, err := filepath.Glob(s.path(pattern))
	require.NoError(s, err)
	require.Len(s, paths, 1, pattern)
	text, err := os.ReadFile(paths[0])
	require.NoError(s, err)
	return string(text)
}

func (s *scripted) awaitStep(j *job, step int64) {
	j.await(fmt.Sprint("a save of step ", step), func() bool {
		answer, err := s.Do(s.Context(), &pb.Command{Verb: pb.Command_LIST})
		all := answer.GetCheckpoints()
		return err == nil && len(all) > 0 && all[len(all)-1].Step == step
	})
}

// Each way leaves set 30 looking finished for longer than a save takes, and then fails.
func TestAnUnfinishedSetIsNeverSaved(t *testing.T) {
	for name, unfinished := range map[string]string{
		"open but idle":     `exec 5>r.30.a; echo 3333 >&5; echo 3333 >r.30.b`,
		"a part is missing": `echo 3333 >r.30.a`,
		"too short":         `echo 3333 >r.30.a; echo 33 >r.30.b`,
		"its writer died":   `echo 3333 >r.30.a; exec 5>r.30.b; echo 3333 >&5; kill $writer; wait $writer || true; exec 5>&-`,
	} {
		t.Run(name, func(t *testing.T) {
			s := newScripted(t)
			s.gates("saved", "unfinished", "pause")
			j := s.run("--watch-regular --watch DIR/r.{step}.* --output DIR/log --max-failures 1", `
				if [ $KEDGE_LAUNCH = 2 ]; then echo $KEDGE_RESTORED_STEP r.* $(cat r.20.a r.20.b log) >seen; exit; fi
				sleep 1000 & writer=$!
				for step in 10 20; do echo $step >>log; pause; echo $step$step >r.$step.a; echo $step$step >r.$step.b; pause; done
				gate saved; echo 30 >>log; rm r.20.b
				`+unfinished+`
				gate unfinished; exit 1`)
			s.awaitStep(j, 20)
			s.open(j, "saved")
			j.awaitMessage("at unfinished")
			time.Sleep(2 * time.Second)
			s.open(j, "unfinished")
			j.wantExit(0)
			require.Equal(t, "20 r.10.a r.10.b r.20.a r.20.b 2020 2020 10 20\n", s.read("seen"))
			require.Equal(t, "3333\n", s.read("kedge-aside-*/r.30.a"))
			require.Equal(t, "30\n", s.read("log.cut-1"))
		})
	}
}

// Set 40 looks just like those before it, but the program has more to write when it fails.
func TestASetThatOnlyLooksFinishedIsNotRestored(t *testing.T) {
	s := newScripted(t)
	s.gates("stalled", "pause")
	j := s.run("--watch DIR/r.{step}.*", `
		if [ $KEDGE_LAUNCH = 2 ]; then echo $KEDGE_RESTORED_STEP r.[34]* >seen; exit; fi
		for step in 10 20 30 40; do pause; echo $step >r.$step.a; done
		gate stalled; exit 1`)
	s.awaitStep(j, 30)
	time.Sleep(2 * time.Second) // longer than a save takes
	s.open(j, "stalled")
	j.wantExit(0)
	require.Equal(t, "30 r.30.a\n", s.read("seen"))
}

func TestAProgramThatKeepsOnlyItsLastSet(t *testing.T) {
	s := newScripted(t)
	s.gates("pause")
	j := s.run("--watch DIR/r.{step}", `
		if [ $KEDGE_LAUNCH = 2 ]; then echo $KEDGE_RESTORED_STEP r.* $(cat r.*) >seen; exit; fi
		for ((step = 1; ; step++)); do echo $step >r.$step; rm -f r.$((step - 1)); pause; [ ! -e fail ]; done`)
	j.awaitMessage("later sets are read sooner")
	j.await("a save", func() bool {
		answer, _ := s.Do(s.Context(), &pb.Command{Verb: pb.Command_LIST})
		return len(answer.GetCheckpoints()) > 1
	})
	require.NoError(t, os.WriteFile(s.path("fail"), nil, 0o600))
	j.wantExit(0)
	step := strings.Fields(s.read("seen"))[0]
	require.Equal(t, step+" r."+step+" "+step+"\n", s.read("seen"))
	require.NotContains(t, j.said(), "is not saved: \n")
}

func TestAHaltWaitsForProof(t *testing.T) {
	s := newScripted(t)
	s.gates("halted", "never")
	j := s.run("--watch DIR/r.{step}", `echo 1 >r.1; echo 2 >r.2; gate halted; echo 3 >r.3; gate never`)
	s.awaitStep(j, 1)
	halt(t, s.Cluster)
	j.awaitMessage("stopping")
	s.open(j, "halted")
	j.wantExit(75)
	require.EqualValues(t, 2, durableStep(t, s.Store()))
}

func TestNamesThatTakeTurns(t *testing.T) {
	s := newScripted(t)
	s.gates("second", "third")
	j := s.run("--watch-regular --watch DIR/ckpt{slot}", `
		if [ $KEDGE_LAUNCH = 2 ]; then echo $KEDGE_RESTORED_STEP $KEDGE_RESTORED_SET ckpt* $(cat ckptA) >seen; : <>ckptA; exit; fi
		echo one >ckptA; echo two >ckptB; gate second; echo 333 1<>ckptA; gate third
		exec 5<>ckptA 6<>ckptB; echo xx >&5; echo yy >&6; exit 1`)
	s.awaitStep(j, 2)
	s.open(j, "second")
	s.awaitStep(j, 3)
	s.open(j, "third")
	j.wantExit(0)
	require.Equal(t, "3 A ckptA 333\n", s.read("seen"))
	require.Contains(t, j.said(), "(step 3) is durable", "a set that was only opened is no new checkpoint")
}

func TestAHaltWaitsForTheNextSet(t *testing.T) {
	s := newScripted(t)
	s.gates("halted", "never")
	j := s.run("--watch-regular --watch DIR/r.{step}", `echo 1 >r.1; echo 2 >r.2; gate halted; echo 3 >r.3; gate never`)
	s.awaitStep(j, 2)
	halt(t, s.Cluster)
	j.awaitMessage("stopping")
	s.open(j, "halted")
	j.wantExit(75)
	require.EqualValues(t, 3, durableStep(t, s.Store()))

	j = s.run("--watch DIR/r.{step}", `echo again >r.1; gate never`)
	j.wantExit(70)
	require.Contains(t, j.said(), "have its script start from $KEDGE_RESTORED_STEP")
	require.NotContains(t, j.said(), "launch 2")
}

func TestAFailureBeforeTheFirstSetStartsAlike(t *testing.T) {
	s := newScripted(t)
	require.NoError(t, os.WriteFile(s.path("r.5"), []byte("input"), 0o600))
	require.NoError(t, os.WriteFile(s.path("a.out"), []byte("header\n"), 0o600))
	j := s.run("--watch DIR/r.{step} --output DIR/*.out", `
		if [ $KEDGE_LAUNCH = 2 ]; then echo $KEDGE_RESTORED_STEP r.* *.out $(cat a.out) >seen; exit; fi
		echo 6 >>a.out; echo 6 >b.out; echo torn >r.6; exit 1`)
	j.wantExit(0)
	require.Equal(t, "0 r.5 a.out header\n", s.read("seen"))
	require.Equal(t, "6\n", s.read("b.out.cut-1"))
	require.Contains(t, j.said(), "the job wrote no complete set")
}
