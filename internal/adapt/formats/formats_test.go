package formats

import (
	"bytes"
	"compress/gzip"
	"encoding/binary"
	"fmt"
	"io"
	"io/fs"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"

	"halyard.example/kedge/internal/base/vfs"
)

func inMemory(path string, data []byte) file {
	return file{io.NewSectionReader(bytes.NewReader(data), 0, int64(len(data))), path}
}

func filesIn(dir string) (paths []string) {
	_ = filepath.WalkDir(dir, func(path string, entry fs.DirEntry, err error) error {
		if err == nil && !entry.IsDir() {
			paths = append(paths, path)
		}
		return err
	})
	return paths
}

func TestRealFilesPassOnlyAtTheirWholeLength(t *testing.T) {
	testdata, _ := vfs.Abs("testdata")
	libraries := []string{"/usr/bin/python3", "-c", "import h5py, netCDF4"}
	for i, writer := range []struct{ needs, command []string }{
		{libraries, []string{"/usr/bin/python3", testdata + "/write.py", "hdf5"}},
		{libraries, []string{"/usr/bin/python3", testdata + "/write.py", "netcdf"}},
		{[]string{"test", "-d", "/usr/share/doc/openfoam-examples/examples"}, []string{"bash", testdata + "/openfoam.sh"}},
		{[]string{"gmx", "--version"}, []string{"bash", testdata + "/gromacs.sh"}},
	} {
		format := formats[i]
		t.Run(format.name, func(t *testing.T) {
			t.Parallel()
			if exec.Command(writer.needs[0], writer.needs[1:]...).Run() != nil {
				t.Skipf("%q fails", writer.needs)
			}
			write := exec.Command(writer.command[0], writer.command[1:]...)
			write.Dir = t.TempDir()
			if out, err := write.CombinedOutput(); err != nil {
				t.Fatalf("%v\n%s", err, out)
			}
			whole := filesIn(write.Dir + "/whole")
			if got := Suggest(whole); got != format.name {
				t.Errorf("Suggest gives %q", got)
			}
			cuts := 0
			for _, path := range whole {
				if err := Check(format.name, []string{path}); err != nil {
					t.Error(err)
				}
				data, _ := os.ReadFile(path)
				if bytes.HasSuffix(data, []byte("\n)\n")) { // decomposePar adds a newline to the last block, and a solver does not
					data = data[:len(data)-1]
				}
				if at := bytes.Index(data, []byte(velocitiesKey)); at >= 0 {
					const velocityBytes = 52
					first := at + len(velocitiesKey) + 4
					fewer := slices.Concat(data[:first-1], []byte{data[first-1] - 1}, data[first+velocityBytes:])
					if format.check(inMemory(path, fewer)) == nil {
						t.Errorf("%s passes with a velocity too few", path)
					}
				}
				for length := range data {
					if cuts++; format.check(inMemory(path, data[:length])) == nil {
						t.Errorf("%s passes with %d of its %d bytes", path, length, len(data))
						break
					}
					const lostWrite = 512 // GROMACS goes on after one
					if format.name == "gromacs" && length+lostWrite < len(data) && format.check(inMemory(path, slices.Concat(data[:length], data[length+lostWrite:]))) == nil {
						t.Errorf("%s passes with a write lost at byte %d", path, length)
						break
					}
				}
			}
			open := filesIn(write.Dir + "/open")
			for _, path := range open {
				if err := Check(format.name, []string{whole[0], path}); err == nil || !strings.Contains(err.Error(), path) {
					t.Errorf("%s was not closed, and gives %v", path, err)
				}
			}
			t.Logf("%d whole files, %d cuts, %d open files", len(whole), cuts, len(open))
		})
	}
}

// sparse is a file of any size that has zeros after its head. It counts what is read.
type sparse struct {
	head []byte
	read int
}

func (s *sparse) ReadAt(p []byte, offset int64) (int, error) {
	clear(p)
	copy(p, s.head[min(offset, int64(len(s.head))):])
	s.read += len(p)
	return len(p), nil
}

func cdf(version byte, words ...uint32) []byte {
	data := []byte{'C', 'D', 'F', version}
	for _, word := range words {
		data = binary.BigEndian.AppendUint32(data, word)
	}
	return data
}

const (
	letter   = 'x' << 24
	most     = 1<<31 - 1
	collated = "FoamFile\n{\n class decomposedBlockData;\n location \"a}\";\n}\n"
)

func TestWildHeadersAreRefusedAfterFewBytes(t *testing.T) {
	for want, head := range map[string][]byte{
		"dimensions":        cdf(1, 0, dimensionList, most),
		"empty name":        cdf(1, 0, 0, 0, attributeList, most),
		"longer than":       cdf(1, 0, dimensionList, 1, most),
		"negative":          cdf(1, 0, dimensionList, most+1),
		"does not count":    cdf(1, 1<<32-1),
		"unknown kind":      cdf(1, 0, variableList, 1),
		"unknown type":      cdf(1, 0, 0, 0, attributeList, 1, 1, letter, 12),
		"unknown dimension": cdf(1, 0, 0, 0, 0, 0, variableList, 1, 1, letter, most),
		// 2^64 cells, which is 0 if it wraps
		"lacks":           cdf(1, 0, dimensionList, 1, 1, letter, 1<<16, 0, 0, variableList, 1, 1, letter, 4, 0, 0, 0, 0, 0, 0, 6, 0, 100),
		"unknown version": []byte(hdf5Signature + "\x04"),
		"of 200 bytes":    []byte(hdf5Signature + "\x02\xc8"),
		"no end":          []byte(hdf5Signature + "\x02\x08"),
		"only 0 of":       []byte(collated),
		"in the middle":   []byte(collated + "999999999999999999\n("),
		"does not end":    []byte(collated + "99999999999\n("),
		"line of stars":   []byte("FoamFile {}"),
	} {
		content := &sparse{head: head}
		f := file{io.NewSectionReader(content, 0, 1<<50), "processors999999999/1/p"}
		err := formats[slices.IndexFunc(formats, func(format format) bool { return format.fits(f) })].check(f)
		if err == nil || !strings.Contains(err.Error(), want) || content.read > 1<<17 {
			t.Errorf("want %q, got %v after %d bytes", want, err, content.read)
		}
	}
}

func TestAVariableTooLargeForItsSizeField(t *testing.T) {
	head := cdf(2, 0, dimensionList, 1, 1, letter, 1<<30, 0, 0, variableList, 1, 1, letter, 1, 0, 0, 0, 6, 1<<32-1, 0, 100)
	for size, whole := range map[int64]bool{100 + 8<<30: true, 99 + 8<<30: false} {
		if err := checkNetCDF(file{io.NewSectionReader(&sparse{head: head}, 0, size), ""}); (err == nil) != whole {
			t.Errorf("%d bytes: %v", size, err)
		}
	}
}

func TestOpenFOAMFilesLongerThanTheBuffer(t *testing.T) {
	for length := 2*foamTextBytes - 300; length < 2*foamTextBytes; length++ {
		values := strings.Repeat("1", length)
		for _, text := range []string{
			"FoamFile {}" + values + foamTrailer,
			fmt.Sprintf("%s// Processor4\n%d\n(%s)\n// Processor5\n0\n\n// Processor6\n%[2]d\n(%s)", collated, length, values),
		} {
			for _, cut := range []int{0, 1} {
				var zipped bytes.Buffer
				plain := []byte(text[:len(text)-cut])
				w, _ := gzip.NewWriterLevel(&zipped, gzip.HuffmanOnly)
				_, _ = w.Write(plain)
				w.Close()
				for _, data := range [][]byte{plain, zipped.Bytes()} {
					if err := checkOpenFOAM(inMemory("processors2/processors8_4-6/1/p", data)); (err == nil) != (cut == 0) {
						t.Fatalf("%d values, less %d bytes: %v", length, cut, err)
					}
				}
			}
		}
	}
}

func TestOtherFilesPassNoCheck(t *testing.T) {
	dir := t.TempDir()
	for _, err := range []error{
		syscall.Mkfifo(dir+"/pipe", 0o600), os.WriteFile(dir+"/empty", nil, 0o600), os.WriteFile(dir+"/text", []byte("text"), 0o600),
	} {
		if err != nil {
			t.Fatal(err)
		}
	}
	for _, paths := range [][]string{nil, {dir}, {dir + "/pipe"}, {dir + "/empty"}, {dir + "/text"}, {dir + "/missing"}} {
		if got := Suggest(paths); got != "" {
			t.Errorf("Suggest(%q) = %q", paths, got)
		}
		for _, name := range append(Names(), "unknown") {
			if Check(name, paths) == nil {
				t.Errorf("%q passes %s", paths, name)
			}
		}
	}
}

func FuzzChecks(f *testing.F) {
	f.Add(cdf(1, 1, dimensionList, 1, 1, letter, 0, 0, 0, variableList, 1, 1, letter, 1, 0, 0, 0, 4, 4, 80, 7))
	f.Add([]byte(hdf5Signature + "\x02\x08" + strings.Repeat("\x00", 100)))
	f.Add([]byte(collated + "1\n(a)\n1\n(b)"))
	f.Fuzz(func(t *testing.T, data []byte) {
		for _, format := range formats {
			if in := inMemory("processors2/1/p", data); format.check(in) == nil && !format.fits(in) {
				t.Errorf("it passes %s, and is not of that format", format.name)
			}
		}
	})
}
