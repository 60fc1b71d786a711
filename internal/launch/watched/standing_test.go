package watched

import (
	"os"
	"os/exec"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
)

// Each story is what is there at the launch, and what the program has done when the set in the slot A is saved.
func TestWhatOtherSlotsAddToASet(t *testing.T) {
	for name, c := range map[string]struct {
		pattern, before, since string
		want                   []string
	}{
		"settings":                  {"r{slot}", "echo >rA/rate; echo >rB/rate; echo >rC/own", "echo >rB/state", []string{"rB/rate", "rC/own"}},
		"a link to nothing":         {"r{slot}", "ln -s gone rB/link", ":", []string{"rB/link"}},
		"no such link that is new":  {"r{slot}", "ln -s 9 rB/step", "ln -sf 11 rB/step", nil},
		"no file that is new":       {"r{slot}", ":", "echo >rB/state.2", nil},
		"none that has changed":     {"r{slot}", "echo >rB/log; echo >log; ln -s ../log rC/log", "echo >>rB/log; echo >>log", nil},
		"none that is gone":         {"r{slot}", "echo >rB/rate", "rm rB/rate", nil},
		"no earlier turn of a part": {"r{slot}", "echo >rC/state", ":", nil},
		"none with another step":    {"r{slot}", "echo >rC/state.90; echo >rC/mesh.90", ":", []string{"rC/mesh.90"}},
		"no pipe":                   {"r{slot}", "mkfifo rB/pipe", ":", nil},
		"nothing of another step":   {"r{step}", "mkdir r1; echo >r1/rate", ":", nil},
	} {
		t.Run(name, func(t *testing.T) {
			t.Chdir(t.TempDir())
			require.NoError(t, exec.Command("sh", "-ec", "mkdir rA rB rC; "+c.before).Run())
			m, err := Patterns{Restart: []string{c.pattern}}.compile()
			require.NoError(t, err)
			there, err := filepath.Glob("r*/*")
			require.NoError(t, err)
			w := &watcher{matcher: m, standing: m.standingAmong(there)}

			require.NoError(t, os.WriteFile("rA/state", nil, 0o600))
			require.NoError(t, exec.Command("sh", "-ec", c.since).Run())
			var got []string
			for _, f := range w.stillStanding("A", []string{"rA/state", "rA/state.5"}) {
				got = append(got, f.Path)
			}
			require.Equal(t, c.want, got)
		})
	}
}

func TestOnlyAnUnchangedPointerGoesWithEverySet(t *testing.T) {
	t.Chdir(t.TempDir())
	require.NoError(t, exec.Command("sh", "-ec", "echo fixed >p.ice; : >p.empty; mkdir d; ln -s d p.link; echo r1 >p.ocn; touch -r p.ocn then; echo r1 >p.gone").Run())
	m, err := Patterns{Restart: []string{"r{step}", "p.*"}}.compile()
	require.NoError(t, err)
	there, err := filepath.Glob("p.*")
	require.NoError(t, err)
	w := &watcher{matcher: m, standing: m.standingAmong(there)}

	require.NoError(t, exec.Command("sh", "-ec", "echo r3 >p.ocn; touch -r then p.ocn; rm p.gone; echo r3 >p.new; touch -d tomorrow d").Run())
	got := map[string]string{}
	for _, f := range w.stillStanding(m.naming.key("2"), []string{"r2"}) {
		got[f.Path] = f.Text
	}
	require.Equal(t, map[string]string{"p.ice": "fixed\n", "p.empty": "", "p.link": "d"}, got)
}

func TestAPointerThatNamesASetGoesWithNoOther(t *testing.T) {
	for _, c := range []struct {
		pattern, there, text string
		stands               bool
	}{
		{"r.{step}", "r.010", "last=10", false},
		{"r.{step}", "r.10", "file = '/run/r.7'", false},
		{"r.{step}", "r.10", "ice5.1850.nc", true},
		{"*.r.{time}.nc", "ice.r.2000-01-01.nc", "2000-01-01", false},
		{"*.r.{time}.nc", "ice.r.2000-01-01.nc", "ice.2000.nc", true},
		{"rank{rank}/{step}/u", "rank0/10/u", "step:10", false},
		{"ckpt{slot}", "ckptA/state", "A", false},
		{"ckpt{slot}", "ckptA/state", "ckptB/state", false},
		{"ckpt{slot}", "ckptA/state", "fixed", true},
	} {
		t.Run(c.text, func(t *testing.T) {
			t.Chdir(t.TempDir())
			require.NoError(t, os.MkdirAll(filepath.Dir(c.there), 0o700))
			require.NoError(t, os.WriteFile(c.there, nil, 0o600))
			require.NoError(t, os.WriteFile("p", []byte(c.text+"\n"), 0o600))
			m, err := Patterns{Restart: []string{c.pattern, "p"}}.compile()
			require.NoError(t, err)
			require.Equal(t, c.stands, len(m.standingAmong([]string{"p"})) == 1)
		})
	}
}

func TestAnotherSlotsLinkIsSavedAsALink(t *testing.T) {
	t.Chdir(t.TempDir())
	require.NoError(t, exec.Command("sh", "-ec", "mkdir rB; echo >mesh; ln -s ../mesh rB/mesh").Run())
	m, err := Patterns{Restart: []string{"r{slot}"}}.compile()
	require.NoError(t, err)
	files := (&watcher{matcher: m, standing: m.standingAmong([]string{"rB/mesh"})}).stillStanding("A", nil)
	require.Len(t, files, 1)
	require.True(t, files[0].isLink())
	require.Equal(t, "../mesh", files[0].Text)
}

// A program that starts over may read any slot's settings, so that does not show that it has resumed.
func TestOnlyTheRestoredSlotIsWatchedForAReader(t *testing.T) {
	m, err := Patterns{Restart: []string{"r{slot}"}}.compile()
	require.NoError(t, err)
	saved := &record{Label: "A", Slices: []slice{{Path: "rA/state"}, {Path: "rB/rate"}}}
	require.Equal(t, [][]string{{"rA/state"}}, (&Session{matcher: m}).sampleRestored([]report{{Saved: saved}}))
}
