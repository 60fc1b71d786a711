// Package standin puts a command of Kedge's in the place of srun, for a rehearsal. A stand-in starts kedge
// itself, since a shell in between would drop or add variables, such as SHELLOPTS and exported functions.
package standin

import (
	"errors"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"unsafe"

	"golang.org/x/sys/unix"

	"halyard.example/kedge/internal/base/vfs"
)

// Srun is the command that can have a stand-in.
const Srun = "srun"

// atExecfn marks the path that a process was started by, in its auxiliary vector. Its first argument may be any name.
const atExecfn = 31

// longestInterpreter is what fits in a script's first line before Linux 5.1.
const longestInterpreter = 124

// Make has bin/name run kedge with args before its own.
func Make(bin, name, kedge string, args ...string) error {
	link := filepath.Join(bin, name)
	kedge, err := vfs.Abs(kedge)
	if err = errors.Join(err, os.MkdirAll(bin, 0o700), os.RemoveAll(link)); err != nil {
		return err
	}
	if err := os.WriteFile(argsFile(link), []byte(strings.Join(args, "\x00")), 0o600); err != nil {
		return err
	}
	// A script's real path is its own. A link serves where the kernel would not run one.
	if len(kedge) <= longestInterpreter && !strings.ContainsAny(kedge, " \t\n") {
		if err := os.WriteFile(link, []byte("#!"+kedge+"\n"), 0o700); err != nil || unix.Access(link, unix.X_OK) == nil {
			return err
		}
	}
	return errors.Join(os.RemoveAll(link), os.Symlink(kedge, link))
}

// Args returns this process's arguments, after those that Make was given if it is a stand-in.
func Args() ([]string, error) {
	link, own := startedBy(), os.Args[1:]
	if len(own) > 0 && own[0] == link { // an interpreter is given its script, or a link to that
		if script, err := filepath.EvalSymlinks(link); err == nil {
			link, own = script, own[1:]
		}
	}
	if filepath.Base(link) != Srun {
		return os.Args[1:], nil
	}
	text, err := os.ReadFile(argsFile(link))
	return slices.Concat(strings.Split(string(text), "\x00"), own), err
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
