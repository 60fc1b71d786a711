package slurm

import (
	"bufio"
	"context"
	"io"
	"math/rand/v2"
	"os"
	"regexp"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"halyard.example/kedge/internal/base/tick"
	"halyard.example/kedge/internal/base/topology"
	"halyard.example/kedge/internal/control/rpc"
	"halyard.example/kedge/internal/launch/waits"
)

// mostGuards are spread evenly over a larger job's nodes. Each costs a process beside the ranks.
// The members of an ensemble guard the same node, so each has fewer, on nodes that it draws.
const mostGuards, mostOfAMember = 8, 2

// guard has other nodes requeue the job if this one dies. With --no-kill, Slurm 22.05 keeps a job whose script has gone
// with its node, idle, in its allocation. The guards are one step. Once half of them have gone, another step joins the rest.
func (a *Allocation) guard(r Request, hosts []string) (release func()) {
	first := os.Getenv("SLURMD_NODENAME")
	if !slices.Contains(hosts, first) {
		return func() {} // not a batch job, so Slurm could not start it again
	}
	most := mostGuards
	hosts = without(hosts, []string{first})
	if r.Member {
		most = mostOfAMember
		rand.Shuffle(len(hosts), func(i, j int) { hosts[i], hosts[j] = hosts[j], hosts[i] })
	}
	ctx, cancel := context.WithCancel(context.Background())
	var steps sync.WaitGroup
	steps.Go(func() {
		var failed []string // where guards have lately gone
		for pause := time.Duration(0); rpc.Sleep(ctx, pause); {
			groups := a.ByComponent(without(hosts, failed))
			if len(groups) == 0 {
				groups, failed = a.ByComponent(hosts), nil
			}
			if len(groups) == 0 {
				return
			}
			usable := slices.MaxFunc(groups, func(a, b []string) int { return len(a) - len(b) }) // a step serves one component
			squad, began := &squad{posts: spread(usable, most), news: make(chan struct{}, 1)}, time.Now()
			steps.Go(func() {
				squad.stand(ctx, a, slices.Concat([]string{r.Kedge, "guard"}, r.GuardFlags, []string{"--", first})...)
			})
			for ctx.Err() == nil && !squad.isThin(a.tracker.Removed(), usable, most) {
				select {
				case <-ctx.Done():
				case <-squad.news:
				}
			}
			if pause = min(2*pause+waits.FirstRevival, waits.LastRevival); time.Since(began) > waits.LastRevival {
				pause, failed = 0, nil
			}
			failed = append(failed, squad.fallen()...)
		}
	})
	return func() {
		cancel()
		steps.Wait()
	}
}

func without(hosts, others []string) []string {
	gone := topology.Positions(others)
	return slices.DeleteFunc(slices.Clone(hosts), func(host string) bool { _, is := gone[host]; return is })
}

// spread picks up to n hosts at even distances.
func spread(hosts []string, n int) []string {
	picked := make([]string, min(len(hosts), n))
	for i := range picked {
		picked[i] = hosts[(i+1)*len(hosts)/len(picked)-1]
	}
	return picked
}

// squad is one step of guards.
type squad struct {
	posts []string
	news  chan struct{}
	over  atomic.Bool

	mu   sync.Mutex
	gone []string
}

func (s *squad) fallen() []string {
	s.mu.Lock()
	defer s.mu.Unlock()
	return slices.Clone(s.gone)
}

// isThin reports whether a new step could have twice as many guards as are left.
func (s *squad) isThin(removed, usable []string, most int) bool {
	left := without(without(s.posts, s.fallen()), removed)
	return s.over.Load() || 2*len(left) <= min(most, len(without(usable, removed)))
}

// taskGone matches srun's words for tasks that have failed, or could not start.
var taskGone = regexp.MustCompile(`^srun: error: (?:(\S+): tasks? |Task launch for \S+ failed on node ([^\s:]+))`)

// stand runs the step, until it is released or has gone.
func (s *squad) stand(ctx context.Context, a *Allocation, argv ...string) {
	tell := func() {
		select {
		case s.news <- struct{}{}:
		default:
		}
	}
	defer tell()
	defer s.over.Store(true)
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	cmd := a.job.OwnSrun(ctx, "kedge-guard", s.posts, argv...)
	beats, err := cmd.StdinPipe()
	if err != nil {
		return
	}
	said, saying := io.Pipe()
	defer saying.Close()
	var deaf atomic.Bool // srun passes on no input while one of its nodes has yet to call
	go func() {
		defer io.Copy(io.Discard, said) //nolint:errcheck // srun must not wait for a reader
		for lines := bufio.NewScanner(said); lines.Scan(); tell() {
			a.tracker.Overhear(lines.Bytes())
			if match := taskGone.FindStringSubmatch(lines.Text()); match != nil && (match[2] != "" || !deaf.Load()) { // or else this process has ended it
				hosts, _ := topology.Expand(match[1] + match[2]) // one that is missed only counts for a guard
				s.mu.Lock()
				s.gone = append(s.gone, hosts...)
				s.mu.Unlock()
				if match[2] != "" {
					deaf.Store(true)
					cancel()
				}
			}
		}
	}()
	cmd.Cancel = func() error {
		if deaf.Load() {
			return cmd.Process.Signal(syscall.SIGTERM)
		}
		_, err := io.WriteString(beats, lastBeat+"\n")
		return err
	}
	cmd.Stderr, cmd.WaitDelay, cmd.SysProcAttr = saying, waits.TermGrace, &syscall.SysProcAttr{Setpgid: true}
	go beat(ctx, beats)
	_ = cmd.Run() // its nodes may die like any others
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
