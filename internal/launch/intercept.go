package launch

import (
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"

	"github.com/kballard/go-shellquote"
)

// interceptSlurm returns a PATH on which a script's srun goes through Step. Its sbatch
// there leaves out that PATH and stepEnv, which would place the new job's steps on this one's nodes.
func (s *site) interceptSlurm(stepEnv []string) (string, error) {
	srun, err := exec.LookPath("srun")
	if err != nil {
		return "", err
	}
	bin := filepath.Join(s.scratch, "bin")
	// dash would drop the functions that the script has exported, such as module. With -p, bash passes them on and reads no start-up file.
	shebang := "#!/bin/sh\n"
	if findProgram("/bin/bash") == nil {
		shebang = "#!/bin/bash -p\n"
	}
	write := func(name, text string) error {
		return os.WriteFile(filepath.Join(bin, name), []byte(shebang+text+" \"$@\"\n"), 0o700)
	}
	sbatch := "kedge_bin=" + shellquote.Join(bin) + "\n" + leavePath + undoScript(stepEnv) + "exec sbatch"
	err = errors.Join(os.MkdirAll(bin, 0o700), write("srun", "exec "+shellquote.Join(s.Kedge, "step", s.scratch, srun)), write("sbatch", sbatch))
	return "PATH=" + bin + ":" + os.Getenv("PATH"), err
}

// leavePath takes every mention of the directory $kedge_bin out of PATH.
const leavePath = `PATH=:$PATH:
while [ "${PATH#*:"$kedge_bin":}" != "$PATH" ]; do PATH=${PATH%%:"$kedge_bin":*}:${PATH#*:"$kedge_bin":}; done
PATH=${PATH#:}; PATH=${PATH%:}
`

// undoScript returns shell commands that put each of env back as this process has it, unless it has been changed since.
func undoScript(env []string) string {
	var script strings.Builder
	for _, v := range env {
		name, value, _ := strings.Cut(v, "=")
		undo := "unset " + name
		if before, set := os.LookupEnv(name); set {
			undo = name + "=" + shellquote.Join(before)
		}
		fmt.Fprintf(&script, "[ \"$%s\" != %s ] || %s\n", name, shellquote.Join(value), undo)
	}
	return script.String()
}
