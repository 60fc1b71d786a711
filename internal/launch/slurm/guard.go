package slurm

import (
	"bufio"
	"context"
	"io"
	"math/rand/v2"
	"os"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"sync"
	"syscall"
	"time"

	"halyard.example/kedge/internal/base/tick"
	"halyard.example/kedge/internal/base/topology"
	"halyard.example/kedge/internal/control/rpc"
	"halyard.example/kedge/internal/launch/supervisor"
	"halyard.example/kedge/internal/launch/waits"
)

const lastBeat = "end"

// mostGuards are spread evenly over a larger job's nodes. Each costs a step, and a process beside the ranks.
// The members of an ensemble guard the same node, so each has fewer, on nodes that it draws.
const mostGuards, mostOfAMember = 8, 2

// guard has other nodes requeue the job if this one dies. With --no-kill,
// Slurm 22.05 keeps a job whose script has gone with its node, idle, in its allocation.
// Each is a step of its own, so that a dead one cannot hold up the other's input. One that ends is replaced.
func (a *Allocation) guard(r Request, hosts []string) (release func()) {
	first := os.Getenv("SLURMD_NODENAME")
	if !slices.Contains(hosts, first) {
		return func() {} // not a batch job, so Slurm could not start it again
	}
	idle := slices.DeleteFunc(slices.Clone(hosts), func(host string) bool { return host == first || slices.Contains(a.removed, host) })
	most := mostGuards
	if r.Member {
		most = mostOfAMember
		rand.Shuffle(len(idle), func(i, j int) { idle[i], idle[j] = idle[j], idle[i] })
	}
	posts := make([]string, min(len(idle), most))
	for i := range posts {
		posts[i] = idle[(i+1)*len(idle)/len(posts)-1]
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
				_ = a.job.stand(ctx, host, r.Kedge, "guard", "--", first, r.DrainedStore, r.Ensemble) // its node may die like any other
				if time.Since(began) > waits.LastRevival {
					pause = 0
				}
				rpc.Sleep(ctx, pause)
				pause = min(2*pause+waits.FirstRevival, waits.LastRevival)
			}
		})
	}
	return func() {
		cancel()
		guards.Wait()
	}
}

// stand runs one guard, until it is released or has gone.
func (job Job) stand(ctx context.Context, host string, argv ...string) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	cmd := job.OwnSrun(ctx, "kedge-guard", []string{host}, argv...)
	beats, err := cmd.StdinPipe()
	if err != nil {
		return err
	}
	cmd.Cancel = func() error {
		_, err := io.WriteString(beats, lastBeat+"\n")
		return err
	}
	cmd.WaitDelay, cmd.SysProcAttr = waits.TermGrace, &syscall.SysProcAttr{Setpgid: true}
	go beat(ctx, beats)
	return cmd.Run()
}

func beat(ctx context.Context, w io.Writer) {
	for {
		select {
		case <-ctx.Done():
			return
		case <-tick.After(waits.BeatEvery):
			if _, err := io.WriteString(w, "\n"); err != nil {
				return
			}
		}
	}
}

// Guard requeues this Slurm job once the node first has gone. That takes two
// witnesses: its beats have stopped, and Slurm has taken it out of the job.
// Silence alone may be a stalled srun, or the guard's own node cut off.
// It first calls drain, since the next allocation may have other nodes.
// Nobody may be left to replace it, so a signal ends it only if Slurm is ending the allocation.
func Guard(ctx context.Context, first string, beats io.Reader, signals <-chan os.Signal, drain func(context.Context)) error {
	standing, leave := context.WithCancel(ctx)
	defer leave()
	done := make(chan error, 1)
	go func() {
		done <- guardFor(standing, first, beats, waits.GuardSilence, func(ctx context.Context) error {
			beforeLimit(ctx, drain)
			if job, err := askStanding(ctx); err != nil || job.requeued || job.ended { // as it may be by now
				return err
			}
			return vacate(ctx)
		})
	}()
	for {
		select {
		case err := <-done:
			return err
		case <-signals:
		}
		job, err := askStanding(ctx)
		for ; err != nil && len(done) == 0 && rpc.Sleep(ctx, waits.RetryEvery); job, err = askStanding(ctx) {
		}
		if !job.requeued && !job.ending {
			continue
		}
		if leave(); job.requeued || !job.failed || !isDown(ctx, first) {
			return nil
		}
		// Slurm kills this step after its KillWait, so the requeue comes first.
		err = requeueWithin(ctx, 0, waits.StillLimit, waits.RetryEvery)
		drain(ctx)
		return err
	}
}

// isDown reports whether Slurm has given a node up. If that still runs, Slurm kills the script there, and takes that for the job's failure.
func isDown(ctx context.Context, node string) bool {
	out, _ := command(ctx, "scontrol", "--oneliner", "show", "node", node) // it has only just answered
	return downState.MatchString(out)
}

var downState = regexp.MustCompile(`\bState=DOWN\b`)

// Answers reports whether this node can reach Slurm's controller.
func Answers(ctx context.Context) bool {
	ctx, cancel := context.WithTimeout(ctx, waits.SlurmEvery)
	defer cancel()
	_, err := askStanding(ctx)
	return err == nil
}

// beforeLimit ends work while there is still time to requeue the job.
func beforeLimit(ctx context.Context, work func(context.Context)) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	limit, err := FollowTimeLimit(ctx, func(supervisor.Event) {})
	if err != nil {
		return
	}
	go func() {
		defer cancel()
		for (limit.End().IsZero() || time.Until(limit.End()) > waits.MaxMargin) && rpc.Sleep(ctx, waits.LookEvery) {
		}
	}()
	work(ctx)
}

func guardFor(ctx context.Context, first string, beats io.Reader, silence time.Duration, vacate func(context.Context) error) error {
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
			hosts, err := HostsLeft(ctx)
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
		_, err = command(ctx, "scancel", jobID())
	}
	return err
}

// HostsLeft returns the nodes that this allocation still has: none once the job has been requeued.
func HostsLeft(ctx context.Context) ([]string, error) {
	out, err := command(ctx, "squeue", "--noheader", "--Format=RestartCnt: ,NodeList:", "--jobs="+jobID())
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
