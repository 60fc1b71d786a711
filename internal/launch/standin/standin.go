// Package standin puts a command of Kedge's in the place of one of Slurm's. A stand-in is a link to
// kedge, since a shell in between would drop or add variables, such as SHELLOPTS and exported functions.
package standin

import (
	"errors"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"unsafe"

	"golang.org/x/sys/unix"
)

// The commands that can have a stand-in.
const (
	Srun   = "srun"
	Sbatch = "sbatch"
)

// atExecfn marks the path that a process was started by, in its auxiliary vector. Its first argument may be any name.
const atExecfn = 31

// Make has bin/name run kedge with args before its own.
func Make(bin, name, kedge string, args ...string) error {
	link := filepath.Join(bin, name)
	kedge, err := filepath.Abs(kedge)
	if err = errors.Join(err, os.MkdirAll(bin, 0o700), os.RemoveAll(link)); err != nil {
		return err
	}
	return errors.Join(os.WriteFile(argsFile(link), []byte(strings.Join(args, "\x00")), 0o600), os.Symlink(kedge, link))
}

// Args returns this process's arguments, after those that Make was given if it is a stand-in.
func Args() ([]string, error) {
	link := startedBy()
	if name := filepath.Base(link); name != Srun && name != Sbatch {
		return os.Args[1:], nil
	}
	text, err := os.ReadFile(argsFile(link))
	return slices.Concat(strings.Split(string(text), "\x00"), os.Args[1:]), err
}

func argsFile(link string) string { return link + ".args" }

func startedBy() string {
	vector, _ := unix.Auxv()
	for _, entry := range vector {
		if entry[0] == atExecfn {
			return unix.BytePtrToString(*(**byte)(unsafe.Pointer(&entry[1])))
		}
	}
	return ""
}
