package launch_test

import (
	"testing"

	"github.com/stretchr/testify/require"
)

// A fixed name's file has no label, and is judged like any other set.
func TestOneNameOfAnotherSizeIsNotSaved(t *testing.T) {
	for name, size := range map[string]string{"less": "999", "more": "1001"} {
		t.Run(name, func(t *testing.T) {
			s := newScripted(t)
			const put = `put() { head -c $1 /dev/zero >new; mv new state; }; `
			s.run("--watch DIR/state"+cold+"--check 1000", put+`put 1000`).wantExit(0)
			j := s.run("--watch DIR/state", put+`put `+size)
			j.wantExit(70)
			require.Contains(t, j.said(), "has "+size+" bytes, and not 1000")
			require.EqualValues(t, 1, durableStep(t, s.Store()))
			s.run("--watch DIR/state "+anySize, put+`put `+size).wantExit(0)
			require.EqualValues(t, 2, durableStep(t, s.Store()))
		})
	}
}

func TestLabelsThatLackAPatternAreUnsavedSets(t *testing.T) {
	for second, status := range map[string]int{"ice.{step}": 70, "ocn.{step}/flux": 0} {
		t.Run(second[:3], func(t *testing.T) {
			s := newScripted(t)
			j := s.run("--watch DIR/ocn.{step} --watch DIR/"+second+cold+anySize, `mkdir ocn.1 ocn.2; echo 1 | tee ocn.1/flux ice.1 ocn.2/plot`)
			j.wantExit(status)
			require.Contains(t, j.said(), "the set 2 is not saved: it has no")
		})
	}
}

// The header looks like a record of step 4000, so every cut would come before it.
func TestARecordOutOfOrderCostsNoRows(t *testing.T) {
	s := newScripted(t)
	j := s.run("--watch DIR/r.{step} --output DIR/log={step}"+cold+"--check 2", `echo 4000 atoms >log; for i in 1 2 3; do echo $i >>log; echo $i >r.$i; done`)
	j.wantExit(70)
	require.Contains(t, j.said(), "fall back to 1")
}

func TestAFlushedOutputWhoseMarkMatchesNothingIsNotCutAtItsEnd(t *testing.T) {
	s := newScripted(t)
	s.gates("second", "third", "saved")
	j := s.run("--watch DIR/r.{step} --output DIR/log=Step{step} --output-flushed"+cold+anySize, `
		echo step1 >log; echo >r.1; echo step2 >>log; echo >r.2; gate second
		echo step3 >>log; echo >r.3; gate third
		echo >r.4; echo >r.5; gate saved`)
	j.awaitMessage("the set 1 is not saved: no new line")
	s.open(j, "second")
	j.awaitMessage("the set 2 is not saved: no new line")
	s.open(j, "third")
	s.awaitStep(j, 3) // lines that stay as they are, such as a header, are no obstacle
	s.open(j, "saved")
	j.wantExit(0)
}

// The watcher sees the line before the next set exists.
func TestALineThatMatchesNoMarkIsNotSavedWithTheSetBeforeIt(t *testing.T) {
	s := newScripted(t)
	s.gates("second", "third")
	j := s.run("--watch DIR/r.{step} --output DIR/log=Step{step} --output-flushed"+cold+anySize, `
		echo step1 >log; echo >r.1; echo step2 >>log; echo >r.2; gate second
		echo step3 >>log; sleep 5; echo >r.3; gate third`)
	j.awaitMessage("the set 1 is not saved: no new line")
	s.open(j, "second")
	j.awaitMessage("the set 2 is not saved: no new line")
	s.open(j, "third")
	j.wantExit(0)
}

// 0.1 + 0.2 is a little over 0.3, so the set's own row would be cut.
func TestARoundedLabelCostsNoRow(t *testing.T) {
	for rows, status := range map[string]int{"0.2 0.30000000000000004": 70, "0.3 0.301": 0, "0.2 0.4": 0} {
		t.Run(rows, func(t *testing.T) {
			j := newScripted(t).run("--watch DIR/r_{time} --output DIR/log={time}"+cold+"--check 1", `printf '%s\n' `+rows+` >log; echo >r_0.3`)
			if j.wantExit(status); status != 0 {
				require.Contains(t, j.said(), "rounds to")
			}
		})
	}
}

// A rank that dies closes its files. Set 2 then has its full size and a later label, while the script lives on.
func TestALaterLabelDoesNotStandInForADoneFile(t *testing.T) {
	s := newScripted(t)
	s.gates("saved", "dead")
	j := s.run("--watch DIR/r.{step} --done DIR/done.{step}"+cold+anySize, `
		if [ $KEDGE_LAUNCH = 2 ]; then echo $KEDGE_RESTORED_STEP >seen; exit; fi
		echo 1111 >r.1; touch done.1; gate saved
		sh -c 'truncate -s 5 r.2 r.3; exec 5<>r.2; printf 22 >&5; kill -9 $$' || true
		gate dead; exit 1`)
	s.awaitStep(j, 1)
	s.open(j, "saved")
	j.awaitMessage("the set 2 is not saved: it has no")
	s.open(j, "dead")
	j.wantExit(0)
	require.Equal(t, "1\n", s.read("seen"))
}

// A built-in check cannot tell a file that only some sets have from one that is missing.
func TestABuiltInCheckNeedsTheLastCheckpointsFiles(t *testing.T) {
	s := newScripted(t)
	const flags, put = "--watch DIR/*.{step}.nc ", `put() { { printf 'CDF\1'; head -c 28 /dev/zero; } >$1.nc; }; `
	s.run(flags+cold+"--check netcdf", put+`put r.1`).wantExit(0)
	s.run(flags+"--check netcdf", put+`put r.2; put means.2`).wantExit(0)
	j := s.run(flags+"--check netcdf", put+`put r.3`)
	j.wantExit(70)
	require.Contains(t, j.said(), "give a command as --check")
	require.EqualValues(t, 2, durableStep(t, s.Store()))
	s.run(flags+anySize, put+`put r.3`).wantExit(0)
	require.EqualValues(t, 3, durableStep(t, s.Store()))
}
