package launch_test

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"halyard.example/kedge/internal/format/pb"
)

// Only the user knows whether sets of another size are whole, and says so with --check.
func TestSetsOfAnotherSizeEndTheJobUntilItHasACheck(t *testing.T) {
	for name, c := range map[string]struct{ later, said string }{
		"three with less": {`put 3 100; put 4 100; put 5 100; put 6 100; gate never`, "would run unprotected"},
		"one with more":   {`put 3 1001; put 4 1; gate never`, "has 1001 bytes, and not 1000"},
		"a short last":    {`put 3 999`, "the program exited with 0, but the set 3 is not saved"},
	} {
		t.Run(name, func(t *testing.T) {
			s := newScripted(t)
			s.gates("never")
			const flags, put = "--watch DIR/r.{step}", `put() { head -c $2 /dev/zero >r.$1; }; `
			s.run(flags+cold+"--check 1000", put+`put 1 1000; put 2 1000`).wantExit(0)
			j := s.run(flags, put+c.later)
			j.wantExit(70)
			require.Contains(t, j.said(), c.said)
			require.Contains(t, j.said(), "give --check COMMAND")
			require.EqualValues(t, 2, durableStep(t, s.Store()))
			s.run(flags+" "+anySize, put+`[ $KEDGE_RESTORED_STEP = 2 ]; put 3 100`).wantExit(0)
			require.EqualValues(t, 3, durableStep(t, s.Store()))
		})
	}
}

// As when a second phase begins to count its steps anew, and writes over the first one's files.
func TestStepsThatBeginAgainAreNotCalledSaved(t *testing.T) {
	for name, write := range map[string]string{"in place": `echo b >r.1`, "renamed": `echo b >new; mv new r.1`} {
		t.Run(name, func(t *testing.T) {
			s := newScripted(t)
			s.gates("saved", "pause")
			j := s.run("--watch DIR/r.{step}"+cold+"--check 2", `for step in 1 2 3 4; do echo a >r.$step; done; gate saved; pause; `+write)
			s.awaitStep(j, 2)
			s.open(j, "saved")
			j.wantExit(70)
			require.Contains(t, j.said(), "r.1 is not saved: it was written after a set with a higher label")
		})
	}
}

func TestTheUserMayTendOldSets(t *testing.T) {
	s := newScripted(t)
	s.gates("saved", "pause")
	const flags = "--watch DIR/r.{step}.nc"
	const tend = `pause; touch r.1.nc; chmod 400 r.1.nc; gzip r.2.nc; pause; mv r.2.nc.gz old.gz; gunzip old.gz; mv old r.2.nc; pause; `
	s.run(flags+cold+"--check 2", `for step in 1 2 3; do echo a >r.$step.nc; done`).wantExit(0)
	j := s.run(flags, tend+`cat r.3.nc >r.4.nc; echo a | tee r.5.nc r.6.nc >/dev/null; gate saved; `+tend+`gzip r.3.nc`)
	s.awaitStep(j, 4)
	s.open(j, "saved")
	j.wantExit(0)
}

func TestOldSetsMayBeCompressed(t *testing.T) {
	s := newScripted(t)
	s.gates("saved", "pause")
	j := s.run("--watch DIR/r.{step}.*"+cold+"--check 2", `for step in 1 2 3 4; do echo a >r.$step.nc; done; gate saved; pause; cp r.1.nc r.1.nc.gz; rm r.1.nc`)
	s.awaitStep(j, 2)
	s.open(j, "saved")
	j.wantExit(0)
}

// Nothing in a fixed name shows whether a run has started over, and one that does may read the file too.
func TestARunThatDoesNotReadItsSetCannotPushItOut(t *testing.T) {
	for name, c := range map[string]struct {
		begin string
		pins  []int64
	}{"nor one that does": {`read _ <state`, []int64{4, 6}}, "it starts over": {`true`, []int64{1, 4, 5, 6}}} {
		t.Run(name, func(t *testing.T) {
			s := newScripted(t)
			const put = `echo new >new; mv new state; `
			s.run("--watch DIR/state"+cold+"--check 4", put).wantExit(0)
			for _, sets := range []int{3, 1, 1, 4} {
				s.run("--watch DIR/state", c.begin+"; "+strings.Repeat(put, sets)).wantExit(0)
			}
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

// The script starts two ranks, and kedge run knows of one. The second has not finished its part of set 2, or not begun it.
func TestEveryRankOfASetCounts(t *testing.T) {
	for name, second := range map[string]string{"unmarked": `echo 2 >r.2.1`, "absent": `true`} {
		t.Run(name, func(t *testing.T) {
			s := newScripted(t)
			const flags = "--ranks 1 --watch DIR/r.{step}.{rank} --done DIR/done.{step}.{rank}" + cold + anySize
			s.run(flags, `echo 1 | tee r.1.0 r.1.1`).wantExit(0)
			s.run(flags, `
				if [ $KEDGE_LAUNCH = 2 ]; then echo $KEDGE_RESTORED_STEP >seen; exit; fi
				`+second+`; echo 2 >r.2.0; : >done.2.0; sleep 3; exit 1`).wantExit(0)
			require.Equal(t, "1\n", s.read("seen"))
		})
	}
}

func TestAChangedSizeNamesTheCheckForItsFormat(t *testing.T) {
	s := newScripted(t)
	j := s.run("--watch DIR/r.{step}"+cold+"--check 103", `printf 'CDF\1%99s' >r.1; printf 'CDF\1%999s' >r.2`)
	j.wantExit(70)
	require.Contains(t, j.said(), "give --check netcdf")
}
