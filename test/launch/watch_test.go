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
	"halyard.example/kedge/test/testenv"
)

// anySize is a check that every set passes.
const anySize = "--check first=$1"

// cold declares a job with no starting set, which then needs a --check.
const cold = " --start-from none "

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

// The program leaves set 30 unfinished, goes on to begin the sets 40 and 50, and fails after longer than a save takes.
func TestAnUnfinishedSetIsNeverSaved(t *testing.T) {
	for why, unfinished := range map[string]string{
		"r.30.a is still open": `exec 5>r.30.a; echo 3333 >&5; echo 3333 >r.30.b`,
		"it has 1 of":          `echo 3333 >r.30.a`,
		"3 bytes, and not 5":   `echo 3333 >r.30.a; echo 33 >r.30.b`,
	} {
		t.Run(strings.ReplaceAll(why, ",", ""), func(t *testing.T) {
			s := newScripted(t)
			s.gates("first", "saved", "unfinished", "pause")
			j := s.run("--watch DIR/r.{step}.* --output DIR/log={step} --max-failures 1"+cold+"--check 10", `
				if [ $KEDGE_LAUNCH = 2 ]; then echo $KEDGE_RESTORED_STEP r.* $(cat r.20.a r.20.b log) >seen; exit; fi
				for step in 10 20; do echo $step >>log; pause; echo $step$step >r.$step.a; echo $step$step >r.$step.b; pause; done
				gate first; echo 30 >>log; pause
				`+unfinished+`
				pause; echo 40 >>log; echo 4 >r.40.a; gate saved; rm r.20.b; echo 4 | tee r.40.b r.50.a r.50.b >/dev/null
				gate unfinished; exit 1`)
			j.awaitMessage("the set 10 is copied, and will be saved once one more is begun")
			s.open(j, "first")
			s.awaitStep(j, 20)
			s.open(j, "saved")
			j.awaitMessage(why)
			s.open(j, "unfinished")
			j.wantExit(0)
			require.Equal(t, "20 r.10.a r.10.b r.20.a r.20.b 2020 2020 10 20\n", s.read("seen"))
			require.Equal(t, "3333\n", s.read("kedge-aside-*/r.30.a"))
			require.Equal(t, "30\n40\n", s.read("log.cut-1"))
		})
	}
}

// The sets 40 and 50 look just like those before them, but the program may have more to write when it fails.
func TestASetThatOnlyLooksFinishedIsNotRestored(t *testing.T) {
	s := newScripted(t)
	s.gates("stalled", "pause")
	j := s.run("--watch DIR/r.{step}.*"+cold+anySize, `
		if [ $KEDGE_LAUNCH = 2 ]; then echo $KEDGE_RESTORED_STEP r.[345]* >seen; exit; fi
		for step in 10 20 30 40 50; do pause; echo $step >r.$step.a; done
		gate stalled; exit 1`)
	s.awaitStep(j, 30)
	time.Sleep(2 * time.Second) // longer than a save takes
	s.open(j, "stalled")
	j.wantExit(0)
	require.Equal(t, "30 r.30.a\n", s.read("seen"))
}

// The program deletes each set as it begins the second after it, which is just when Kedge may commit it.
func TestAProgramThatKeepsTwoSets(t *testing.T) {
	s := newScripted(t)
	s.gates("copied", "saved")
	j := s.run("--watch DIR/r.{step}"+cold+"--check 2", `
		if [ $KEDGE_LAUNCH = 2 ]; then echo $KEDGE_RESTORED_STEP r.*/* $(cat r.1/state) >seen; exit; fi
		put() { mkdir -p r.$1/empty; echo $1 >r.$1/state; }
		put 1; put 2; gate copied; rm -r r.1; put 3; gate saved; exit 1`)
	j.awaitMessage("the set 1 is copied")
	s.open(j, "copied")
	s.awaitStep(j, 1)
	s.open(j, "saved")
	j.wantExit(0)
	require.Equal(t, "1 r.1/empty r.1/state 1\n", s.read("seen"))
}

// The copy stands, since neither change says that the set was unfinished.
func TestACopiedSetMayBePacked(t *testing.T) {
	s := newScripted(t)
	s.gates("copied", "saved")
	j := s.run("--watch DIR/r.{step}.*"+cold+"--check 12", `
		put() { echo whole | tee r.$1.a >r.$1.b; }
		put 1; put 2; gate copied; gzip r.1.a; echo z >r.1.b; put 3; gate saved`)
	j.awaitMessage("the set 1 is copied")
	s.open(j, "copied")
	s.awaitStep(j, 1)
	s.open(j, "saved")
	j.wantExit(0)
}

// The program fills a set only after it has begun the next, by when Kedge has copied it.
func TestASetThatChangesAfterItsCopyIsCopiedAgain(t *testing.T) {
	s := newScripted(t)
	s.gates("copied", "saved")
	j := s.run("--watch DIR/r.{step}"+cold+"--check 2", `
		if [ $KEDGE_LAUNCH = 2 ]; then echo $KEDGE_RESTORED_STEP $(cat r.1) >seen; exit; fi
		echo 0 | tee r.1 r.2 >/dev/null; gate copied; echo 1 1<>r.1; echo 0 >r.3; gate saved; rm r.1; exit 1`)
	j.awaitMessage("the set 1 is copied")
	s.open(j, "copied")
	s.awaitStep(j, 1)
	s.open(j, "saved")
	j.wantExit(0)
	require.Equal(t, "1 1\n", s.read("seen"))
}

// Its sets last longer and longer, so that a slow machine too can copy one.
func TestAProgramThatKeepsOnlyItsLastSet(t *testing.T) {
	s := newScripted(t)
	s.gates("pause")
	j := s.run("--watch DIR/r.{step} --done DIR/r.{step}"+cold+anySize, `
		if [ $KEDGE_LAUNCH = 2 ]; then echo $KEDGE_RESTORED_STEP r.* $(cat r.*) >seen; exit; fi
		for ((step = 1; ; step++)); do echo $step >new; mv new r.$step; rm -f r.$((step - 1)); for ((i = 0; i < step; i += 2)); do pause; done; [ ! -e fail ]; done`)
	j.await("a save", func() bool {
		answer, _ := s.Do(s.Context(), &pb.Command{Verb: pb.Command_LIST})
		return len(answer.GetCheckpoints()) > 1
	})
	require.NoError(t, os.WriteFile(s.path("fail"), nil, 0o600))
	j.wantExit(0)
	step := strings.Fields(s.read("seen"))[0]
	require.Equal(t, step+" r."+step+" "+step+"\n", s.read("seen"))
}

func TestAHaltWaitsForProof(t *testing.T) {
	s := newScripted(t)
	s.gates("halted", "never")
	j := s.run("--watch DIR/r.{step}"+cold+"--check 2", `for step in 1 2 3; do echo a >r.$step; done; gate halted; echo a >r.4; gate never`)
	s.awaitStep(j, 1)
	halt(t, s.Cluster)
	j.awaitMessage("stopping")
	s.open(j, "halted")
	j.wantExit(75)
	require.EqualValues(t, 2, durableStep(t, s.Store()))
}

// Set 4 is never marked, so it is not saved, and its marker of a trial run must not count.
func TestMarkedSetsAreSavedAtOnceAndPruned(t *testing.T) {
	s := newScripted(t)
	s.gates("second", "third")
	for _, file := range []string{"r.1", "done.4"} {
		require.NoError(t, os.WriteFile(s.path(file), []byte("1\n"), 0o600))
	}
	j := s.run("--watch DIR/r.{step} --done DIR/done.{step} --prune --start-from 1", `
		put() { echo $1 >r.$1; : >done.$1; }
		if [ $KEDGE_LAUNCH = 2 ]; then echo $KEDGE_RESTORED_STEP >>seen; put 5; exit; fi
		echo $KEDGE_RESTORED_STEP >seen; put 2; gate second; put 3; echo x >r.4; gate third; exit 1`)
	s.awaitStep(j, 2)
	s.open(j, "second")
	s.awaitStep(j, 3)
	s.open(j, "third")
	j.wantExit(0)
	require.Equal(t, "1\n3\n", s.read("seen"))
	require.Contains(t, j.said(), "with the label 1 for its input")
	left, err := filepath.Glob(s.path("*.[0-9]"))
	require.NoError(t, err)
	require.Equal(t, []string{s.path("done.5"), s.path("r.1"), s.path("r.5")}, left)
}

// As OpenFOAM has directories, and CESM dates.
func TestASetOfDirectoriesComesBackByItsTime(t *testing.T) {
	for name, times := range map[string][4]string{"decimal": {"9.5", "10", "10.25", "11"}, "dated": {"2020-01-31_23:00:00", "2020-02-01_00:00:00", "2020-02-01_01:00:00", "2020-02-02_00:00:00"}} {
		t.Run(name, func(t *testing.T) {
			s := newScripted(t)
			s.gates("first", "second", "pause")
			j := s.run("--ranks 2 --watch DIR/p{rank}/{time}"+cold+anySize, `
				if [ $KEDGE_LAUNCH = 2 ]; then echo $KEDGE_RESTORED_STEP $KEDGE_RESTORED_SET p1/* $(cat p0/$KEDGE_RESTORED_SET/deep/U) >seen; exit; fi
				save() { mkdir -p p{0,1}/$1/deep; printf '%-30s' at$1 | tee p{0,1}/$1/deep/U; }
				set -- `+strings.Join(times[:], " ")+`
				save $1; save $2; save $3; gate first; save $4; gate second; rm -r p0/$2; exit 1`)
			s.awaitStep(j, 1)
			s.open(j, "first")
			s.awaitStep(j, 2)
			s.open(j, "second")
			j.wantExit(0)
			require.Equal(t, fmt.Sprintf("2 %[2]s %[1]s at%[2]s\n", "p1/"+min(times[0], times[1])+" p1/"+max(times[0], times[1]), times[1]), s.read("seen"))
			require.Contains(t, s.read("kedge-aside-*/p1/"+times[2]+"/deep/U"), "at"+times[2])
		})
	}
}

func TestOneNameIsSavedOnlyIfRenamedIntoPlace(t *testing.T) {
	s := newScripted(t)
	s.gates("saved", "never")
	j := s.run("--watch DIR/state"+cold+"--check 6", `
		if [ $KEDGE_LAUNCH = 2 ]; then cp state seen; exit; fi
		echo whole >next; mv next state; gate saved; rm state; exit 1`)
	s.awaitStep(j, 1)
	s.open(j, "saved")
	j.wantExit(0)
	require.Equal(t, "whole\n", s.read("seen"))

	j = s.run("--watch DIR/state", `exec 5<>state; echo torn >&5; gate never`)
	j.wantExit(70)
	require.Contains(t, j.said(), "state is written in place")
	require.Equal(t, "torn\n\n", s.read("state"))
}

func TestALastSetIsSavedAndExportedWhole(t *testing.T) {
	s := newScripted(t)
	s.gates("named", "saved")
	j := s.run("--ranks 2 --watch DIR/r.{step}"+cold+anySize, `: >r_2020-01-31; gate named; seq 9 >r.0; seq 200000 >r.1; seq 100000 >r.2; gate saved`)
	j.awaitMessage("r_2020-01-31")
	s.open(j, "named")
	s.awaitStep(j, 0)
	s.open(j, "saved")
	j.wantExit(0)
	testenv.Output(t, testenv.Command(t, localtest.Binary(t), "export", "--store", s.Store(), s.path("out")))
	require.True(t, s.read("r.2") == s.read("out/rank*/files/%2F"+s.dir[1:]+"/r.*"))

	j = s.run("--ranks 2 --watch DIR/r.{step}", `: >r.3`)
	j.wantExit(70)
	require.Contains(t, j.said(), "the program exited with 0, but the set 3 is not saved")
}

func TestAJobThatDoesNotResumeIsEnded(t *testing.T) {
	s := newScripted(t)
	s.gates("never")
	s.run("--watch DIR/r.{step}"+cold+"--check 2", `echo 2 >r.2`).wantExit(0)
	j := s.run("--watch DIR/r.{step}", `echo again >r.1; gate never`)
	j.wantExit(70)
	require.Contains(t, j.said(), "have its script start from $KEDGE_RESTORED_STEP")
	require.NotContains(t, j.said(), "launch 2")
}

// Each program writes steps 1 to 6 and a set at every second, and fails. Its output must end up with each step once.
func TestAnOutputIsCutByItsRecords(t *testing.T) {
	for name, c := range map[string]struct {
		flags, step string
		saved       int64
	}{
		"before the set": {"", `echo $i >&5; ((i % 2)) || echo >r.$i`, 4},
		"after the set":  {"", `((i % 2)) || echo >r.$i; pause; echo $i >&5`, 4},
		"buffered":       {"", `held+="$i "; ((i != 3)) || printf '%s\n' $held >&5; ((i % 2)) || echo >r.$i`, 2},
		"never flushed":  {"", `((i % 2)) || echo >r.$i`, 0},
		"rarely written": {"--output-flushed", `((i > 4)) || echo $i >&5; ((i % 2)) || echo >r.$i`, 4},
		"half a line":    {"--output-flushed", `((i > 4)) || echo $i >&5; ((i != 5)) || printf 5 >&5; ((i % 2)) || echo >r.$i`, 4},
		"closed late":    {"", `echo $i >&5; pause; if ((i % 2)); then exec 6>&-; else exec 6>r.$i; fi`, 4},
	} {
		t.Run(name, func(t *testing.T) {
			s := newScripted(t)
			s.gates("failing", "pause")
			j := s.run("--watch DIR/r.{step}"+cold+anySize+" --output DIR/log={step} "+c.flags, `
				if [ $KEDGE_LAUNCH = 2 ]; then echo $KEDGE_RESTORED_STEP >seen; seq $((KEDGE_RESTORED_STEP + 1)) 6 >>log; exit; fi
				exec 5>>log; pause
				for ((i = 1; i <= 6; i++)); do `+c.step+`; pause; done; echo >r.8; gate failing; exit 1`)
			if c.saved > 0 {
				s.awaitStep(j, c.saved)
			}
			if c.saved < 4 {
				j.awaitMessage("the set 4 is not saved: " + s.path("log") + " has no later record")
			}
			s.open(j, "failing")
			j.wantExit(0)
			require.Equal(t, fmt.Sprintln(c.saved), s.read("seen"))
			require.Equal(t, strings.Fields("1 2 3 4 5 6"), strings.Fields(s.read("log")))
		})
	}
}

func TestAnOutputThatIsNoStreamIsRefusedAndLeftWhole(t *testing.T) {
	s := newScripted(t)
	s.gates("pause", "never")
	j := s.run("--watch DIR/r.{step}"+cold+anySize+" --output DIR/h.nc={step}", `for i in 1 2; do printf 'CDF\1' >>h.nc; pause; echo >r.$i; pause; done; gate never`)
	j.wantExit(70)
	require.Contains(t, j.said(), "is a NetCDF or HDF5 file")
	require.Equal(t, "CDF\x01CDF\x01", s.read("h.nc"))
}

func TestAFailureBeforeTheFirstSetStartsAlike(t *testing.T) {
	s := newScripted(t)
	require.NoError(t, os.WriteFile(s.path("r.5"), []byte("input"), 0o600))
	require.NoError(t, os.WriteFile(s.path("a.out"), []byte("header\n"), 0o600))
	j := s.run("--watch DIR/r.{step} --output DIR/*.out={step} --start-from 5", `
		if [ $KEDGE_LAUNCH = 2 ]; then echo $KEDGE_RESTORED_STEP r.* *.out $(cat a.out) >seen; exit; fi
		echo 6 >>a.out; echo 6 >b.out; echo torn >r.6; exit 1`)
	j.wantExit(0)
	require.Equal(t, "5 r.5 a.out header\n", s.read("seen"))
	require.Equal(t, "6\n", s.read("b.out.cut-1"))
	require.Contains(t, j.said(), "the job wrote no set")
}
