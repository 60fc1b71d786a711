package launch

import (
	"bufio"
	"context"
	"io"
	"os"
	"slices"
	"strconv"
	"strings"
	"sync"
	"syscall"
	"time"

	"halyard.example/kedge/internal/base/tick"
	"halyard.example/kedge/internal/control/rpc"
	"halyard.example/kedge/internal/launch/topology"
)

const lastBeat = "end"

// guard has two other nodes requeue the job if this one dies. With --no-kill,
// Slurm 22.05 keeps a job whose script has gone with its node, idle, in its allocation.
// Each is a step of its own, so that a dead one cannot hold up the other's input. One that ends is replaced.
func (s *site) guard(hosts []string) (release func()) {
	first := os.Getenv("SLURMD_NODENAME")
	if !slices.Contains(hosts, first) {
		return func() {} // not a batch job, so Slurm could not start it again
	}
	idle := slices.DeleteFunc(slices.Clone(hosts), func(host string) bool { return host == first || slices.Contains(s.removed, host) })
	posts := slices.Clone(idle)
	if len(idle) > 2 {
		posts = []string{idle[len(idle)/2-1], idle[len(idle)-1]}
	}
	idle = slices.DeleteFunc(idle, func(host string) bool { return slices.Contains(posts, host) })
	var mu sync.Mutex
	// next trades a host whose guard has gone for the last idle one. It gets another turn after all of those.
	next := func(host string) string {
		mu.Lock()
		defer mu.Unlock()
		idle = slices.Insert(idle, 0, host)
		host, idle = idle[len(idle)-1], idle[:len(idle)-1]
		return host
	}
	ctx, cancel := context.WithCancel(context.Background())
	var guards sync.WaitGroup
	for _, host := range posts {
		guards.Go(func() {
			for pause := time.Duration(0); ctx.Err() == nil; host = next(host) {
				began := time.Now()
				_ = s.stand(ctx, host, first) // its node may die like any other
				if time.Since(began) > lastRevival {
					pause = 0
				}
				rpc.Sleep(ctx, pause)
				pause = min(2*pause+firstRevival, lastRevival)
			}
		})
	}
	return func() {
		cancel()
		guards.Wait()
	}
}

// stand runs one guard, until it is released or has gone.
func (s *site) stand(ctx context.Context, host, first string) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	cmd := s.ownSrun(ctx, "kedge-guard", []string{host}, s.Kedge, "guard", first)
	beats, err := cmd.StdinPipe()
	if err != nil {
		return err
	}
	cmd.Cancel = func() error {
		_, err := io.WriteString(beats, lastBeat+"\n")
		return err
	}
	cmd.WaitDelay, cmd.SysProcAttr = termGrace, &syscall.SysProcAttr{Setpgid: true}
	go beat(ctx, beats)
	return cmd.Run()
}

func beat(ctx context.Context, w io.Writer) {
	for {
		select {
		case <-ctx.Done():
			return
		case <-tick.After(beatEvery):
			if _, err := io.WriteString(w, "\n"); err != nil {
				return
			}
		}
	}
}

// Guard requeues this Slurm job once the node first has gone. That takes two
// witnesses: its beats have stopped, and Slurm has taken it out of the job.
// Silence alone may be a stalled srun, or the guard's own node cut off.
func Guard(ctx context.Context, first string, beats io.Reader) error {
	return guardFor(ctx, first, beats, guardSilence)
}

func guardFor(ctx context.Context, first string, beats io.Reader, silence time.Duration) error {
	ctx, released := context.WithCancel(ctx)
	defer released()
	heard := make(chan struct{}, 1)
	go func() {
		for lines := bufio.NewScanner(beats); lines.Scan(); {
			if lines.Text() == lastBeat {
				released()
			}
			select {
			case heard <- struct{}{}:
			default:
			}
		}
	}()
	for {
		select {
		case <-ctx.Done():
			return nil
		case <-heard:
		case <-time.After(silence):
			// A controller that does not answer, or refuses, is asked again.
			hosts, err := slurmHosts(ctx)
			switch {
			case err != nil:
			case !slices.Contains(hosts, os.Getenv("SLURMD_NODENAME")):
				return nil // Slurm gave this node up, and the job may be healthy without it
			case !slices.Contains(hosts, first) && vacate(ctx) == nil:
				return nil
			}
		}
	}
}

// vacate does what Slurm does for a job without --no-kill: it requeues the job, or ends one that may not be requeued.
func vacate(ctx context.Context) error {
	err := requeue(ctx)
	if err != nil && unrequeueable.MatchString(err.Error()) {
		_, err = slurmCommand(ctx, "scancel", slurmJob())
	}
	return err
}

// slurmHosts returns the nodes that this allocation still has: none once the job has been requeued.
func slurmHosts(ctx context.Context) ([]string, error) {
	out, err := slurmCommand(ctx, "squeue", "--noheader", "--Format=RestartCnt: ,NodeList:", "--jobs="+slurmJob())
	var lists []string
	for line := range strings.Lines(out) { // one for each component
		restarts, hosts, _ := strings.Cut(strings.TrimSpace(line), " ")
		if restarts == strconv.Itoa(envInt("SLURM_RESTART_COUNT")) {
			lists = append(lists, hosts)
		}
	}
	if err != nil || lists == nil {
		return nil, err
	}
	return topology.Expand(strings.Join(lists, ","))
}
