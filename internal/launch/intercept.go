package launch

import (
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"syscall"

	"halyard.example/kedge/internal/launch/standin"
)

// interceptSlurm returns a PATH on which a script's srun goes through Step, and its sbatch through Submit.
func (s *site) interceptSlurm(stepEnv []string) (string, error) {
	srun, err := exec.LookPath(standin.Srun)
	if err != nil {
		return "", err
	}
	bin := filepath.Join(s.scratch, "bin")
	submit := []string{"submit", bin}
	for _, v := range stepEnv {
		before, _, _ := strings.Cut(v, "=")
		if value, set := os.LookupEnv(before); set {
			before += "=" + value
		}
		submit = append(submit, v, before)
	}
	err = errors.Join(standin.Make(bin, standin.Srun, s.Kedge, "step", s.scratch, srun), standin.Make(bin, standin.Sbatch, s.Kedge, append(submit, "--")...))
	return "PATH=" + bin + ":" + os.Getenv("PATH"), err
}

// Submit becomes the sbatch of a job's script. It takes bin out of PATH and undoes stepEnv, which would place the new job's steps on
// this one's nodes. Up to "--", args has each of those variables, and then what it was before: only its name, if it was not set.
func Submit(bin string, args []string) error {
	for ; len(args) > 2 && args[0] != "--"; args = args[2:] {
		name, ours, _ := strings.Cut(args[0], "=")
		if os.Getenv(name) != ours { // the script has changed it
			continue
		} else if _, before, set := strings.Cut(args[1], "="); set {
			os.Setenv(name, before)
		} else {
			os.Unsetenv(name)
		}
	}
	os.Setenv("PATH", strings.Join(slices.DeleteFunc(filepath.SplitList(os.Getenv("PATH")), func(dir string) bool { return filepath.Clean(dir) == bin }), ":"))
	path, err := exec.LookPath(standin.Sbatch)
	if err != nil && !errors.Is(err, exec.ErrDot) {
		return err
	}
	return fmt.Errorf("start %s: %w", path, syscall.Exec(path, append([]string{standin.Sbatch}, args[1:]...), os.Environ()))
}
