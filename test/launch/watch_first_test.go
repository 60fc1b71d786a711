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

func TestAnInputThatDiffersMustBeNamed(t *testing.T) {
	s := newScripted(t)
	const flags, show = "--watch DIR/r.{step} --max-failures 1", `echo "$KEDGE_RESTORED_SET" r.* >seen`
	for _, name := range []string{"r.4", "r.5", "r.6"} {
		require.NoError(t, os.WriteFile(s.path(name), []byte("input\n"), 0o600))
	}
	s.run(flags, `exit 1`).wantExit(70)
	require.NoError(t, os.Remove(s.path("r.6")))
	j := s.run(flags, show)
	j.wantExit(70)
	require.Contains(t, j.said(), "it began with the set 6")
	s.run(flags+" --start-from 7", show).wantExit(70)
	require.NoFileExists(t, s.path("seen"))
	s.run(flags+" --start-from 4", show).wantExit(0)
	require.Equal(t, "4 r.4\n", s.read("seen"))
	require.Equal(t, "input\n", s.read("kedge-aside-*/r.5"))
	s.run(flags+" --start-from none", show).wantExit(0)
	require.Equal(t, " r.*\n", s.read("seen"))
}

func TestAnInputThatIsShorterThanTheSetBeforeItIsRefused(t *testing.T) {
	s := newScripted(t)
	for name, text := range map[string]string{"r.1": "whole", "r.2": "who"} {
		require.NoError(t, os.WriteFile(s.path(name), []byte(text), 0o600))
	}
	j := s.run("--watch DIR/r.{step}", `true`)
	j.wantExit(70)
	require.Contains(t, j.said(), "has 3 bytes, and not 5")
	require.FileExists(t, s.path("r.2"))
}
