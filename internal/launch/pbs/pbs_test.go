package pbs

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestTheEndIsTheStartAndTheWallTime(t *testing.T) {
	for _, start := range []string{`"Sun Apr  4 23:00:00 2021"`, `1617577200`, `"1617577200"`} {
		end, err := parseEnd([]byte(`{"Jobs":{"1.s":{"stime":` + start + `,"Resource_List":{"ncpus":4,"walltime":"120:30:00"}}}}`))
		require.NoError(t, err)
		require.Equal(t, time.Date(2021, 4, 9, 23, 30, 0, 0, time.UTC), end.UTC())
	}
	end, err := parseEnd([]byte(`{"Jobs":{"1.s":{"stime":1}}}`))
	require.NoError(t, err)
	require.Zero(t, end)
	for _, bad := range []string{``, `{}`, `Job Id: 1.s`, `{"Jobs":{"1.s":{"Resource_List":{"walltime":"01:00:00"}}}}`} {
		_, err := parseEnd([]byte(bad))
		require.Error(t, err, bad)
	}
}
