package plan

import (
	"context"
	"fmt"
	"io"
	"math"
	"runtime"
	"time"

	"golang.org/x/sync/errgroup"

	"halyard.example/kedge/internal/base/units"
)

// Lost is runtime lost, in percent of the real time.
type Lost struct {
	Total       float64 `json:"total"`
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

// Make simulates the run at its own interval, and at others to find the best.
func Make(ctx context.Context, c Config) (*Report, error) {
	if err := c.validate(); err != nil {
		return nil, err
	}
	l := newLayout(c)
	report, err := average(ctx, c, l)
	if err != nil {
		return nil, err
	}
	report.BestIntervalS, report.BestLost = c.Interval.Seconds(), report.Lost
	// The loss is flat near Young's interval, so a few steps either side of it find the best.
	rate := 1 / c.Work.Seconds()
	for _, mean := range []time.Duration{c.NodeFailure, c.RackFailure} {
		if mean > 0 {
			rate += 1 / mean.Seconds()
		}
	}
	young := math.Sqrt(2 * c.cost() / rate)
	for _, factor := range []float64{1, 1.4, 2, 2.8} {
		other := c
		other.Interval = time.Duration(max(young/1.4, c.saveTime()*1.05) * factor * float64(time.Second))
		if other.validate() != nil {
			continue
		}
		if r, err := average(ctx, other, l); err == nil && r.Lost.Total < report.BestLost.Total {
			report.BestIntervalS, report.BestLost = other.Interval.Seconds(), r.Lost
		}
	}
	return report, ctx.Err()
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
	paused := cost * c.Pause.Seconds() / max(c.cost(), 1e-9)
	r := &Report{
		Lost: Lost{
			Total: 100 * (1 - c.Work.Seconds()/length), Pauses: paused, Slowdown: cost - paused,
			Redone: share(func(t tally) float64 { return t.redone }), Resuming: share(func(t tally) float64 { return t.resume }),
			Allocations: share(func(t tally) float64 { return t.allocation }),
		},
		Saved: sum(func(t tally) float64 { return t.saved }), Skipped: sum(func(t tally) float64 { return t.skipped }),
		Durable: sum(func(t tally) float64 { return t.durable }), Failures: sum(func(t tally) float64 { return t.failures }),
		Fallbacks:    sum(func(t tally) float64 { return t.fallbacks }),
		StagingBytes: c.State, TimeToSavedS: c.saveTime(), DrainS: c.drainTime(), DurableLagMeanS: sum(func(t tally) float64 { return t.lagArea }) / length,
	}
	var local, stored int
	for _, t := range tallies {
		r.DurableLagMaxS, local, stored = max(r.DurableLagMaxS, t.lagMax), max(local, t.localMax), max(stored, t.storeMax)
	}
	busiest := 0
	for _, bundles := range l.held {
		busiest = max(busiest, len(bundles))
	}
	held := c.State * int64(busiest)
	r.StoreBytes = int64(float64(stored) * float64(c.Nodes) * float64(c.State) / c.Compression)
	if r.MemoryBytes = held * int64(local); !c.Diskless {
		r.MemoryBytes, r.DiskBytes = c.State*5/4, held*int64(local)
		r.DiskBytesPerDay = int64(float64(held) * r.Saved / length * (24 * time.Hour).Seconds())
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
	a, b := r.Lost, r.BestLost
	_, err := fmt.Fprint(w, fmt.Sprintf("%-22s %8s %10s\n", "", "as given", "best"),
		row("Runtime lost", a.Total, b.Total), row("  pauses", a.Pauses, b.Pauses), row("  slowdown", a.Slowdown, b.Slowdown),
		row("  work redone", a.Redone, b.Redone), row("  resuming", a.Resuming, b.Resuming), row("  changing allocation", a.Allocations, b.Allocations),
		fmt.Sprintf(`
Best interval   %v
Checkpoints     %.0f saved, %.0f skipped, %.0f durable; each saved in %v and drained in %v
Failures        %.0f, of which %.1f also cost the newest saved checkpoint
Durable lag     %v on average, %v at most
Each node       %v of agent memory, %v of disk, %v written a day
With files      %v more memory, in /dev/shm, unless KEDGE_STAGING is on a disk
The store       %v
`, seconds(r.BestIntervalS), r.Saved, r.Skipped, r.Durable, seconds(r.TimeToSavedS), seconds(r.DrainS), r.Failures, r.Fallbacks,
			seconds(r.DurableLagMeanS), seconds(r.DurableLagMaxS), units.Size(r.MemoryBytes), units.Size(r.DiskBytes), units.Size(r.DiskBytesPerDay),
			units.Size(r.StagingBytes), units.Size(r.StoreBytes)))
	return err
}
