package launch_test

import (
	"os"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestAJobWithNoCheckpointMustDeclareItsStart(t *testing.T) {
	const labelled, fixed = "--watch DIR/r.{step} --output DIR/log={step}", "--watch DIR/state"
	for name, c := range map[string]struct{ input, flags, advice string }{
		"nothing":               {"other", labelled, "add --start-from none --check BYTES"},
		"a set":                 {"r.7", labelled, "add --start-from 7 "},
		"a fixed name":          {"state", fixed, "add --start-from DIR/state "},
		"no yardstick":          {"other", labelled + cold, "add --check BYTES"},
		"none, beside a set":    {"r.7", labelled + cold + anySize, "give --start-from 7 "},
		"none, beside the name": {"state", fixed + cold + anySize, "give --start-from DIR/state "},
		"none, beside records":  {"other", labelled + cold + anySize, "move that output away"},
	} {
		t.Run(strings.ReplaceAll(name, ",", ""), func(t *testing.T) {
			s := newScripted(t)
			for _, name := range []string{c.input, "log"} {
				require.NoError(t, os.WriteFile(s.path(name), []byte("9\n"), 0o600))
			}
			j := s.run(c.flags, `: >launched`)
			j.wantExit(70)
			require.Contains(t, j.said(), strings.ReplaceAll(c.advice, "DIR", s.dir))
			require.NoFileExists(t, s.path("launched"))
			require.Equal(t, "9\n9\n", s.read(c.input)+s.read("log"))
		})
	}
}

func TestTheStartIsTheFirstYardstick(t *testing.T) {
	for name, c := range map[string]struct {
		input, flags, set string
		status            int
	}{
		"a stump after a set":          {"r.1", "--watch DIR/r.{step} --start-from 1", "r.2", 70},
		"a stump after a fixed name":   {"state", "--watch DIR/state --start-from DIR/state", "state", 70},
		"a size overrules the set":     {"r.1", "--watch DIR/r.{step} --start-from 1 --check 3", "r.2", 0},
		"a size counts each file once": {"other", "--watch DIR/r.{step} --watch DIR/*.{step}" + cold + "--check 3", "r.2", 0},
	} {
		t.Run(name, func(t *testing.T) {
			s := newScripted(t)
			require.NoError(t, os.WriteFile(s.path(c.input), []byte("whole"), 0o600))
			j := s.run(c.flags, `printf who >new; mv new `+c.set)
			if j.wantExit(c.status); c.status != 0 {
				require.Contains(t, j.said(), "has 3 bytes, and not 5")
			}
		})
	}
}

func TestInputThatIsBroughtAfterAFailedStartIsKept(t *testing.T) {
	s := newScripted(t)
	const flags = "--watch DIR/r.{step} --max-failures 1"
	s.run(flags+cold+"--check 6", `printf to >r.10; exit 1`).wantExit(70)
	require.NoError(t, os.WriteFile(s.path("r.5"), []byte("input\n"), 0o600))
	s.run(flags+" --start-from 5", `cat r.* >seen; echo whole >r.10`).wantExit(0)
	require.Equal(t, "input\n", s.read("seen"))
	require.Equal(t, "to", s.read("kedge-aside-*/r.10"))
}

func TestAJobThatRemovedItsInputDoesNotStartFromNothing(t *testing.T) {
	s := newScripted(t)
	require.NoError(t, os.WriteFile(s.path("r.5"), []byte("input\n"), 0o600))
	j := s.run("--watch DIR/r.{step} --start-from 5", `[ $KEDGE_LAUNCH = 1 ] || exit 0; printf to >r.10; rm r.5; exit 1`)
	j.wantExit(70)
	require.Contains(t, j.said(), "r.5, which it started from, is gone")
}

func TestAnInputThatHasLostAFileIsRefused(t *testing.T) {
	s := newScripted(t)
	const flags = "--watch DIR/r.{step}.* --max-failures 1 --start-from 6"
	for _, name := range []string{"r.6.a", "r.6.b"} {
		require.NoError(t, os.WriteFile(s.path(name), []byte("input\n"), 0o600))
	}
	s.run(flags, `exit 1`).wantExit(70)
	require.NoError(t, os.Remove(s.path("r.6.b")))
	j := s.run(flags, `: >launched`)
	j.wantExit(70)
	require.Contains(t, j.said(), "it began with the set 6 (2 files), and now finds the set 6 (1 file)")
	require.NoFileExists(t, s.path("launched"))
}

func TestAnInputThatDiffersMustBeNamed(t *testing.T) {
	s := newScripted(t)
	const flags, show = "--watch DIR/r.{step} --max-failures 1", `echo "$KEDGE_RESTORED_SET" r.* >seen`
	for _, name := range []string{"r.4", "r.5", "r.6"} {
		require.NoError(t, os.WriteFile(s.path(name), []byte("input\n"), 0o600))
	}
	s.run(flags+" --start-from 6", `exit 1`).wantExit(70)
	require.NoError(t, os.Remove(s.path("r.6")))
	j := s.run(flags+" --start-from 6", show)
	j.wantExit(70)
	require.Contains(t, j.said(), "there is no whole set 6")
	s.run(flags+" --start-from 7", show).wantExit(70)
	require.NoFileExists(t, s.path("seen"))
	s.run(flags+" --start-from 4", show).wantExit(0)
	require.Equal(t, "4 r.4\n", s.read("seen"))
	require.Equal(t, "input\n", s.read("kedge-aside-*/r.5"))
	s.run(flags+cold+anySize, show).wantExit(0)
	require.Equal(t, " r.*\n", s.read("seen"))
}

func TestAnInputThatIsShorterThanTheSetBeforeItIsRefused(t *testing.T) {
	s := newScripted(t)
	for name, text := range map[string]string{"r.1": "whole", "r.2": "who"} {
		require.NoError(t, os.WriteFile(s.path(name), []byte(text), 0o600))
	}
	j := s.run("--watch DIR/r.{step} --start-from 2", `true`)
	j.wantExit(70)
	require.Contains(t, j.said(), "has 3 bytes, and not 5; give --start-from 1")
	require.FileExists(t, s.path("r.2"))
}
