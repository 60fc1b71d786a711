package watched

import (
	"os"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"halyard.example/kedge/internal/base/errcode"
)

// Each text has a | where it is to be cut for the set 10.
func TestWhereAnOutputIsCut(t *testing.T) {
	const frame = `ITEM: TIMESTEP\n{step}`
	for _, c := range []struct {
		mark, text string
		proven     bool
		refusal    string
	}{
		{mark: "{step} ", text: "# head\n  9 a\n 10 b\n99\n| 11 c\n", proven: true},
		{mark: "{step}", text: "10\n|1"},
		{mark: "{step}", text: "10\n|11"},
		{mark: "step={step},", text: "step=   10, a\n|step=  100, b\r\n", proven: true},
		{mark: "* nstep = {step}", text: "7: nstep   = 10\n|7: nstep   = 12\n", proven: true},
		{mark: frame, text: "ITEM: TIMESTEP\n10\nITEM: NUMBER OF ATOMS\n500\n|ITEM: TIMESTEP\n20\n", proven: true},
		{mark: frame, text: "ITEM: TIMESTEP\n10\n|ITEM: TIMESTEP\n"},
		{mark: "Time = {time}", text: "Time = 9.5\nTime = 1.0E+01\n|Time = 0.105D+02\n", proven: true},
		{mark: "{step}", text: "10 " + strings.Repeat("9", 3*markedBytes) + "\n|11\n", proven: true},
		{mark: "{time} ", text: "9.5 Oslo\n10. Oslo\n|11. Oslo\n11.5 Oslo\n", proven: true},
		{mark: "{time} ", text: "9.5 Oslo\n|11. Oslo\n", proven: true},
		{mark: "{time} ", text: "1. time\n12. salt\n9.5 3\n|10.5 3\n", proven: true},
		{mark: "{time} ", text: "11. Oslo\n11.5 Oslo\n", refusal: "give the mark '{time} ?'"},
		{mark: "{time} ?", text: "|11. Oslo\n11.5 Oslo\n", proven: true},
		{mark: "{step}", text: "8\n9\n3\n|11\n", refusal: "fall back to 3"},
		{mark: "{time}", text: "|2030-01-01\n", refusal: "of another kind"},
	} {
		t.Chdir(t.TempDir())
		by := byStep
		if strings.Contains(c.mark, string(byTime)) {
			by = byTime
		}
		// The file grows byte by byte, and is searched after each.
		w := watcherOf(t, Patterns{Restart: []string{"r." + string(by)}, Output: []string{`T\=3=` + c.mark}})
		w.lister = &lister{}
		text := strings.Replace(c.text, "|", "", 1)
		var at cut
		var err error
		for end := max(len(text)-100, 0); end <= len(text) && errcode.CodeOf(err) != errcode.Unsafe; end++ {
			require.NoError(t, os.WriteFile("T=3", []byte(text[:end]), 0o600))
			at, err = w.findCut("T=3", by.key("10"))
		}
		if c.refusal != "" {
			require.ErrorContains(t, err, c.refusal)
			continue
		}
		require.NoError(t, err)
		require.Equal(t, cut{int64(strings.Index(c.text, "|")), c.proven, int64(len(text)), at.Bare, at.Beside, at.Span, at.ModifiedNs, at.WholeLines}, at, c.mark)
	}
}

func BenchmarkScan(b *testing.B) {
	o, err := compileOutput(`traj=ITEM: TIMESTEP\n{step}`, byStep)
	require.NoError(b, err)
	text := strings.Repeat("ITEM: TIMESTEP\n10\n"+strings.Repeat("123456 1.234567 2.345678 3.456789\n", 10000), 10)
	b.SetBytes(int64(len(text)))
	for b.Loop() {
		_, err := o.scan(strings.NewReader(text), 0, func(rowStart) bool { return true })
		require.NoError(b, err)
	}
}

// numpy.savetxt writes every column so.
func TestAStepWithAnExponentIsReadWhole(t *testing.T) {
	t.Chdir(t.TempDir())
	w := watcherOf(t, Patterns{Restart: []string{"r.{step}"}, Output: []string{"log={step}"}})
	w.lister = &lister{}
	require.NoError(t, os.WriteFile("log", []byte("1.000e+01,7\n1.100e+01,7\n"), 0o600))
	at, err := w.findCut("log", byStep.key("10"))
	require.NoError(t, err)
	require.EqualValues(t, 12, at.Offset)
}

// A restore reads the rows of several launches, each of which may have printed a legend. A | is where the set 1.75 cuts them.
func TestARestoreFailsAtAnUnclearLine(t *testing.T) {
	t.Chdir(t.TempDir())
	w := watcherOf(t, Patterns{Restart: []string{"r.{time}"}, Output: []string{"log={time} "}})
	for _, text := range []string{
		"1. time\n2. salt\n0.5 3\n1. time\n2. salt\n1.75 3\n|2. 3\n",
		"1.75 Oslo\n3. salt\n|2.25 Oslo\n",
		"1.75 Oslo\n2. Oslo\n2.25 Oslo\n",
		"1.75 Oslo\n2. Oslo\n",
	} {
		require.NoError(t, os.WriteFile("log", []byte(strings.Replace(text, "|", "", 1)), 0o600))
		offset, _, err := fileOf(w.matcher, "log").laterRecord(byTime.key("1.75"))
		if cut := strings.Index(text, "|"); cut < 0 {
			require.ErrorContains(t, err, `begins with "2."`, text)
		} else {
			require.NoError(t, err, text)
			require.EqualValues(t, cut, offset, text)
		}
	}
}
