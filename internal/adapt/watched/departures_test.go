package watched

import (
	"os"
	"testing"

	"github.com/stretchr/testify/require"
)

func monthsMatcher(t *testing.T) matcher {
	t.Chdir(t.TempDir())
	m, err := Patterns{Restart: []string{"r.{step}"}, Output: []string{"hist.*={step} "}}.compile()
	require.NoError(t, err)
	return m
}

func TestOnlyASetThatBeganDuringAnOutputsLifeNeedsIt(t *testing.T) {
	d, err := hearDepartures(monthsMatcher(t), nil)
	require.NoError(t, err)
	defer d.close()
	for _, name := range []string{"r.1", "hist.0", "r.2", "hist.1"} {
		appendTo(t, name, "")
	}
	require.NoError(t, os.Remove("hist.0"))
	require.NoError(t, os.Remove("hist.1"))
	appendTo(t, "r.3", "")
	for step, needed := range map[int][]string{1: nil, 2: {"hist.0"}, 3: nil} {
		left, _ := d.since(stepKey(step))
		require.Equal(t, needed, left, "step %d", step)
	}
}

func TestARecordIsAnIntrudersIfItIsACopyAndTheHiddenFilesRepeatNoLabel(t *testing.T) {
	m := monthsMatcher(t)
	repeat := func(h hiding, isCopy bool) error {
		return h.checkRecord(fileOf(m, "hist.2"), false, "7", true, func() bool { return isCopy })
	}
	require.NoError(t, repeat(hiding{}, true), "no node has been lost")
	h := newHiding("run-2", m, m.dirs())
	require.NoError(t, repeat(h, true), "nothing is known of the program")
	require.NoError(t, h.checkRecord(fileOf(m, "hist.1"), true, "5", false, nil))
	require.NoError(t, repeat(h, false), "it is another row of that step")
	require.ErrorIs(t, repeat(h, true), errIntruder)
	require.NoError(t, h.checkRecord(fileOf(m, "hist.1"), true, "5", true, nil))
	require.NoError(t, h.checkRecord(fileOf(m, "hist.1"), true, "6", false, nil))
	require.NoError(t, repeat(h, true))
}
