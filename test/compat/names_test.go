package compat_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"halyard.example/kedge/test/testenv"
)

func TestListShowsTheProgramsOwnNames(t *testing.T) {
	t.Parallel()
	for _, c := range []struct{ source, library, scenario, row string }{
		{"scr.c", "scr", "save_then_vote_against", ` day 3: é +durable`},
		{"veloc.c", "veloc-client", "save_five_and_free", ` 5 +ocean +durable`},
	} {
		j := newJob(t, compile(t, "test/compat/testdata/"+c.source, c.library))
		j.run(c.scenario)
		kedge := func(args ...string) string {
			return testenv.Output(t, testenv.Command(t, j.Binary(), append([]string{"local", "exec", "--dir", j.Dir(), "--", j.Binary()}, args...)...))
		}
		kedge("drain", "--wait")
		require.Regexp(t, c.row, kedge("list"))
		require.Regexp(t, c.row, kedge("list", "--store-only"))
	}
}
