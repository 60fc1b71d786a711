// Package formats tells whether a restart file was written to its end, for formats that record where that is.
// These are the built-in checks of `kedge run --watch --check`. They do not judge the values in a file.
package formats

import (
	"errors"
	"fmt"
	"io"
	"os"
	"slices"
	"strings"
	"syscall"
)

// file is an open regular file, at the size that it had when it was opened.
type file struct {
	*io.SectionReader
	path string
}

type format struct {
	name  string
	fits  func(file) bool // by its first bytes alone
	check func(file) error
}

// Suggest takes the first that fits, so hdf5 comes before netcdf, which includes it.
var formats = []format{
	{"hdf5", isHDF5, checkHDF5},
	{"netcdf", isNetCDF, checkNetCDF},
	{"openfoam", isOpenFOAM, checkOpenFOAM},
	{"gromacs", isGROMACS, checkGROMACS},
}

// Names lists the checks.
func Names() []string {
	var names []string
	for _, f := range formats {
		names = append(names, f.name)
	}
	return names
}

// Check returns nil only if every file is whole in the named format. The error names the first that is not, and why.
func Check(name string, paths []string) error {
	i := slices.Index(Names(), name)
	if i < 0 {
		return fmt.Errorf("there is no check named %q, only %s", name, strings.Join(Names(), ", "))
	}
	if len(paths) == 0 {
		return errors.New("there is no file to check")
	}
	for _, path := range paths {
		if err := inspect(path, formats[i].check); err != nil {
			return err
		}
	}
	return nil
}

// Suggest returns the check whose format every file has, or "" if there is none.
func Suggest(paths []string) string {
	fitting := slices.Clone(formats)
	for _, path := range paths {
		err := inspect(path, func(f file) error {
			fitting = slices.DeleteFunc(fitting, func(candidate format) bool { return !candidate.fits(f) })
			return nil
		})
		if err != nil || len(fitting) == 0 {
			return ""
		}
	}
	if len(paths) == 0 {
		return ""
	}
	return fitting[0].name
}

func inspect(path string, look func(file) error) error {
	f, err := os.OpenFile(path, os.O_RDONLY|syscall.O_NONBLOCK, 0) // or a named pipe would wait for a writer
	if err != nil {
		return err
	}
	defer f.Close()
	info, err := f.Stat()
	switch {
	case err != nil:
		return err
	case !info.Mode().IsRegular():
		return fmt.Errorf("%s: it is not a regular file", path)
	case info.Size() == 0:
		return fmt.Errorf("%s: it is empty", path)
	}
	if err := look(file{io.NewSectionReader(f, 0, info.Size()), path}); err != nil {
		return fmt.Errorf("%s: %w", path, err)
	}
	return nil
}

// has reports whether the file has this text at the offset.
func (f file) has(offset int64, text string) bool {
	got := make([]byte, len(text))
	n, _ := f.ReadAt(got, offset)
	return string(got[:n]) == text
}

// from reads the file from the offset on.
func (f file) from(offset int64) io.Reader { return io.NewSectionReader(f, offset, f.Size()-offset) }

// endedIn words the end of the file as a cut in the named part. It passes other errors on.
func endedIn(part string, err error) error {
	if errors.Is(err, io.EOF) || errors.Is(err, io.ErrUnexpectedEOF) {
		return fmt.Errorf("it ends in the middle of %s", part)
	}
	return err
}
