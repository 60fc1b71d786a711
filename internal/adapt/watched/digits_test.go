package watched

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestRecordsWithTooFewDigitsAreNotParted(t *testing.T) {
	for _, c := range []struct {
		by     naming
		label  string
		beside beside
		want   string
	}{
		{byTime, "5.0", beside{"4.9", "5.0", "5.1", true}, "several records"},
		{byTime, "5.00", beside{"4.5", "5.0", "5.5", false}, "fewer digits"},
		{byTime, "5.08", beside{"4.1", "4.6", "5.1", false}, "5.1, which has fewer"},
		{byTime, "2030-01-02", beside{"2030-01-01", "2030-01-02", "", true}, "several records"},
		{byStep, "1000000", beside{"999999", "1e+06", "1.00001e+06", true}, "several records"},
		{byStep, "10000", beside{"", "1.00E+04", "1.01E+04", false}, "fewer digits"},
		{byTime, "5.00", beside{"4.98", "5", "5.02", false}, ""},
		{byTime, "5.25", beside{"4.0", "5.0", "6.0", true}, ""},
		{byTime, "5", beside{"4.98", "5.00", "5.02", false}, ""},
		{byTime, "5.0", beside{}, ""},
		{byStep, "10", beside{"9", "10", "11", true}, ""},
		{byStep, "10", beside{"9.0e+00", "1.0e+01", "1.1e+01", true}, ""},
	} {
		why := c.beside.blur(c.by, c.label)
		require.Contains(t, why, c.want, c)
		require.Equal(t, c.want == "", why == "", "%v: %s", c, why)
	}
}
