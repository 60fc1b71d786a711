package watched

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestOnlyANameOfTheSameSeriesFinishesAFile(t *testing.T) {
	m, err := Patterns{Restart: []string{"r.{step}"}, Output: []string{"*.txt={step} "}}.compile()
	require.NoError(t, err)
	for _, c := range []struct {
		earlier, later string
		finished       bool
	}{
		{"hist.9.txt", "hist.10.txt", true},
		{"hist.1999-12.txt", "hist.2000-01.txt", true},
		{"hist.April.txt", "hist.May.txt", true},
		{"31dec1999.txt", "01jan2000.txt", true},
		{"totals.txt", "storms.txt", false},
		{"totals.txt", "hist.2.txt", false},
		{"salt.1.txt", "heat.2.txt", false},
		{"marine.txt", "decay.txt", false},
	} {
		all := newSeries(m)
		all.goesOnTo(located{path: c.later}, span{First: "3"})
		closed := span{First: "1", Last: "2", File: fileID{c.earlier, 1}}
		require.Equal(t, c.finished, all.isFinished(located{path: c.earlier}, closed), "%s before %s", c.earlier, c.later)
	}
}
