package audit

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestDemangle(t *testing.T) {
	for symbol, want := range map[string][2]string{
		"dynvars_r_":                {"COMMON /dynvars_r/", ""},
		"__BLNK__":                  {"blank COMMON", ""},
		"__ice_state_MOD_aicen":     {"aicen", "module ice_state"},
		"_QMice_stateEaicen":        {"aicen", "module ice_state"},
		"_QMiceFadvanceEcalls":      {"calls", "advance"},
		"seed.3":                    {"seed", ""},
		"_ZL5count":                 {"count", ""},
		"_ZN3sea3ice4nameB5cxx11E":  {"name", "sea::ice"},
		"_ZZ4stepvE2u2":             {"u2", "step"},
		"_Z99999999999999999999999": {"_Z99999999999999999999999", ""},
	} {
		name, scope := demangle(symbol)
		require.Equal(t, want, [2]string{name, scope})
	}
}

func words(values ...uint64) (b []byte) {
	for _, v := range values {
		b = binary.NativeEndian.AppendUint64(b, v)
	}
	return b
}

func TestDescriptors(t *testing.T) {
	const at, gfortranReal2D, flang2D = 0x7000, 2<<32 | 3<<40, 20180515 | 2<<32
	for name, c := range map[string]struct {
		words []byte
		want  span
	}{
		"gfortran":       {words(at, 0, 8, gfortranReal2D, 8, 1, 1, 4, 4, 0, 2), span{at, 96}},
		"flang":          {words(at, 8, flang2D, 1, 4, 8, 0, 3, 32), span{at, 96}},
		"a section":      {words(at, 0, 8, gfortranReal2D, 8, 1, 1, 2, 4, 0, 2), span{}},
		"a component":    {words(at, 0, 8, gfortranReal2D, 24, 1, 1, 4, 4, 0, 2), span{}},
		"a huge product": {words(at, 8, flang2D, 1, 1<<30, 8, 0, 1<<40, 8<<30), span{}},
	} {
		d, ok := parseDescriptor(c.words)
		require.True(t, ok, name)
		require.Equal(t, c.want, d.elements, name)
		_, ok = parseDescriptor(c.words[:len(c.words)-1])
		require.False(t, ok, name)
	}
}

func TestPointersAreNeitherComparedNorPutBack(t *testing.T) {
	const heap = 0x5500_0000_0000
	place := span{0, 4 * word}
	run := func(values ...uint64) memory {
		f, err := os.Create(filepath.Join(t.TempDir(), "mem"))
		require.NoError(t, err)
		t.Cleanup(func() { f.Close() })
		_, err = f.Write(words(values...))
		require.NoError(t, err)
		return memory{f, []mapping{{start: heap, end: heap + 4096}}}
	}
	sum := run(1, heap, 2, 3).sum(place, nil)
	require.Equal(t, sum, run(1, heap+64, 2, 3).sum(place, nil))
	require.NotEqual(t, sum, run(1, 0, 2, 3).sum(place, nil))

	m, got := run(0, 0, heap+8, 0), make([]byte, place.Bytes)
	require.NoError(t, m.putBack(place, []span{{3 * word, word}}, bytes.NewReader(words(1, anAddress, 0, 3))))
	_, err := m.file.ReadAt(got, 0)
	require.NoError(t, err)
	require.Equal(t, words(1, 0, heap+8, 0), got)
}

func TestSearch(t *testing.T) {
	// Without v900 the job crashes, and without v20 it is wrong. The flag crashes it, and its log is never right.
	outcome := func(putBack []Suspect) Outcome {
		has := ids(putBack)
		o := Outcome{Arrived: has["v900"] && !has["flag"], Results: map[Result]uint64{{Name: "u"}: 2}}
		if has["v20"] {
			o.Results[Result{Name: "u"}] = 1
		}
		return o
	}
	first, plain := Outcome{Results: map[Result]uint64{{Name: "u"}: 1, {"log", true}: 1}}, outcome(nil)
	plain.Suspects = []Suspect{{ID: "flag", Flag: true}}
	for i := range 1000 {
		plain.Suspects = append(plain.Suspects, Suspect{ID: fmt.Sprint("v", i)})
	}
	late := errors.New("late")
	within := func(trials int) (Findings, error) {
		return Search(first, plain, func(putBack []Suspect) (Outcome, error) {
			if trials--; trials < 0 {
				return Outcome{}, late
			}
			return outcome(putBack), nil
		})
	}
	needed := func(f Findings) (all []string) {
		for _, s := range f.Suspects {
			if s.Standing == Needed {
				all = append(all, s.ID)
			}
		}
		return all
	}

	f, err := within(35)
	require.NoError(t, err)
	require.Equal(t, []string{"v20", "v900"}, needed(f))
	require.Equal(t, "v20", f.Suspects[0].ID)
	require.Equal(t, []Result{{"log", true}}, f.Wrong)
	for trials := range 20 {
		f, err := within(trials)
		require.ErrorIs(t, err, late)
		require.Len(t, f.Suspects, len(plain.Suspects))
		require.Subset(t, []string{"v20", "v900"}, needed(f))
	}
}
