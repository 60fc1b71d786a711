package launch_test

import (
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestTheRowsOfAnEmptiedOutputComeBack(t *testing.T) {
	for name, end := range map[string]string{"it goes on": `echo >r.3`, "it crashes": `exit 3`} {
		t.Run(name, func(t *testing.T) {
			s := newScripted(t)
			const flags = "--watch DIR/r.{step} --output DIR/log={step} --no-retry 3"
			s.run(flags+cold+"--check 1", `seq 2 >log; echo >r.2`).wantExit(0)
			s.run(flags, `echo 3 >log; `+end).wantExit(70)
			require.EqualValues(t, 2, durableStep(t, s.Store()))
			s.run(flags, `echo 3 >>log; echo >r.3`).wantExit(0)
			require.Equal(t, "1\n2\n3\n", s.read("log"))
			spares, err := filepath.Glob(s.path(".kedge-spare*"))
			require.NoError(t, err)
			require.Empty(t, spares)
		})
	}
}

func TestADirectoryMayBeSpelledAnew(t *testing.T) {
	s := newScripted(t)
	s.run("--watch DIR/r.{step} --output DIR/log={step}"+cold+"--check 4", `ln -s . link; seq 2 >log; echo two >r.2`).wantExit(0)
	s.run("--watch DIR/r.{step} --no-retry 3", `echo 3 >>log; rm r.2; exit 3`).wantExit(70)
	s.run("--watch DIR/link/r.{step} --output DIR/link/log={step}", `cat r.2 log >seen`).wantExit(0)
	require.Equal(t, "two\n1\n2\n", s.read("seen"))
}
