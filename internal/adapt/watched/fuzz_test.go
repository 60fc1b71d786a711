package watched

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

// FuzzMarks has any patterns be refused or work on any output. Its records then begin at lines, in order, and a search from any of them finds that one.
func FuzzMarks(f *testing.F) {
	f.Add("r.{step}/p{rank}", `log=step {step}\nE *`, "step 1\nE 2\nstep 2\nstep 3\nE\nste")
	f.Add("r.{time}.??", `a\=b.*={time} `, "1. energy\n 2.5D+01 3\n2030-01-02T00 1\n")
	f.Add("r*{step}", "out.{rank}=*={step}", "a=1.5e+01\n=1e+999\n")
	f.Fuzz(func(t *testing.T, watch, given, text string) {
		m, err := Patterns{Restart: []string{watch}, Output: []string{given}}.compile()
		if err != nil {
			return
		}
		m.parse(m.restart[0].example())
		o, last := m.output[0], int64(-1)
		end, err := o.scan(strings.NewReader(text), 0, func(row rowStart) bool {
			require.Greater(t, row.offset, last)
			require.True(t, row.offset == 0 || text[row.offset-1] == '\n')
			again, err := o.scan(strings.NewReader(text), row.offset, func(rowStart) bool { return false })
			require.NoError(t, err)
			require.Equal(t, row.offset, again)
			roundsTo(row.printed, row.label)
			last = row.offset
			return true
		})
		require.NoError(t, err)
		require.True(t, last < end && end <= int64(len(text)))
	})
}
