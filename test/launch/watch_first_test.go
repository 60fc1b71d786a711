package launch_test

import (
	"os"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestInputThatIsBroughtAfterAFailedStartIsKept(t *testing.T) {
	s := newScripted(t)
	const flags = "--watch DIR/r.{step} --max-failures 1"
	s.run(flags, `printf to >r.10; exit 1`).wantExit(70)
	require.NoError(t, os.WriteFile(s.path("r.5"), []byte("input\n"), 0o600))
	s.run(flags, `cat r.* >seen; echo whole >r.10`).wantExit(0)
	require.Equal(t, "input\n", s.read("seen"))
	require.Equal(t, "to", s.read("kedge-aside-*/r.10"))
}

func TestAJobThatRemovedItsInputDoesNotStartFromNothing(t *testing.T) {
	s := newScripted(t)
	require.NoError(t, os.WriteFile(s.path("r.5"), []byte("input\n"), 0o600))
	j := s.run("--watch DIR/r.{step}", `[ $KEDGE_LAUNCH = 1 ] || exit 0; printf to >r.10; rm r.5; exit 1`)
	j.wantExit(70)
	require.Contains(t, j.said(), "r.5, which it started from, is gone")
}
