package launch

import (
	"context"
	"fmt"
	"io"
	"os"
	"os/exec"
	"slices"
	"strconv"
	"sync"
	"syscall"
	"time"
)

// guardScript requeues job $2 once its input has had no line for $1 seconds. It
// counts seconds in which it ran, so a job that was suspended is not requeued.
const guardScript = `for ((quiet = 0; quiet < $1; quiet++)); do
  if read -r -t 1 line; then [ "$line" = end ] && exit; quiet=-1; elif (($? < 128)); then sleep 1; fi
done
exec scontrol requeue "$2"`

// guard has two other nodes requeue the job if this one dies. With --no-kill,
// Slurm 22.05 keeps a job whose script has gone with its node, idle, in its allocation.
// Each is a step of its own, so that a dead one cannot hold up the other's input.
func (s *site) guard(hosts []string) (release func(), err error) {
	others := slices.DeleteFunc(slices.Clone(hosts), func(host string) bool { return host == os.Getenv("SLURMD_NODENAME") })
	if len(others) > 2 {
		others = []string{others[len(others)/2-1], others[len(others)-1]}
	}
	ctx, cancel := context.WithCancel(context.Background())
	var guards sync.WaitGroup
	release = func() {
		cancel()
		guards.Wait()
	}
	for _, host := range others {
		cmd := exec.CommandContext(ctx, "srun", slices.Concat(stepOptions("kedge-guard", []string{host}),
			[]string{"bash", "-c", guardScript, "bash", strconv.Itoa(max(minGuardSeconds, int(s.NodeWait.Seconds()))), slurmJob()})...)
		beats, err := cmd.StdinPipe()
		if err != nil {
			return release, err
		}
		cmd.Cancel = func() error {
			_, err := io.WriteString(beats, "end\n")
			return err
		}
		cmd.WaitDelay, cmd.SysProcAttr = termGrace, &syscall.SysProcAttr{Setpgid: true}
		if err := cmd.Start(); err != nil {
			return release, fmt.Errorf("start a guard on %s: %w", host, err)
		}
		guards.Go(func() { _ = cmd.Wait() }) // its node may die like any other
		guards.Go(func() { beat(ctx, beats) })
	}
	return release, nil
}

const minGuardSeconds = 10

func beat(ctx context.Context, w io.Writer) {
	for {
		select {
		case <-ctx.Done():
			return
		case <-time.After(time.Second):
			if _, err := io.WriteString(w, "\n"); err != nil {
				return
			}
		}
	}
}
