package launch

import (
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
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

const anyShell = `\A(#! *)?(\S*/)?(env +(-S *)?)?(ba|da|k|z|t?c)?sh`

var (
	shellCall = regexp.MustCompile(anyShell + `\s`)
	// errexit matches -e among a shell's own options, or those of its command set.
	errexit   = regexp.MustCompile(`(` + anyShell + `|(?m:^|[;&] *)[ \t]*set)( +[-+]\w*o +\w+| +[-+]+\w+)* +(-[a-zA-Z]*e|-\w*o +errexit)`)
	noErrexit = regexp.MustCompile(`\bset +\+([a-zA-Z]*e|o +errexit)`)
	pipe      = regexp.MustCompile(`(?m)^[^#\n]*[^|#\n]\|[^|]`)
)

// hidesFailures reports whether a command is a shell script that may go on after a program of its own has failed.
func hidesFailures(command []string) bool {
	text := strings.Join(command, " ") + "\n"
	if shellCall.MatchString(text) {
		for _, word := range command[1:] {
			text += word + "\n" + headOf(word) + "\n"
		}
	} else {
		path, _ := exec.LookPath(command[0]) // it has been found before
		text = headOf(path)
	}
	return shellCall.MatchString(text) && (!errexit.MatchString(text) || noErrexit.MatchString(text) || pipe.MatchString(text) && !strings.Contains(text, "pipefail"))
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
