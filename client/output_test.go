package client_test

import (
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"halyard.example/kedge/client"
)

type output struct {
	t    *testing.T
	path string
}

func newOutput(t *testing.T) output { return output{t, filepath.Join(t.TempDir(), "log")} }

func (o output) write(text string) { require.NoError(o.t, os.WriteFile(o.path, []byte(text), 0o600)) }

func (o output) text() string {
	text, err := os.ReadFile(o.path)
	if !os.IsNotExist(err) {
		require.NoError(o.t, err)
	}
	return string(text)
}

func (o output) mark() client.OutputMark {
	mark, err := client.MarkOutput(o.path, int64(len(o.text())))
	require.NoError(o.t, err)
	return mark
}

func (o output) rewind(mark client.OutputMark) error {
	_, err := client.RewindOutput(o.path, mark)
	return err
}

// A job appends random bytes, and restores any of its checkpoints, also ones that an earlier restore went behind.
func TestAnOutputGoesBackToAnyMark(t *testing.T) {
	for seed := range 10 {
		o, source := newOutput(t), rand.NewChaCha8([32]byte{byte(seed)})
		random := rand.New(source)
		marks, texts := []client.OutputMark{o.mark()}, []string{""}
		for range 20 {
			for range 1 + random.IntN(3) {
				more := make([]byte, random.IntN(30000))
				_, _ = source.Read(more) // it never fails
				o.write(o.text() + string(more))
				marks, texts = append(marks, o.mark()), append(texts, o.text())
			}
			i := random.IntN(len(marks))
			require.NoError(t, o.rewind(marks[i]))
			require.True(t, texts[i] == o.text(), "seed %d", seed)
		}
	}
}

func TestAnOutputThatWasMovedAsideComesBackButAnArchivedOneDoesNot(t *testing.T) {
	o := newOutput(t)
	none := o.mark()
	o.write("1\n")
	first := o.mark()
	require.NoError(t, o.rewind(none))
	require.NoFileExists(t, o.path)
	require.NoError(t, o.rewind(first))
	require.Equal(t, "1\n", o.text())

	again := o.mark()
	require.NoError(t, os.Rename(o.path, o.path+".archived"))
	require.NoError(t, o.rewind(again))
	require.NoFileExists(t, o.path)
}

func TestAnOutputComesBackInACopyOfItsDirectory(t *testing.T) {
	o := newOutput(t)
	moveToCopy := func() {
		to := newOutput(t)
		require.NoError(t, os.CopyFS(filepath.Dir(to.path), os.DirFS(filepath.Dir(o.path))))
		o = to
	}
	none := o.mark()
	o.write("1\n")
	first := o.mark()
	for _, mark := range []client.OutputMark{none, first, none} {
		moveToCopy()
		require.NoError(t, o.rewind(mark))
		require.Len(t, o.text(), int(max(mark.Bytes, 0)))
	}

	o.write("1\n")
	again := o.mark()
	require.NoError(t, os.Rename(o.path, o.path+".archived"))
	moveToCopy()
	require.NoError(t, o.rewind(again))
	require.NoFileExists(t, o.path)
}

// A restore is killed after it has noted a move, and either before or after it has renamed the file.
func TestAMoveThatWasCutShortLosesNothing(t *testing.T) {
	for _, renamed := range []bool{false, true} {
		o := newOutput(t)
		o.write("1\n")
		first := o.mark()
		o.write("1\n2\n")
		second := o.mark()
		second.Inode = 0
		require.NoError(t, o.rewind(first))
		events := output{t, filepath.Join(filepath.Dir(o.path), ".log.kedge-cuts")}
		events.write(events.text() + "moved 2 0\n")
		if (output{t, o.path + ".cut-2"}).write(""); renamed {
			require.NoError(t, os.Rename(o.path, o.path+".cut-2"))
		}
		require.NoError(t, o.rewind(second))
		require.Equal(t, "1\n2\n", o.text())
	}
}

// The line of a move that failed must not pass for that of a later cut.
func TestTheEmptyCutOfAFailedMoveMayBeDeleted(t *testing.T) {
	o := newOutput(t)
	o.write("1\n")
	first := o.mark()
	o.write("1\n2\n")
	second := o.mark()
	output{t, filepath.Join(filepath.Dir(o.path), ".log.kedge-cuts")}.write("moved 1 0\n")
	require.NoError(t, o.rewind(first))
	require.NoError(t, o.rewind(second))
	require.Equal(t, "1\n2\n", o.text())
}

func TestOnlyAStreamIsCut(t *testing.T) {
	body := strings.Repeat("x", 100_000)
	for name, c := range map[string]struct{ before, after string }{
		"a count in the header": {"1" + body, "2" + body + "more"},
		"an index at the end":   {body + "index", body + "more, index"},
		"HDF5":                  {"\x89HDF\r\n\x1a\n" + body, "\x89HDF\r\n\x1a\n" + body + "more"},
	} {
		for _, lengthOnly := range []bool{false, name == "HDF5"} {
			o := newOutput(t)
			o.write(c.before)
			mark, _ := client.MarkOutput(o.path, int64(len(c.before))) // HDF5 is refused, with a good mark
			if lengthOnly {
				mark = client.OutputMark{Bytes: mark.Bytes}
			}
			require.NoError(t, o.rewind(mark), "%s, unchanged", name)
			o.write(c.after)
			require.ErrorIs(t, o.rewind(mark), client.ErrMismatch, name)
			require.True(t, c.after == o.text(), name)
		}
	}
}

func TestAnOutputThatIsALinkStaysOne(t *testing.T) {
	o, target := newOutput(t), newOutput(t)
	require.NoError(t, os.Symlink(target.path, o.path))
	none := o.mark()
	o.write("1\n")
	require.NoError(t, o.rewind(none))
	o.write(o.text() + "again\n")
	require.Equal(t, "again\n", target.text())
}

func TestARenewedOutputIsOutOfAnOldWritersReach(t *testing.T) {
	t.Setenv("KEDGE_RENEW_OUTPUTS", "1")
	o, target := newOutput(t), newOutput(t)
	require.NoError(t, os.Symlink(target.path, o.path))
	o.write("1\n")
	mark, held := o.mark(), target.path+".held"
	require.NoError(t, os.Link(target.path, held)) // as a descriptor of another process would
	require.NoError(t, o.rewind(mark))
	output{t, held}.write("1\nstray\n")
	require.Equal(t, "1\n", o.text())
	require.Equal(t, "1\n", target.text())

	own, err := os.OpenFile(o.path, os.O_WRONLY|os.O_APPEND, 0)
	require.NoError(t, err)
	defer own.Close()
	t.Setenv("KEDGE_RENEW_OUTPUTS", "2")
	require.NoError(t, o.rewind(mark))
	_, err = own.WriteString("2\n")
	require.NoError(t, err)
	require.Equal(t, "1\n2\n", o.text(), "this process had it open")
}

// Several ranks may protect one file, and the first may have opened it when the last restores.
func TestALaunchRenewsAnOutputOnce(t *testing.T) {
	o := newOutput(t)
	o.write("1\n")
	mark := o.mark()
	for i, rank := range []struct {
		launch string
		renews bool
	}{{"7", true}, {"7", false}, {"3", true}, {"3", false}} {
		t.Setenv("KEDGE_RENEW_OUTPUTS", rank.launch)
		held := output{t, fmt.Sprint(o.path, ".held", i)}
		require.NoError(t, os.Link(o.path, held.path))
		require.NoError(t, o.rewind(mark))
		held.write("1\n2\n")
		require.Equal(t, rank.renews, o.text() == "1\n", i)
	}
}

// The job restores its checkpoints in any order, the one without the file too, and writes nothing.
func TestAnOutputComesBackAfterAnyRestores(t *testing.T) {
	for renew := range 2 {
		o, random := newOutput(t), rand.New(rand.NewPCG(1, 2))
		texts, marks := []string{"", "1\n", "1\n2\n"}, []client.OutputMark{o.mark()}
		for _, text := range texts[1:] {
			o.write(text)
			marks = append(marks, o.mark())
		}
		for launch := range 40 {
			t.Setenv("KEDGE_RENEW_OUTPUTS", fmt.Sprint(renew*(launch+1)))
			i := random.IntN(len(marks))
			require.NoError(t, o.rewind(marks[i]))
			require.Equal(t, texts[i], o.text())
		}
	}
}

func TestAnOutputComesBackFromBehindAnyNumberOfCuts(t *testing.T) {
	o := newOutput(t)
	o.write("1\n")
	early := o.mark()
	o.write("1\n2\n")
	late := o.mark()
	for range 100 {
		require.NoError(t, o.rewind(early))
		o.write("1\nagain\n")
	}
	require.NoError(t, o.rewind(late))
	require.Equal(t, "1\n2\n", o.text())
}
