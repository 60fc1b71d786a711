package demo

import (
	"context"
	"fmt"
	"maps"
	"runtime"
	"slices"
	"strings"
	"text/tabwriter"
	"time"

	"halyard.example/kedge/internal/lab/figures"
	"halyard.example/kedge/internal/lab/ocean"
)

// collect takes the leader's timings, which end with its epoch.
func (d *demo) collect(ctx context.Context) error {
	status, err := d.cluster.Status(ctx)
	for _, event := range status.GetEvents() {
		switch event.GetKind() {
		case "saved":
			d.toSaved[event.GetId()] = figures.Took(event)
		case "durable":
			d.drains[event.GetId()] = figures.Took(event)
		}
	}
	return err
}

func spread(samples []float64) string {
	return fmt.Sprintf("median %s, longest %s", figures.Seconds(figures.Median(samples)), figures.Seconds(figures.Quantile(samples, 1)))
}

// summarise compares the job with a plain run of the same steps, which took ideal.
func (d *demo) summarise(plain *ocean.Log, ideal time.Duration) error {
	var pauses []float64
	modes, skips := map[string]bool{}, 0
	for _, r := range []*run{d.first, d.second, d.third} {
		for _, call := range r.log.Events(ocean.Checkpoint) {
			pauses, modes[call.Mode] = append(pauses, call.Seconds), true
		}
		skips += len(r.log.Events(ocean.Skipped))
	}
	drain := figures.Median(slices.Collect(maps.Values(d.drains)))
	took := d.third.log.Last(ocean.Finished).Time.Sub(d.first.began)

	// A fault costs the time until the job is back where it was, less that of the steps gained meanwhile.
	perStep := plain.Last(ocean.Finished).Time.Sub(plain.Last(ocean.Started).Time) / time.Duration(d.model.Steps)
	cost := func(from, to ocean.Event) time.Duration {
		return to.Time.Sub(from.Time) - time.Duration(to.Step-from.Step)*perStep
	}
	resumed := d.second.log.Last(ocean.Stepped)
	rack := cost(d.first.log.Last(ocean.Checkpoint), resumed)
	allocation := cost(d.second.log.Last(ocean.Stopped), d.third.log.Last(ocean.Stepped))

	d.heading("Figures, with every node and rank on this machine's %d cores", runtime.NumCPU())
	table := tabwriter.NewWriter(d.out, 0, 0, 2, ' ', 0)
	row := func(name, format string, args ...any) {
		fmt.Fprintf(table, "  %s\t%s\n", name, fmt.Sprintf(format, args...))
	}
	row("Pause of the slowest rank", "%s (%d checkpoints by %s, %d skipped)",
		spread(pauses), len(pauses), strings.Join(slices.Sorted(maps.Keys(modes)), " and "), skips)
	row("Time to saved", "%s", spread(slices.Collect(maps.Values(d.toSaved))))
	row("One drain", "%s, or %.1f intervals", figures.Seconds(drain), drain/d.Interval.Seconds())
	row("Restore after the lost rack", "%s: %s", figures.Seconds(d.second.log.Last(ocean.Started).Seconds), figures.Tiers(d.fromPartners.GetTiers()))
	row("Restore on empty nodes", "%s: %s", figures.Seconds(d.third.log.Last(ocean.Started).Seconds), figures.Tiers(d.fromStore.GetTiers()))
	row("Lost rack to first new step", "%s", figures.Duration(resumed.Time.Sub(d.rackDied)))
	row("Runtime lost", "%.0f%%: the job took %s, and the same steps alone %s", 100*(1-ideal.Seconds()/took.Seconds()), figures.Duration(took), figures.Duration(ideal))
	row("  to the new allocation", "%s (the last drain, new nodes, the read from the store)", figures.Duration(allocation))
	row("  to the lost rack", "%s (new nodes, the restore, steps done again)", figures.Duration(rack))
	row("  to all else", "%s (checkpoints, and any change in the machine's load)", figures.Duration(took-ideal-allocation-rack))
	if err := table.Flush(); err != nil {
		return err
	}
	_, err := fmt.Fprintf(d.out, "\nRuntime lost is high because this job meets in %.0f seconds what a real one meets in hours.\n", took.Seconds())
	return err
}
