package launch_test

import (
	"os"
	"regexp"
	"testing"

	"github.com/stretchr/testify/require"

	"halyard.example/kedge/internal/format/pb"
	"halyard.example/kedge/internal/launch/local/localtest"
	"halyard.example/kedge/test/testenv"
)

// The sets shrink to a tenth from step 3 on. Only the user knows whether they are whole, and either answer lets the job go on.
func TestSetsThatShrinkAreNotResumedFromUntilTheUserDecides(t *testing.T) {
	for verb, want := range map[string]string{"rollback": "2 1000\n", "unpin": "5 100\n"} {
		t.Run(verb, func(t *testing.T) {
			s := newScripted(t)
			s.gates("one", "two", "three", "four", "five")
			const flags, report = "--watch DIR/r.{step}", `echo $KEDGE_RESTORED_STEP $(stat -c %s r.$KEDGE_RESTORED_STEP) >seen`
			j := s.run(flags, `
				if [ $KEDGE_LAUNCH != 1 ]; then `+report+`; exit; fi
				put() { head -c $2 /dev/zero >r.$1; }
				put 1 1000; put 2 1000; gate one; put 3 100; gate two; put 4 100; gate three; put 5 100; gate four; put 6 100; gate five; exit 1`)
			s.awaitStep(j, 1)
			s.open(j, "one")
			s.awaitStep(j, 2)
			s.open(j, "two")
			j.awaitMessage("the set 3 is not saved")
			s.open(j, "three")
			j.awaitMessage("the set 4 is not saved")
			s.open(j, "four")
			j.awaitMessage("the checkpoint before it is pinned")
			s.open(j, "five")
			j.wantExit(70)
			require.NoFileExists(t, s.path("seen"))

			j = s.run(flags, report)
			j.wantExit(70)
			require.NoFileExists(t, s.path("seen"))
			advice := regexp.MustCompile("`kedge " + verb + ` (\d+)`).FindStringSubmatch(j.said())
			require.NotNil(t, advice, j.said())
			testenv.Output(t, testenv.Command(t, localtest.Binary(t), verb, "--store", s.Store(), advice[1]))
			s.run(flags, report).wantExit(0)
			require.Equal(t, want, s.read("seen"))
		})
	}
}

func TestAShorterLastSetIsAcceptedOnTheUsersWord(t *testing.T) {
	s := newScripted(t)
	s.gates("one", "two")
	const flags = "--watch DIR/r.{step}"
	j := s.run(flags, `put() { head -c $2 /dev/zero >r.$1; }; put 1 1000; put 2 1000; gate one; put 3 900; gate two`)
	s.awaitStep(j, 1)
	s.open(j, "one")
	s.awaitStep(j, 2)
	s.open(j, "two")
	j.wantExit(70)
	advice := regexp.MustCompile("`kedge unpin (\\d+)").FindStringSubmatch(j.said())
	require.NotNil(t, advice, j.said())
	testenv.Output(t, testenv.Command(t, localtest.Binary(t), "unpin", "--store", s.Store(), advice[1]))
	s.run(flags, `echo $KEDGE_RESTORED_STEP >seen`).wantExit(0)
	require.Equal(t, "3\n", s.read("seen"))
}

// As when a second phase begins to count its steps anew, and writes over the first one's files.
func TestStepsThatBeginAgainAreNotCalledSaved(t *testing.T) {
	s := newScripted(t)
	s.gates("saved", "pause")
	j := s.run("--watch DIR/r.{step}", `for step in 1 2 3; do echo a >r.$step; done; gate saved; pause; echo b >r.1`)
	s.awaitStep(j, 2)
	s.open(j, "saved")
	j.wantExit(70)
	require.Contains(t, j.said(), "r.1 is not saved: it was written after a set with a higher label")
}

// A second phase that renames its files into place looks like a script that packs old sets, so the store must get its last set.
func TestTheLastSetToBeReplacedIsSavedToo(t *testing.T) {
	s := newScripted(t)
	s.gates("saved", "pause")
	const flags = "--watch DIR/r.{step}"
	j := s.run(flags, `for step in 1 2 3 4; do echo a >r.$step; done; gate saved; for step in 1 2; do pause; echo b >new; mv new r.$step; done`)
	s.awaitStep(j, 3)
	s.open(j, "saved")
	j.wantExit(0)
	require.NoError(t, os.WriteFile(s.path("r.2"), []byte("edited"), 0o600))
	s.run(flags, `echo $KEDGE_RESTORED_STEP $(cat r.2) >seen`).wantExit(0)
	require.Equal(t, "4 b\n", s.read("seen"))
	require.Equal(t, "edited", s.read("kedge-aside-*/r.2"))
}

func TestOldSetsMayBeCompressed(t *testing.T) {
	s := newScripted(t)
	s.gates("saved", "pause")
	j := s.run("--watch DIR/r.{step}.*", `for step in 1 2 3; do echo a >r.$step.nc; done; gate saved; pause; cp r.1.nc r.1.nc.gz; rm r.1.nc`)
	s.awaitStep(j, 2)
	s.open(j, "saved")
	j.wantExit(0)
}

// The output grows between the first byte of each set and its last, in ways that leave few events.
func TestAnOutputThatGrowsDuringASetIsNoticed(t *testing.T) {
	for name, c := range map[string]struct{ pattern, set string }{
		"a slot is written over": {"r.{slot}", `exec 5<>r.$((i % 2)); pause; echo $i >>log; pause; echo $i >&5; exec 5>&-`},
		"out of sight":           {"r.{step}", `echo $i >tmp/r; pause; echo $i >>log; pause; mv tmp/r r.$i`},
	} {
		t.Run(name, func(t *testing.T) {
			s := newScripted(t)
			s.gates("pause")
			for _, file := range []string{"r.0", "r.1"} {
				require.NoError(t, os.WriteFile(s.path(file), []byte("0\n"), 0o600))
			}
			j := s.run("--watch DIR/"+c.pattern+" --output DIR/log", `mkdir tmp; echo 0 >>log; for i in 2 3; do pause; `+c.set+`; done`)
			j.wantExit(70)
			require.Contains(t, j.said(), "the length of "+s.path("log")+" then is not known")
			require.NotContains(t, j.said(), "is durable")
		})
	}
}

// Nothing in a slot's name shows that the second run has started over.
func TestARunThatDoesNotReadItsSetCannotPushItOut(t *testing.T) {
	for name, c := range map[string]struct {
		begin string
		pins  []int64
	}{"it resumes": {`read _ <r.$KEDGE_RESTORED_SET`, nil}, "it starts over": {`true`, []int64{1}}} {
		t.Run(name, func(t *testing.T) {
			s := newScripted(t)
			s.gates("pause")
			s.run("--watch DIR/r.{slot}", `echo old >r.A`).wantExit(0)
			s.run("--watch DIR/r.{slot}", c.begin+`; for slot in A B A B; do pause; echo new >r.$slot; done`).wantExit(0)
			answer, err := s.Do(t.Context(), &pb.Command{Verb: pb.Command_LIST})
			require.NoError(t, err)
			var pins []int64
			for _, k := range answer.Checkpoints {
				if k.Pinned {
					pins = append(pins, k.Step)
				}
			}
			require.Equal(t, c.pins, pins)
		})
	}
}
