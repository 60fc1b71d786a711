package watched

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"halyard.example/kedge/internal/base/errcode"
)

func TestARefusalNamesTheFormToUse(t *testing.T) {
	of := func(texts ...string) []string { return texts }
	step := of("r.{step}")
	for _, c := range []struct {
		Patterns
		advice string
	}{
		{Patterns{Restart: of("ckpt{slot}")}, "put {step} or {time} in the names"},
		{Patterns{Restart: of("ocean.cpt", "ice.cpt")}, "`kedge files`"},
		{Patterns{Restart: of("state.{rank}")}, "put {step} or {time} in the names"},
		{Patterns{Restart: of("restart.*")}, "put {step} or {time} in the names"},
		{Patterns{Restart: of("r.{step}", "rpointer.*")}, "write it from $KEDGE_RESTORED_SET"},
		{Patterns{Restart: of("ocn.{time}.*")}, "spell out what follows"},
		{Patterns{Restart: of("ocn.{time}*")}, "spell out what follows"},
		{Patterns{Restart: of("a.{step}", "b.{time}")}, "both {step} and {time}"},
		{Patterns{Restart: of("r.{step}.{data,meta}")}, "unknown field"},
		{Patterns{Restart: step, Output: of("log")}, "--output 'log={step} '"},
		{Patterns{Restart: step, Output: of("log={time}")}, "with one {step}"},
		{Patterns{Restart: step, Output: of("*/log={step}")}, "a fixed directory"},
		{Patterns{Restart: step, Output: of("log.{step}={step}")}, "takes no {step}"},
		{Patterns{Restart: of("state"), Output: of("log={step}")}, "cut its own output"},
		{Patterns{Restart: of("state"), Prune: true}, "leave them out"},
		{Patterns{Restart: step, Done: "done"}, "'done.{step}'"},
		{Patterns{Restart: step, Done: "done.{step}.*"}, "no * or ?"},
		{Patterns{Restart: step, Output: of("log.*={step}"), Series: of("hist.*")}, "repeats the pattern of an --output"},
		{Patterns{Restart: step, Output: of("log={step}"), Series: of("log")}, "that has * or ?"},
		{Patterns{Output: of("log.*"), Series: of("log.*")}, "goes with --watch"},
		{Patterns{Restart: step, Flushed: true}, "goes with --output"},
		{Patterns{Restart: step, Output: []string{"log={step} "}, Again: "cut"}, "whose mark has {time}"},
		{Patterns{Restart: []string{"r.{time}"}, Output: []string{"log={time} "}, Again: "Cut"}, "takes cut or keep"},
		{Patterns{Restart: step, Checker: "./check.sh"}, `'./check.sh "$@"'`},
		{Patterns{Restart: step, Checker: "netCDF"}, "one of hdf5, netcdf"},
		{Patterns{Checker: "hdf5"}, "go with --watch"},
	} {
		require.ErrorContains(t, c.Check(), c.advice)
		require.Equal(t, errcode.Invalid, errcode.CodeOf(c.Check()))
	}
}

func TestLabelsSort(t *testing.T) {
	for text, paths := range map[string][]string{
		"r.{step}.*":          {"r.9.a", "r.010.a", "r.100.7"},
		"p{rank}/{time}":      {"p1/-2", "p1/0", "p0/1e-05/U", "p1/9.5", "p10/10", "p1/10.25"},
		"ocn.{time}.????.nc":  {"ocn.2030-01-31.0003.nc", "ocn.2030-02-01.0000.nc"},
		"wrfrst_d01_{time}":   {"wrfrst_d01_2020-01-31_23:00:00", "wrfrst_d01_2020-02-01_00:00:00"},
		"/dev/shm/{step}/a.?": {"/dev/shm/2/a.x", "/dev/shm/11/a.1"},
	} {
		m, err := Patterns{Restart: []string{text}}.compile()
		require.NoError(t, err)
		var keys []string
		for _, path := range paths {
			n, _ := m.parse(path)
			require.True(t, n.whole, path)
			keys = append(keys, n.key)
		}
		require.True(t, slices.Equal(keys, sorted(keys)), text)
	}
}
