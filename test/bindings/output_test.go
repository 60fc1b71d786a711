package bindings_test

import (
	"crypto/rand"
	"errors"
	"fmt"
	"hash/fnv"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"halyard.example/kedge/client"
	"halyard.example/kedge/internal/launch/local"
	"halyard.example/kedge/internal/launch/local/localtest"
	"halyard.example/kedge/test/testenv"
)

// Each program appends "kept", checkpoints, appends "cut", and restores.
func TestARestoreCutsOutputBack(t *testing.T) {
	const python = `
import kedge, pathlib, sys
with kedge.Client("job") as k:
    path = pathlib.Path(k.output_path(sys.argv[1]))
    with k.load(): pass
    path.write_text("kept\n")
    k.save(1, {}, required=True)
    k.wait()
    path.write_text("kept\ncut\n")
    with k.load(): pass
`
	testenv.Need(t, "libopenmpi-dev", "gfortran", "python3-numpy")
	for name, program := range map[string][]string{
		"Fortran": {testenv.Compile(t, "mpifort", testdata("output.f90"), "-lkedge_fortran")},
		"Python":  append(testenv.Python(t), "-c", python),
	} {
		t.Run(name, func(t *testing.T) {
			path := filepath.Join(t.TempDir(), "the output")
			testenv.Output(t, testenv.MPIRun(t, localtest.Up(t, local.Config{Nodes: 2}).Dir(), 1, append(program, path)...))
			wantText(t, path, "kept\n")
			wantText(t, path+".cut-1", "cut\n")
		})
	}
}

// outputJob is a job of one rank, with one output.
type outputJob struct {
	t       *testing.T
	cluster *local.Cluster
	name    string
}

func newOutputJob(t *testing.T) outputJob {
	t.Parallel()
	return outputJob{t, localtest.Up(t, local.Config{Nodes: 2}), filepath.Join(t.TempDir(), "out")}
}

// outputRun is one of its runs. path is the run's own file.
type outputRun struct {
	*client.Client
	t    *testing.T
	path string
}

func (j outputJob) open() *outputRun {
	k, err := client.Open(client.Options{Run: rand.Text(), Size: 1, Socket: j.cluster.Socket(0)})
	require.NoError(j.t, err)
	j.t.Cleanup(func() { _ = k.Close() }) // a later run may have replaced it
	return &outputRun{Client: k, t: j.t}
}

func (r *outputRun) name(name string) *outputRun {
	var err error
	r.path, err = r.OutputPath(name)
	require.NoError(r.t, err)
	return r
}

func (r *outputRun) restore() *outputRun {
	if _, err := r.Restore(); !errors.Is(err, client.ErrNone) {
		require.NoError(r.t, err)
	}
	return r
}

func (j outputJob) resume() *outputRun { return j.open().name(j.name).restore() }

// refuses checks that a restore fails without the spare, and leaves the output's directory as it was.
func (j outputJob) refuses() {
	require.NoError(j.t, os.RemoveAll(j.name+".kedge-spare"))
	before, r := j.files(), j.open().name(j.name)
	_, err := r.Restore()
	require.ErrorIs(j.t, err, client.ErrMismatch)
	r.end()
	require.Equal(j.t, before, j.files())
}

func appendTo(path, text string) error {
	f, err := os.OpenFile(path, os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o600)
	if err != nil {
		return err
	}
	_, err = f.WriteString(text)
	return errors.Join(err, f.Close())
}

func (r *outputRun) add(text string) *outputRun {
	require.NoError(r.t, appendTo(r.path, text))
	return r
}

func (r *outputRun) save() *outputRun {
	require.NoError(r.t, r.Checkpoint(1, client.Required))
	_, err := r.Wait(client.Saved, client.Forever)
	require.NoError(r.t, err)
	return r
}

func (r *outputRun) end() { require.NoError(r.t, r.Close()) }

// files returns the text of all in the output's directory but its lists of cuts and marks, its former files, and a spare that equals it.
// Whatever is not a plain file has its type instead.
func (j outputJob) files() map[string]string {
	entries, err := os.ReadDir(filepath.Dir(j.name))
	require.NoError(j.t, err)
	files := map[string]string{}
	for _, e := range entries {
		text := []byte(e.Type().String())
		if e.Type().IsRegular() {
			text, err = os.ReadFile(filepath.Join(filepath.Dir(j.name), e.Name()))
			require.NoError(j.t, err)
		}
		files[e.Name()] = string(text)
	}
	delete(files, "out.kedge-cuts")
	delete(files, "out.kedge-marks")
	delete(files, "out.kedge-old")
	if files["out.kedge-spare"] == files["out"] {
		delete(files, "out.kedge-spare")
	}
	return files
}

func TestOutputThatChangedBetweenRuns(t *testing.T) {
	j := newOutputJob(t)
	j.resume().add("one\n").save().end()
	for _, text := range []string{"one\ntwo\n", "one\n", "one\nthree\n"} {
		require.NoError(t, os.WriteFile(j.name, []byte(text), 0o600))
		j.resume().end()
	}
	require.Equal(t, map[string]string{"out": "one\n", "out.cut-1": "two\n", "out.cut-2": "three\n"}, j.files())

	for _, text := range []string{"on", "1\n2\n3\n"} {
		require.NoError(t, os.WriteFile(j.name, []byte(text), 0o600))
		j.refuses()
	}
	require.NoError(t, os.Remove(j.name))
	j.refuses()
	require.NoError(t, appendTo(j.name+".kedge-anew", ""))
	j.resume().add("a new one, from a run that died\n")
	j.resume().end()
	wantText(t, j.name, "")
	wantText(t, j.name+".cut-3", "a new one, from a run that died\n")
}

func TestAChangedOutputBecomesACutWhileItHasASpare(t *testing.T) {
	j, end := newOutputJob(t), strings.Repeat("0", 64<<10)
	rows := end + "mine" + end
	j.resume().add(rows).save().end()
	want := map[string]string{"out": rows}
	for i, text := range []string{"short", end + "ours" + end + end} {
		require.NoError(t, os.WriteFile(j.name, []byte(text), 0o600))
		j.resume().end()
		want[fmt.Sprint("out.cut-", i+1)] = text
		require.Equal(t, want, j.files())
	}
}

func TestAFirstRunKeepsTheFileThatItFinds(t *testing.T) {
	j := newOutputJob(t)
	require.NoError(t, os.WriteFile(j.name, []byte("private\n"), 0o600))
	require.NoError(t, appendTo(j.name+".kedge-spare", "of a deleted file\n"))
	r := j.open().name(j.name)
	_, err := r.Restore()
	require.ErrorContains(t, err, "move that file away")
	_ = r.Close() // it has been refused
	require.NoError(t, os.Remove(j.name+".kedge-spare"))
	require.Equal(t, map[string]string{"out": "private\n"}, j.files())

	require.NoError(t, appendTo(j.name+".kedge-spare", "private\n")) // as if an earlier attempt had written the file
	j.resume().add("1\n")                                            // it dies before its first checkpoint
	j.resume().add("1\n").save().end()
	require.Equal(t, map[string]string{"out": "1\n", "out.cut-1": "private\n", "out.cut-2": "1\n"}, j.files())
	wantText(t, j.name+".kedge-spare", "1\n")
	info, err := os.Stat(j.name)
	require.NoError(t, err)
	require.Equal(t, os.FileMode(0o600), info.Mode())
}

func TestSavedRowsOutliveTheirLink(t *testing.T) {
	j := newOutputJob(t)
	j.resume().add("1\n").save()
	require.NoError(t, os.Remove(j.name))
	j.resume().add("2\n").save()
	require.NoError(t, errors.Join(os.Remove(j.name), appendTo(j.name, "another\n")))
	j.resume().end()
	require.Equal(t, map[string]string{"out": "1\n2\n", "out.cut-1": "another\n"}, j.files())
	wantText(t, j.name+".kedge-spare", "1\n2\n")
}

func TestFormerFilesTakeTheRoomOfOne(t *testing.T) {
	j, rows, backup := newOutputJob(t), strings.Repeat("row\n", 1<<18), filepath.Join(t.TempDir(), "backup")
	j.resume().add(rows).save().end()
	require.NoError(t, os.Link(j.name, backup))
	for range 5 {
		reader, err := os.Open(j.name)
		require.NoError(t, err)
		j.resume().end()
		wantText(t, fmt.Sprint("/proc/self/fd/", reader.Fd()), rows)
		require.NoError(t, reader.Close())
	}
	wantText(t, backup, rows)
	require.NoError(t, os.Remove(backup))
	j.resume().end()
	wantText(t, j.name, rows)
	formers, err := filepath.Glob(j.name + ".kedge-old/*")
	require.NoError(t, err)
	require.Len(t, formers, 6)
	room := 0
	for _, path := range formers {
		var info syscall.Stat_t
		require.NoError(t, syscall.Stat(path, &info))
		room += int(info.Blocks) * 512
	}
	require.Less(t, room, 2*len(rows))
}

func TestAnOutputGoesWhereTheUsersLinkLeads(t *testing.T) {
	j, target := newOutputJob(t), filepath.Join(t.TempDir(), "not yet made", strings.Repeat("n", 250))
	require.NoError(t, os.Symlink(target, j.name))
	j.resume().add("1\n").save().add("cut\n")
	j.resume().add("2\n").end()
	wantText(t, target, "1\n2\n")
	require.Equal(t, map[string]string{"out": os.ModeSymlink.String(), "out.cut-1": "cut\n"}, j.files())
}

func TestAWithdrawnOutputIsInPlaceAndCanBeNamedAgain(t *testing.T) {
	j := newOutputJob(t)
	r := j.resume().add("1\n").save()
	require.NoError(t, r.Unprotect(j.name))
	require.Equal(t, map[string]string{"out": "1\n"}, j.files())
	r.save().name(j.name).add("2\n").save().add("cut\n")
	j.resume().end()
	require.Equal(t, map[string]string{"out": "1\n2\n", "out.cut-1": "cut\n"}, j.files())
}

func TestASpareGoesOnceACheckpointLacksItsOutput(t *testing.T) {
	j := newOutputJob(t)
	require.NoError(t, j.resume().add("1\n").save().Unprotect(j.name))
	require.NoError(t, os.Truncate(j.name, 0))
	r := j.resume()
	require.NoError(t, r.Unprotect(j.name))
	wantText(t, j.name+".kedge-spare", "1\n")
	r.save().end()
	require.NoFileExists(t, j.name+".kedge-spare")
	wantText(t, j.name, "1\n")
}

func TestASavedOutputThatIsNamedLateWaitsForARestore(t *testing.T) {
	j := newOutputJob(t)
	j.resume().add("1\n").save().end()
	r := j.open().restore().name(j.name)
	require.ErrorIs(t, r.Checkpoint(2, client.Required), client.ErrUnsafe)
	wantText(t, j.name, "1\n")
	r.restore().add("2\n").end()
	require.Equal(t, map[string]string{"out": "1\n2\n"}, j.files())
}

func TestBadOutputsAreRefusedAndLeftAlone(t *testing.T) {
	j := newOutputJob(t)
	require.NoError(t, errors.Join(os.Mkdir(j.name, 0o700), os.Symlink("out-loop", j.name+"-loop"), appendTo(j.name+"-file", "mine")))
	before, r := j.files(), j.open()
	for _, name := range []string{"", j.name, j.name + "/", j.name + "/.", j.name + "-loop", j.name + "-file/out", strings.Repeat("n", 256)} {
		_, err := r.OutputPath(name)
		require.Error(t, err, name)
		require.Error(t, r.Checkpoint(1, client.Required), "no checkpoint goes on without it")
		require.NoError(t, r.Unprotect(name))
	}
	require.Equal(t, before, j.files())
}

func TestAnOutputMayStayOpenThroughARestoreOnlyToAppend(t *testing.T) {
	j := newOutputJob(t)
	r := j.resume().add("kept\n").save()
	for _, flag := range []int{0, os.O_APPEND} {
		out, err := os.OpenFile(r.add("cut\n").path, os.O_WRONLY|flag, 0)
		require.NoError(t, err)
		if _, err = r.Restore(); flag == 0 {
			require.ErrorContains(t, err, "O_APPEND")
		} else {
			require.NoError(t, err)
			_, err = out.WriteString("again\n")
			require.NoError(t, err)
		}
		require.NoError(t, out.Close())
	}
	r.end()
	require.Equal(t, map[string]string{"out": "kept\nagain\n", "out.cut-1": "cut\ncut\n"}, j.files())

	public, err := os.OpenFile(j.name, os.O_WRONLY|os.O_APPEND, 0)
	require.NoError(t, err)
	defer public.Close()
	_, err = j.open().name(j.name).Restore()
	require.ErrorContains(t, err, "by that name")
}

func TestAnOutputThatIsRewrittenIsRefusedEarly(t *testing.T) {
	k := newOutputJob(t).resume().add("count=1; the first frame").save()
	for _, text := range []string{"", "rotated", "count=2; the first frame", "count=2; the first frame, the second"} {
		require.NoError(t, os.WriteFile(k.path, []byte(text), 0o600))
		for range 2 {
			require.ErrorIs(t, k.Checkpoint(2, client.Required), client.ErrInvalid, text)
		}
	}
}

// As a Fortran OPEN without position='append' does.
func TestSavedRowsOutliveARunThatWritesOverThem(t *testing.T) {
	for _, closes := range []bool{false, true} {
		t.Run(fmt.Sprint("closes=", closes), func(t *testing.T) {
			j := newOutputJob(t)
			j.resume().add("1\n").save().end()
			r := j.resume()
			require.NoError(t, os.WriteFile(r.path, []byte("2\n3\n"), 0o600))
			require.ErrorContains(t, r.Checkpoint(3, client.Required), "only to append")
			if closes {
				require.ErrorIs(t, r.Close(), client.ErrSystem)
			}
			j.resume().add("2\n").save().end()
			wantText(t, j.name, "1\n2\n")
		})
	}
}

// injecting goes before a command whose own file for an output is to have a fault.
func injecting(name, fault string) []string {
	hash := fnv.New64a()
	hash.Write([]byte("faulty"))
	own := fmt.Sprintf("%s/.%s.kedge/%016x/%[2]s", filepath.Dir(name), filepath.Base(name), hash.Sum64())
	return []string{"env", "KEDGE_RUN=faulty", "strace", "-f", "-o", os.DevNull, "-P", own, "-e", "inject=" + fault}
}

// strace stands in for a file server that takes 3 s to stat the output, which the program holds open.
func TestASlowFileSystemCostsACheckpointAndNotTheJob(t *testing.T) {
	const python = `
import kedge, numpy, os, sys
with kedge.Client("job", max_stall_s=0.1) as k:
    state = {"u": numpy.ones(1 << 19)}
    os.open(k.output_path(sys.argv[1]), os.O_WRONLY)
    k.output_flushed(sys.argv[1])
    for step in 1, 2:
        assert not k.save(step, state) and "did not answer" in k.status().skip_reason and k.status().pause_s < 2, k.status()
    k.drop(sys.argv[1])
    k.save(3, state)  # it looks at every descriptor, if it may write-protect
    assert k.status().pause_s < 2, k.status()
`
	testenv.Need(t, "openmpi-bin", "python3-numpy", "strace")
	path := filepath.Join(t.TempDir(), "out")
	slow := injecting(path, "%fstat:delay_exit=3000000")
	testenv.Output(t, testenv.MPIRun(t, localtest.Up(t, local.Config{Nodes: 2}).Dir(), 1, slices.Concat(slow, testenv.Python(t), []string{"-c", python, path})...))
}

// Release 0.2.0 saved a length, and 0.3.0 three words.
func TestAMarkOfAnOldReleaseIsShorter(t *testing.T) {
	for _, words := range []int{1, 3} {
		t.Run(fmt.Sprint(words), func(t *testing.T) {
			j := newOutputJob(t)
			require.NoError(t, appendTo(j.name, "one\ntwo\n"))
			mark, err := client.MarkOutput(j.name, 4)
			require.NoError(t, err)
			old := j.open()
			require.NoError(t, old.ProtectSame(j.name, map[int]any{1: &mark.Bytes, 3: []int64{mark.Bytes, int64(mark.Sum), int64(mark.Inode)}}[words]))
			old.restore().save().end()
			for range 2 {
				j.resume().save().end()
				require.Equal(t, map[string]string{"out": "one\n", "out.cut-1": "two\n"}, j.files())
			}
		})
	}
}

// The model dies once, with records past its checkpoint. Both ways in the manual must give each record once.
func TestNetCDF(t *testing.T) {
	testenv.Need(t, "openmpi-bin", "python3-netcdf4")
	for _, way := range [][]string{
		{"indexed", "NETCDF3_64BIT_OFFSET"}, {"periods", "NETCDF4"}, {"refused", "NETCDF3_CLASSIC"}, {"refused", "NETCDF4"},
	} {
		t.Run(way[0]+" "+way[1], func(t *testing.T) {
			t.Parallel()
			cluster := localtest.Up(t, local.Config{Nodes: 2})
			testenv.Output(t, testenv.MPIRun(t, cluster.Dir(), 1, append(testenv.Python(t), testdata("netcdf.py"), t.TempDir(), way[0], way[1])...))
		})
	}
}

func wantText(t *testing.T, path, want string) {
	t.Helper()
	text, err := os.ReadFile(path)
	require.NoError(t, err)
	require.Equal(t, want, string(text))
}
