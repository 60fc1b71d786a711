package swarm

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"runtime"
	"slices"
	"time"

	"github.com/prometheus/procfs"
	"golang.org/x/sync/errgroup"
	"golang.org/x/sys/unix"

	"halyard.example/kedge/internal/base/errcode"
	"halyard.example/kedge/internal/control/rpc"
	"halyard.example/kedge/internal/format/pb"
	"halyard.example/kedge/internal/format/ranks"
	"halyard.example/kedge/internal/launch/local"
)

const (
	voterCount = 5
	// settleTime gives a false death time to show after a change of leader, and the nodes time to stand by the next.
	settleTime = 9 * time.Second
	// Idle time is measured over idlePauses of the pauses between reports.
	idlePauses   = 10
	mostRestores = 3
	// In a whole interval, a checkpoint's stage takes one part in stagesInInterval.
	stagesInInterval = 16
)

// Config describes one measurement.
type Config struct {
	Dir          string
	Binary       string
	Nodes        int
	RackSize     int
	RanksPerNode int
	Repeats      int
	Pause        time.Duration // that each stage of a checkpoint takes
	Interval     time.Duration // if set, only the leader's average load is measured, over this time
	Cores        int           // that each voter may use; 0 for all
	Keep         int           // if set, only the leader's memory is measured, once it keeps so many checkpoints
	Durable      bool          // with Keep: the store keeps them, and not the nodes
}

// Result holds the figures, in seconds unless named otherwise.
type Result struct {
	Nodes        int       `json:"nodes"`
	Shards       int       `json:"shards"`
	Connect      float64   `json:"connect_s"`
	Saved        []float64 `json:"last_report_to_saved_s"`
	Committed    []float64 `json:"last_report_to_first_told_s"`
	Plan         []float64 `json:"restore_plan_s"`
	Failover     float64   `json:"leader_death_to_saved_s"`
	Silence      float64   `json:"leader_silence_to_saved_s"`
	LeaderCPU    float64   `json:"leader_cpu_s_per_checkpoint"`
	BusyLeader   float64   `json:"leader_percent_of_a_core,omitempty"`
	IdleLeader   float64   `json:"idle_leader_percent_of_a_core"`
	IdleVoter    float64   `json:"idle_voter_percent_of_a_core"`
	LeaderPeakMB float64   `json:"leader_peak_mb"`
	FalseDeaths  int       `json:"false_deaths"`

	struck []string
}

// WriteText prints the result for people.
func (r *Result) WriteText(w io.Writer) error {
	if len(r.Plan) == 0 && r.BusyLeader == 0 {
		_, err := fmt.Fprintf(w, "%d emulated agents, %d checkpoints: the leader took %.0f MB at its peak\n", r.Nodes, len(r.Saved), r.LeaderPeakMB)
		return err
	} else if len(r.Plan) == 0 {
		_, err := fmt.Fprintf(w, "%d emulated agents: the leader averaged %.1f%% of a core, and took %.0f MB at its peak\n", r.Nodes, r.BusyLeader, r.LeaderPeakMB)
		return err
	}
	spread := func(s []float64) string {
		return fmt.Sprintf("%.2f-%.2f s, median %.2f", slices.Min(s), slices.Max(s), slices.Sorted(slices.Values(s))[len(s)/2])
	}
	_, err := fmt.Fprintf(w, `%d emulated agents, %d shards
all connected            %.2f s
last report to saved     %s
  until all have heard   %s
restore plan             %s
leader's death to saved  %.2f s
its silence to saved     %.2f s
leader                   %.0f MB at its peak, %.2f CPU seconds a checkpoint
idle, of a core          %.2f%% for the leader, %.3f%% for a voter
false deaths             %d
`, r.Nodes, r.Shards, r.Connect, spread(r.Committed), spread(r.Saved), spread(r.Plan), r.Failover, r.Silence, r.LeaderPeakMB, r.LeaderCPU, r.IdleLeader, r.IdleVoter, r.FalseDeaths)
	return err
}

// Measure starts a swarm, has it save and restore, kills its leader, and freezes the next.
func Measure(ctx context.Context, config Config) (*Result, error) {
	if config.RackSize < 1 || config.Nodes/2 < config.RackSize || config.Cores < 0 || config.Keep < 0 || config.Pause <= 0 || config.RanksPerNode < 1 || config.Repeats < 1 || config.Nodes > ranks.Max/config.RanksPerNode {
		return nil, errcode.New(errcode.Invalid, "a swarm needs two full racks, one repeat, a pause, no negative --cores or --keep, and 1 to %d ranks in all", ranks.Max)
	}
	args := []string{"--nodes", fmt.Sprint(config.Nodes + voterCount)}
	if config.Keep != 0 {
		flag := "--keep"
		if config.Durable {
			flag = "--keep-durable"
		}
		config.Repeats, args = config.Keep, append(args, flag, fmt.Sprint(config.Keep))
	}
	result := &Result{Nodes: config.Nodes, Shards: config.Nodes * config.RanksPerNode}
	return result, local.InTempDir(ctx, config.Dir, func(dir string) error {
		voters, err := local.Up(ctx, local.Config{
			Dir: dir, Binary: config.Binary, Nodes: voterCount, Racks: voterCount, PlainStore: true, Attached: true,
			AgentArgs: args,
			Customize: func(n *local.Node) {
				n.Env = []string{fmt.Sprint("GOMAXPROCS=", cmp.Or(config.Cores, runtime.GOMAXPROCS(0)))}
			},
		})
		if err != nil {
			return err
		}
		ctx, stop := context.WithCancel(ctx)
		members, ctx := errgroup.WithContext(ctx)
		s := &swarm{config: config, byName: map[string]*node{}, arrived: make(chan struct{}, config.Nodes)}
		start := time.Now()
		if err = s.join(ctx, members, voters); err == nil {
			_, err = s.timed(ctx, func(*node) {}, func(_ *node, orders *pb.Orders) bool { return len(orders.Partners) > 0 })
		}
		if result.Connect = time.Since(start).Seconds(); err == nil {
			err = s.exercise(ctx, voters, result)
		}
		stop()
		return errors.Join(err, members.Wait())
	})
}

func (s *swarm) exercise(ctx context.Context, voters *local.Cluster, result *Result) error {
	if _, err := s.restore(ctx); err != nil {
		return err
	}
	before, err := leaderStat(ctx, voters, result)
	if err != nil {
		return err
	}
	for range s.config.Repeats {
		committed, saved, err := s.save(ctx, s.config.Pause)
		if err != nil {
			return err
		}
		result.Committed, result.Saved = append(result.Committed, committed.Seconds()), append(result.Saved, saved.Seconds())
		time.Sleep(s.config.Pause)
		if s.config.Durable {
			if _, err := voters.Do(ctx, &pb.Command{Verb: pb.Command_DRAIN, Wait: true}); err != nil {
				return err
			}
		}
	}
	after, err := leaderStat(ctx, voters, result)
	if err != nil {
		return err
	}
	result.LeaderCPU = (after.cpu - before.cpu) / float64(s.config.Repeats)
	if s.config.Interval > 0 {
		return s.interval(ctx, voters, result)
	} else if s.config.Keep > 0 {
		return nil
	}
	for range min(s.config.Repeats, mostRestores) {
		plan, err := s.restore(ctx)
		if err != nil {
			return err
		}
		result.Plan = append(result.Plan, plan.Seconds())
		time.Sleep(s.config.Pause)
	}
	if err := s.idle(ctx, voters, result); err != nil {
		return err
	}
	if result.Failover, err = s.failOver(ctx, voters, voters.Kill, result); err != nil {
		return err
	}
	time.Sleep(settleTime)
	if result.Silence, err = s.failOver(ctx, voters, voters.Freeze, result); err != nil {
		return err
	}
	time.Sleep(settleTime)
	_, err = leaderStat(ctx, voters, result)
	return err
}

// interval measures the leader over one slow checkpoint and the time until the next, while the drain goes on.
func (s *swarm) interval(ctx context.Context, voters *local.Cluster, result *Result) error {
	before, err := leaderStat(ctx, voters, result)
	if err != nil {
		return err
	}
	start := time.Now()
	if _, _, err := s.save(ctx, s.config.Interval/stagesInInterval); err != nil {
		return err
	}
	rpc.Sleep(ctx, s.config.Interval-time.Since(start))
	after, err := leaderStat(ctx, voters, result)
	if err == nil && after.name != before.name {
		return fmt.Errorf("the lead went from %s to %s with no fault", before.name, after.name)
	}
	result.BusyLeader = 100 * (after.cpu - before.cpu) / time.Since(start).Seconds()
	return err
}

// idle measures the agents between checkpoints, while a drain of real length goes on.
func (s *swarm) idle(ctx context.Context, voters *local.Cluster, result *Result) error {
	leader, err := leaderStat(ctx, voters, result)
	if err != nil {
		return err
	}
	span := idlePauses * s.config.Pause
	s.store.Lock()
	defer s.store.Unlock()
	for sign, wait := -1.0, 2*s.config.Pause; sign <= 1; sign, wait = sign+2, span {
		time.Sleep(wait)
		for i, n := range voters.Nodes() {
			used, err := runTime(voters.Pid(i))
			if err != nil {
				return err
			}
			if percent := sign * 100 * used.Seconds() / span.Seconds(); n.Name == leader.name {
				result.IdleLeader += percent
			} else {
				result.IdleVoter += percent / (voterCount - 1)
			}
		}
	}
	return nil
}

// runTime reads a process's processor clock, which unlike /proc is finer than an idle agent's use.
func runTime(pid int) (time.Duration, error) {
	const schedulerClock = 2
	var used unix.Timespec
	err := unix.ClockGettime(int32(^pid<<3|schedulerClock), &used)
	return time.Duration(used.Nano()), err
}

// failOver strikes the leader, and returns the seconds until a checkpoint is saved without it.
func (s *swarm) failOver(ctx context.Context, voters *local.Cluster, strike func(...string) error, result *Result) (float64, error) {
	old, err := leaderStat(ctx, voters, result)
	if err != nil {
		return 0, err
	}
	start := time.Now()
	result.struck = append(result.struck, old.name)
	if err := strike(old.name); err != nil {
		return 0, err
	}
	_, _, err = s.save(ctx, 0)
	return time.Since(start).Seconds(), errors.Join(err, voters.Kill(old.name))
}

type leader struct {
	name string
	cpu  float64
}

// leaderStat finds the leader's process, and adds its memory and false deaths to result.
func leaderStat(ctx context.Context, voters *local.Cluster, result *Result) (leader, error) {
	status, err := voters.Status(ctx)
	if err != nil {
		return leader{}, err
	}
	result.FalseDeaths = len(slices.DeleteFunc(status.Events, func(e *pb.Event) bool { return e.Kind != "node-down" || slices.Contains(result.struck, e.Detail) }))
	index := slices.IndexFunc(voters.Nodes(), func(n local.Node) bool { return n.Name == status.Leader })
	if index < 0 {
		return leader{}, fmt.Errorf("emulated agent %s became the leader, and cannot be measured by itself; run the benchmark again", status.Leader)
	}
	process, err := procfs.NewProc(voters.Pid(index))
	if err != nil {
		return leader{}, err
	}
	memory, err := process.NewStatus()
	if err != nil {
		return leader{}, err
	}
	result.LeaderPeakMB = max(result.LeaderPeakMB, float64(memory.VmHWM)/1e6)
	stat, err := process.Stat()
	return leader{status.Leader, stat.CPUTime()}, err
}
