package plan

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"math"
	"runtime"
	"time"

	"golang.org/x/sync/errgroup"

	"halyard.example/kedge/internal/base/sizing"
	"halyard.example/kedge/internal/base/units"
)

// Lost is runtime lost, in percent of the real time.
type Lost struct {
	Total       float64 `json:"total"`
	Core        float64 `json:"free_core"`
	Pauses      float64 `json:"pauses"`
	Slowdown    float64 `json:"slowdown"`
	Redone      float64 `json:"work_redone"`
	Resuming    float64 `json:"resuming"`
	Allocations float64 `json:"allocation_changes"`
}

// Report holds means over the simulated runs, and the worst of them for what is needed.
type Report struct {
	Lost          Lost    `json:"runtime_lost_percent"`
	BestIntervalS float64 `json:"best_interval_s"`
	BestLost      Lost    `json:"runtime_lost_percent_at_best"`
	Cost          Cost    `json:"checkpoint_cost_s"`
	RelaunchS     float64 `json:"relaunch_s"`

	// OverlapNodeHours are spent while the job has two allocations at once, and OverlapPercent compares them with the rest.
	OverlapNodeHours float64 `json:"overlap_node_hours"`
	OverlapPercent   float64 `json:"overlap_percent"`

	// These two are left out if the slowdown was given.
	AgentCore AgentCore `json:"agent_core,omitempty"`
	Prices    *Prices   `json:"prices_percent,omitempty"`

	Saved     float64 `json:"saved"`
	Skipped   float64 `json:"skipped"`
	Durable   float64 `json:"durable"`
	Failures  float64 `json:"failures"`
	Fallbacks float64 `json:"fallbacks"` // failures that took the newest saved checkpoint too

	TimeToSavedS    float64 `json:"time_to_saved_s"`
	DrainS          float64 `json:"drain_s"`
	DurableLagMeanS float64 `json:"durable_lag_mean_s"`
	DurableLagMaxS  float64 `json:"durable_lag_max_s"`

	MemoryBytes     int64 `json:"memory_bytes_per_node"`
	StagingBytes    int64 `json:"staging_bytes_per_node"` // more, for a job that checkpoints files
	DiskBytes       int64 `json:"disk_bytes_per_node"`
	StoreBytes      int64 `json:"store_bytes"`
	DiskBytesPerDay int64 `json:"disk_bytes_written_per_node_per_day"`
}

// enoughCheckpoints bounds a run at the best interval, which may be seconds. A shorter run loses the same shares.
const enoughCheckpoints = 50_000

// Make simulates the run at its own interval, and at the best.
func Make(ctx context.Context, c Config) (*Report, error) {
	if err := c.validate(); err != nil {
		return nil, err
	}
	if c.Node != nil && c.AgentCore == CheaperCore {
		c.AgentCore = c.Prices().cheaper()
	}
	if err := c.validate(); err != nil { // a save from one core takes longer
		return nil, err
	}
	l := newLayout(c)
	report, err := average(ctx, c, l)
	if err != nil {
		return nil, err
	}
	if c.Node != nil {
		report.AgentCore, report.Prices = c.AgentCore, new(c.Prices())
	}
	report.BestIntervalS, report.BestLost = c.Interval.Seconds(), report.Lost
	if c.Interval = c.bestInterval(); c.Work/c.Interval > enoughCheckpoints {
		c.Work = min(c.Work, max(enoughCheckpoints*c.Interval, 10*c.Allocation))
	}
	if c.validate() == nil {
		if r, err := average(ctx, c, l); err == nil && r.Lost.Total < report.Lost.Total {
			report.BestIntervalS, report.BestLost = c.Interval.Seconds(), r.Lost
		}
	}
	return report, ctx.Err()
}

// bestInterval tries every interval, in steps of 2%, on the two losses that depend on it: the checkpoints' cost, and
// half an interval for each failure. Young's formula would not do, since part of the cost grows with the interval.
func (c Config) bestInterval() (best time.Duration) {
	failures, least := c.failureRate(), math.Inf(1)
	for interval := max(c.saveTime()*1.05, 1e-3); best == 0 || interval <= cmp.Or(c.Allocation/2, c.Work).Seconds(); interval *= 1.02 {
		c.Interval = time.Duration(interval * float64(time.Second))
		period := interval + c.cost().total()
		if stretch := period / interval * (1 + failures*period/2); stretch < least {
			best, least = c.Interval, stretch
		}
	}
	return best
}

func average(ctx context.Context, c Config, l layout) (*Report, error) {
	tallies := make([]tally, c.Runs)
	var runs errgroup.Group
	runs.SetLimit(runtime.GOMAXPROCS(0))
	for i := range tallies {
		runs.Go(func() (err error) {
			tallies[i], err = simulate(ctx, c, l, uint64(i))
			return err
		})
	}
	if err := runs.Wait(); err != nil {
		return nil, err
	}
	sum := func(field func(tally) float64) float64 {
		total := 0.0
		for _, t := range tallies {
			total += field(t)
		}
		return total / float64(c.Runs)
	}
	length := sum(func(t tally) float64 { return t.real })
	share := func(field func(tally) float64) float64 { return 100 * sum(field) / length }
	cost := share(func(t tally) float64 { return t.pause })
	paused := cost * c.Pause.Seconds() / max(c.cost().total(), 1e-9)
	r := &Report{
		Lost: Lost{
			Total: 100 * (1 - (1-c.coreShare())*c.Work.Seconds()/length), Core: 100 * c.coreShare() * c.Work.Seconds() / length,
			Pauses: paused, Slowdown: cost - paused,
			Redone: share(func(t tally) float64 { return t.redone }), Resuming: share(func(t tally) float64 { return t.resume }),
			Allocations: share(func(t tally) float64 { return t.allocation }),
		},
		Cost: c.cost(), RelaunchS: c.Relaunch.Seconds(),
		Saved: sum(func(t tally) float64 { return t.saved }), Skipped: sum(func(t tally) float64 { return t.skipped }),
		Durable: sum(func(t tally) float64 { return t.durable }), Failures: sum(func(t tally) float64 { return t.failures }),
		Fallbacks:    sum(func(t tally) float64 { return t.fallbacks }),
		StagingBytes: c.State, TimeToSavedS: c.saveTime(), DrainS: c.drainTime(), DurableLagMeanS: sum(func(t tally) float64 { return t.lagArea }) / length,
	}
	overlap := sum(func(t tally) float64 { return t.overlap })
	r.OverlapNodeHours, r.OverlapPercent = overlap*float64(c.Nodes)/time.Hour.Seconds(), 100*overlap/length
	var local, stored int
	for _, t := range tallies {
		r.DurableLagMaxS, local, stored = max(r.DurableLagMaxS, t.lagMax), max(local, t.localMax), max(stored, t.storeMax)
	}
	busiest := 0
	for _, bundles := range l.held {
		busiest = max(busiest, len(bundles))
	}
	job := c.job()
	job.Keep, job.Copies = max(c.Keep, local-sizing.Passing), busiest
	room := sizing.Of(job)
	if mode := c.mode(); c.Diskless {
		if local < job.Keep+sizing.Passing { // no call came while a drain held a checkpoint of its own
			mode = max(mode, sizing.BetweenDrains)
		}
		room.Buffers = job.Least(mode)
	}
	r.MemoryBytes, r.DiskBytes = room.Memory(), room.Disk
	r.StoreBytes = int64(float64(stored) * float64(c.Nodes) * float64(c.State) / c.Compression)
	if !c.Diskless {
		r.DiskBytesPerDay = int64(c.copyBytes() * float64(busiest) * r.Saved / length * (24 * time.Hour).Seconds())
	}
	return r, nil
}

// WriteText prints the report for people.
func (r *Report) WriteText(w io.Writer) error {
	seconds := func(s float64) time.Duration {
		return time.Duration(s * float64(time.Second)).Round(time.Duration(min(1e9, math.Pow(10, math.Floor(math.Log10(s*1e9+1e3))-2))))
	}
	row := func(name string, now, best float64) string {
		return fmt.Sprintf("%-22s %7.2f%% %9.2f%%\n", name, now, best)
	}
	a, b, k := r.Lost, r.BestLost, r.Cost
	slower := fmt.Sprintf("%v compressing, %v copying, %v for the disk, %v for the drain, %v for idle agents",
		seconds(k.Pack), seconds(k.Copy), seconds(k.Disk), seconds(k.Drain), seconds(k.Idle))
	agents := fmt.Sprintf("Agents          %s\nTo compare      %v\n", map[AgentCore]string{
		NoCore: "on the ranks' cores", FreeCore: "on a core that the job leaves free", SpareCore: "on a spare core",
	}[r.AgentCore], r.Prices)
	if r.Prices == nil {
		slower, agents = fmt.Sprint(seconds(k.Given), " of slowdown"), ""
	} else if k.Copy == 0 {
		slower = fmt.Sprint(seconds(k.Pack), " compressing")
	}
	overlap := ""
	if r.OverlapNodeHours > 0 {
		overlap = fmt.Sprintf("Overlap         %.0f node-hours in two allocations at once, which adds %.2f%% to the job's\n", r.OverlapNodeHours, r.OverlapPercent)
	}
	_, err := fmt.Fprint(w, fmt.Sprintf("%-22s %8s %10s\n", "", "as given", "best"),
		row("Runtime lost", a.Total, b.Total), row("  the free core", a.Core, b.Core), row("  pauses", a.Pauses, b.Pauses), row("  slowdown", a.Slowdown, b.Slowdown),
		row("  work redone", a.Redone, b.Redone), row("  resuming", a.Resuming, b.Resuming), row("  changing allocation", a.Allocations, b.Allocations),
		"\n", agents, overlap, fmt.Sprintf(`Best interval   %v
One checkpoint  %v of pause, %s
Checkpoints     %.0f saved, %.0f skipped, %.0f durable; each saved in %v and drained in %v
Failures        %.0f, of which %.1f also cost the newest saved checkpoint; a relaunch takes %v
Durable lag     %v on average, %v at most
Each node       %v of agent memory, %v of disk, %v written a day
With files      %v more memory, in /dev/shm, unless KEDGE_STAGING is on a disk
The store       %v
`, seconds(r.BestIntervalS), seconds(k.Pause), slower, r.Saved, r.Skipped, r.Durable, seconds(r.TimeToSavedS), seconds(r.DrainS), r.Failures, r.Fallbacks, seconds(r.RelaunchS),
			seconds(r.DurableLagMeanS), seconds(r.DurableLagMaxS), units.Size(r.MemoryBytes), units.Size(r.DiskBytes), units.Size(r.DiskBytesPerDay),
			units.Size(r.StagingBytes), units.Size(r.StoreBytes)))
	return err
}
