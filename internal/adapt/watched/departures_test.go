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

func TestARepeatedLabelIsAnIntrudersUnlessAHiddenFileHasOne(t *testing.T) {
	m := monthsMatcher(t)
	require.NoError(t, hiding{}.checkRepeat(fileOf(m, "hist.1"), "7"), "no node has been lost")
	h := newHiding("run-2", m, m.dirs())
	require.ErrorIs(t, h.checkRepeat(fileOf(m, "hist.1"), "7"), errIntruder)
	require.NoError(t, os.Symlink("hidden", "hist.1"))
	require.NoError(t, h.checkRepeat(fileOf(m, "hist.1"), "7"))
	require.NoError(t, h.checkRepeat(fileOf(m, "hist.2"), "9"))
}
