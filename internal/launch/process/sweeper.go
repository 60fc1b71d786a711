package process

import (
	"bufio"
	"fmt"
	"io"
	"os"
	"os/exec"
	"strconv"
	"strings"
	"syscall"
	"time"

	"halyard.example/kedge/internal/launch/leftovers"
	"halyard.example/kedge/internal/launch/waits"
)

// markVariable holds the name of a launch. Its processes inherit it, also those that leave their groups.
const markVariable = "KEDGE_LAUNCHED"

const dismissal = "end"

// sweeper ends all that a launch has started on this machine. It keeps a process
// of its own, which does that if this one is killed. A nil one does nothing.
type sweeper struct {
	mark string
	cmd  *exec.Cmd
	news io.WriteCloser
}

// StartSweeper gives j one, before its first process. It returns the variable that those must have.
func (j *Job) StartSweeper(kedge, mark string) (string, error) {
	cmd := exec.Command(kedge, "sweeper", mark)
	cmd.Env, cmd.SysProcAttr = append(os.Environ(), "KEDGE_CONFIG="), &syscall.SysProcAttr{Setsid: true}
	news, err := cmd.StdinPipe()
	if err == nil {
		err = cmd.Start()
	}
	if err != nil {
		return "", fmt.Errorf("start the launch's sweeper: %w", err)
	}
	j.sweeper = &sweeper{mark, cmd, news}
	return markVariable + "=" + mark, nil
}

// tell passes on a process group of the launch, or the negative of one that is empty.
func (s *sweeper) tell(group int) {
	if s != nil {
		fmt.Fprintln(s.news, group)
	}
}

// sweep returns the processes that it had to kill.
func (s *sweeper) sweep(grace time.Duration) []int {
	if s == nil {
		return nil
	}
	return leftovers.End(marked(s.mark), grace)
}

func (s *sweeper) dismiss() {
	if s != nil {
		fmt.Fprintln(s.news, dismissal)
		go s.cmd.Wait() //nolint:errcheck // it has nothing left to do
	}
}

func marked(mark string) func(leftovers.Process) bool {
	return func(p leftovers.Process) bool {
		return (p.Getenv(markVariable) == mark || isBranded(p.PID, mark)) && !p.InOtherJob()
	}
}

// EndLaunch kills a launch's processes on this machine.
func EndLaunch(mark string) { leftovers.End(marked(mark), waits.TermGrace) }

// EndLaunches kills the processes on this machine of all launches whose names begin so. They get no warning, which might make one exit as if it had finished.
func EndLaunches(prefix string) {
	leftovers.End(func(p leftovers.Process) bool {
		named := strings.Contains(p.Getenv(markVariable), prefix) || strings.Contains(p.Getenv("KEDGE_RUN"), prefix)
		return prefix != "" && named && !p.InOtherJob()
	}, 0)
}

// Sweep is a sweeper's process. It ends the launch if its news ends before it is dismissed.
func Sweep(mark string, news io.Reader) {
	groups, isMarked := map[int]bool{}, marked(mark)
	for lines := bufio.NewScanner(news); lines.Scan(); {
		if lines.Text() == dismissal {
			return
		} else if group, err := strconv.Atoi(lines.Text()); err == nil {
			groups[max(group, -group)] = group > 0
		}
	}
	leftovers.End(func(p leftovers.Process) bool { return groups[p.Group] || isMarked(p) }, waits.TermGrace)
}
