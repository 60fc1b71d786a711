package launch

import (
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"

	"halyard.example/kedge/internal/launch/mpi"
)

// errands are the commands of Kedge's that an operator may give to `kedge run` for the sake of its agents. They are no run of the job.
var errands = strings.Fields("clean doctor drain events export keep list pin recover reset restore-plan rollback show status unpin verify")

// ownVerb returns the first argument of a command that is Kedge itself, or "".
func (s *site) ownVerb() string {
	command := s.Command
	if s.launcher > mpi.Script {
		command = s.launcher.Programs(command[1:])[0].Command
	}
	if len(command) < 2 || filepath.Base(command[0]) != filepath.Base(s.Kedge) {
		return ""
	}
	return command[1]
}

var (
	shellCall = regexp.MustCompile(`^(#! *)?(\S*/)?(env +(-S *)?)?(ba|da|k|z|t?c)?sh\s`)
	// errexit matches -e among a shell's own options, or those of its command set.
	errexit = regexp.MustCompile(`(\A.{0,40}?sh|(?m:^|[;&] *)[ \t]*set)( +[-+]\w*o +\w+| +[-+]+\w+)* +(-[a-zA-Z]*e|-\w*o +errexit)`)
)

// hidesFailures reports whether a command is a shell script without -e, whose status is only that of its last line.
func hidesFailures(command []string) bool {
	line := strings.Join(command, " ") + "\n"
	if !shellCall.MatchString(line) {
		path, _ := exec.LookPath(command[0]) // it has been found before
		text := headOf(path)
		return strings.HasPrefix(text, "#!") && shellCall.MatchString(text) && !errexit.MatchString(text)
	}
	return !errexit.MatchString(line) && !slices.ContainsFunc(command[1:], func(word string) bool {
		return errexit.MatchString(word) || errexit.MatchString("\n"+headOf(word)) // a shell ignores the first line's options
	})
}

// headOf returns the beginning of a regular file, or "".
func headOf(path string) string {
	const most = 64 << 10
	if info, err := os.Stat(path); err != nil || !info.Mode().IsRegular() {
		return ""
	}
	f, err := os.Open(path)
	if err != nil {
		return ""
	}
	defer f.Close()
	text, _ := io.ReadAll(io.LimitReader(f, most)) // what has been read will do
	return string(text)
}
