package plan

import (
	"cmp"
	"context"
	"math"
	"runtime"
	"time"

	"golang.org/x/sync/errgroup"

	"halyard.example/kedge/internal/base/sizing"
)

// Lost is runtime lost, in percent of the node-hours that the job holds.
type Lost struct {
	Total       float64 `json:"total"`
	Core        float64 `json:"free_core"`
	Pauses      float64 `json:"pauses"`
	Slowdown    float64 `json:"slowdown"`
	Redone      float64 `json:"work_redone"`
	Resuming    float64 `json:"resuming"`
	Allocations float64 `json:"allocation_changes"`
	Spares      float64 `json:"spares"`
	Overlap     float64 `json:"overlap"`
	Keepers     float64 `json:"keepers"`
	// Wall is no part of Total. It is in percent of the wall time, with the queue.
	Wall float64 `json:"wall_time"`
}

// Report holds means over the simulated runs, and the worst of them for what is needed.
type Report struct {
	Lost          Lost    `json:"runtime_lost_percent"`
	BestIntervalS float64 `json:"best_interval_s"`
	BestLost      Lost    `json:"runtime_lost_percent_at_best"`
	Cost          Cost    `json:"checkpoint_cost_s"`
	RelaunchS     float64 `json:"relaunch_s"`
	SetUpS        float64 `json:"set_up_s"`

	Spares      int       `json:"spares"`
	BestSpares  int       `json:"best_spares"` // BestLost has them, as well as the best interval
	NodeHours   float64   `json:"node_hours"`
	WallS       float64   `json:"wall_s"`
	Finishes    time.Time `json:"finishes,omitzero"` // see Submit
	Allocations float64   `json:"allocations"`
	Starved     float64   `json:"allocations_out_of_spares"`
	Outages     float64   `json:"outages"`

	// OverlapNodeHours are spent while the job has two allocations at once, and OverlapPercent compares them with the rest.
	OverlapNodeHours float64 `json:"overlap_node_hours"`
	OverlapPercent   float64 `json:"overlap_percent"`

	// KeeperNodeHours are those of a small job, or of an allocation once it has shrunk.
	KeeperNodeHours float64 `json:"keeper_node_hours"`
	Ways            []Way   `json:"ways,omitempty"`

	// These two are left out if the slowdown was given.
	AgentCore AgentCore `json:"agent_core,omitempty"`
	Prices    *Prices   `json:"prices_percent,omitempty"`

	Spreadings []Spreading `json:"copies"`

	Saved     float64 `json:"saved"`
	Skipped   float64 `json:"skipped"`
	Durable   float64 `json:"durable"`
	Failures  float64 `json:"failures"`
	Fallbacks float64 `json:"fallbacks"` // failures that took the newest saved checkpoint too

	TimeToSavedS    float64 `json:"time_to_saved_s"`
	DrainS          float64 `json:"drain_s"`
	DrainPeriodS    float64 `json:"drain_period_s"` // the longest from one drain to the next, if it rests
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

// Make simulates the run as it is given, and with the best interval and spares.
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
	l, spares := newLayout(c), c.bestSpares()
	if c.Spares == BestSpares {
		c.Spares = spares
	}
	report, err := average(ctx, c, l)
	if err != nil {
		return nil, err
	}
	if report.Spreadings, err = spreadings(ctx, c, report); err != nil {
		return nil, err
	}
	if report.Ways, err = ways(ctx, c, report); err != nil {
		return nil, err
	}
	if c.Node != nil {
		report.AgentCore, report.Prices = c.AgentCore, new(c.Prices())
	}
	report.BestIntervalS, report.BestSpares, report.BestLost = c.Interval.Seconds(), spares, report.Lost
	otherSpares := c.Spares != spares
	c.Spares = spares
	if c.Interval = c.bestInterval(); c.Work/c.Interval > enoughCheckpoints {
		c.Work = min(c.Work, max(enoughCheckpoints*c.Interval, 10*c.Allocation))
	}
	if c.validate() == nil {
		if r, err := average(ctx, c, l); err == nil && (otherSpares || r.Lost.Total < report.Lost.Total) {
			report.BestIntervalS, report.BestLost = c.Interval.Seconds(), r.Lost
		}
	}
	return report, ctx.Err()
}

// Submit dates the end of a run that is submitted at some time.
func (r *Report) Submit(at time.Time) {
	const longest = 100 * 365 * 24 * time.Hour
	if r.WallS < longest.Seconds() {
		r.Finishes = at.Add(time.Duration(r.WallS) * time.Second).Truncate(time.Minute)
	}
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
	overlap := sum(func(t tally) float64 { return t.overlap })
	keepers := sum(func(t tally) float64 { return t.keeperSeconds })
	held := (length+overlap)*float64(c.Nodes+c.Spares) + keepers
	wall := length + sum(func(t tally) float64 { return t.unheld }) + c.Queue.Seconds()*sum(func(t tally) float64 { return t.queued })
	onWorkingNodes := func(seconds float64) float64 { return 100 * seconds * float64(c.Nodes) / held }
	share := func(field func(tally) float64) float64 { return onWorkingNodes(sum(field)) }
	work := onWorkingNodes(c.Work.Seconds())
	cost := share(func(t tally) float64 { return t.pause })
	paused := (cost - share(func(t tally) float64 { return t.drains })) * c.Pause.Seconds() / max(c.cost().total()-c.cost().Drain, 1e-9)
	r := &Report{
		Lost: Lost{
			Total: 100 - (1-c.coreShare())*work, Core: c.coreShare() * work, Wall: 100 * (1 - c.Work.Seconds()/wall),
			Spares: 100 * length * float64(c.Spares) / held, Overlap: 100 * overlap * float64(c.Nodes+c.Spares) / held, Keepers: 100 * keepers / held,
			Pauses: paused, Slowdown: cost - paused,
			Redone: share(func(t tally) float64 { return t.redone }), Resuming: share(func(t tally) float64 { return t.resume }),
			Allocations: share(func(t tally) float64 { return t.allocation }),
		},
		Cost: c.cost(), RelaunchS: c.Relaunch.Seconds(), SetUpS: c.SetUp.Seconds(),
		KeeperNodeHours: keepers / time.Hour.Seconds(),
		Spares:          c.Spares, NodeHours: held / time.Hour.Seconds(), WallS: wall, Outages: sum(func(t tally) float64 { return t.outages }),
		Allocations: sum(func(t tally) float64 { return t.allocations }), Starved: sum(func(t tally) float64 { return t.starved }),
		Saved: sum(func(t tally) float64 { return t.saved }), Skipped: sum(func(t tally) float64 { return t.skipped }),
		Durable: sum(func(t tally) float64 { return t.durable }), Failures: sum(func(t tally) float64 { return t.failures }),
		Fallbacks:    sum(func(t tally) float64 { return t.fallbacks }),
		StagingBytes: c.State, TimeToSavedS: c.saveTime(), DrainS: c.drainTime(), DrainPeriodS: c.drainPeriod(), DurableLagMeanS: sum(func(t tally) float64 { return t.lagArea }) / length,
	}
	r.OverlapNodeHours, r.OverlapPercent = overlap*float64(c.Nodes+c.Spares)/time.Hour.Seconds(), 100*overlap/length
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
