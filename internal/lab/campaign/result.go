package campaign

import (
	"encoding/json"
	"fmt"
	"io"
	"slices"
	"strings"
	"text/tabwriter"
	"time"

	"halyard.example/kedge/internal/base/units"
	"halyard.example/kedge/internal/lab/figures"
)

// Loss is a part of a campaign that is not kept work. Times are this machine's.
type Loss struct {
	Seconds float64 `json:"seconds"`
	// Wall is in percent of the wall time, and NodeHours in percent of the node-hours held.
	Wall      float64 `json:"wall_percent"`
	NodeHours float64 `json:"node_hours_percent"`
}

// Result is what one trial has measured.
type Result struct {
	Request
	Lost   Loss           `json:"lost"`
	Causes map[Cause]Loss `json:"causes"`
	// WithoutSpares is Lost.NodeHours for a job that got its spares free. They are a far larger share here than at any site.
	WithoutSpares float64 `json:"node_hours_percent_without_spares"`

	Steps       int     `json:"steps"`
	StepSeconds float64 `json:"step_s"` // with no library
	WallSeconds float64 `json:"wall_s"`
	HeldSeconds float64 `json:"held_s"`
	NodeHours   float64 `json:"node_hours"`
	Allocations int     `json:"allocations"`
	Keepers     int     `json:"keepers"` // of a small job, or else on average while an allocation had shrunk
	Checkpoints int     `json:"checkpoints"`
	SavesLost   int     `json:"checkpoints_lost"` // the last before a fault, as when it was not yet saved
	Packing     float64 `json:"packing"`          // the state, over what the last allocation read from the store

	Faults []Strike `json:"faults"`
	Acts   []Act    `json:"person_needed"`
	// Recoveries are from a fault that stopped the job until it computed again.
	Recoveries []float64  `json:"recoveries_s"`
	Stages     []Recovery `json:"recovery_stages"`
	Store      StoreBytes `json:"store_bytes"`

	Digest         string `json:"digest"`
	UnbrokenDigest string `json:"unbroken_digest"`
	// OwnFigures are the runtime in `kedge status --json`.
	OwnFigures json.RawMessage `json:"kedge_status,omitempty"`
	// Plan is the `kedge plan` command with a Kedge's rates in this trial.
	Plan string `json:"plan,omitempty"`
}

func (r *Result) add(l *ledger, freeCore bool) {
	wall := l.held + l.lost[Queue] + l.lost[Person]
	r.Steps, r.StepSeconds, r.Allocations, r.Checkpoints = len(l.kept), l.stepTime.Seconds(), l.allocations, l.saves
	r.SavesLost, r.Stages = l.savesLost, l.stages
	if l.smallJobs > 0 {
		r.Keepers = r.keeperCount()
	} else if l.shrunk > 0 {
		r.Keepers = int((l.shrunkNodeTime + l.shrunk/2) / l.shrunk)
	}
	r.WallSeconds, r.HeldSeconds, r.NodeHours = wall.Seconds(), l.held.Seconds(), l.nodeTime.Hours()
	onWorkingNodes := func(d time.Duration) float64 { return 100 * d.Seconds() * float64(r.Nodes) / l.nodeTime.Seconds() }
	ofAll := func(nodeTime time.Duration) float64 { return 100 * nodeTime.Seconds() / l.nodeTime.Seconds() }
	givenBack := onWorkingNodes(l.shrunk) - ofAll(l.shrunkNodeTime)
	r.Causes = map[Cause]Loss{}
	for _, cause := range causes {
		loss := Loss{Seconds: l.lost[cause].Seconds(), Wall: 100 * l.lost[cause].Seconds() / wall.Seconds()}
		switch cause {
		case Queue, Person:
		case Spares:
			loss.NodeHours = 100 - onWorkingNodes(l.held) + givenBack - ofAll(l.smallJobs)
		case SmallJobs:
			loss.NodeHours = ofAll(l.smallJobs)
		case Stopping:
			loss.NodeHours = onWorkingNodes(l.lost[cause]) - givenBack
		case FreeCore:
			if freeCore {
				loss.NodeHours = onWorkingNodes(l.work()) / nodeCores
			}
		default:
			loss.NodeHours = onWorkingNodes(l.lost[cause])
		}
		r.Causes[cause] = loss
	}
	r.Lost = r.sum(causes...)
	spares := r.Causes[Spares].NodeHours
	r.WithoutSpares = 100 * (r.Lost.NodeHours - spares) / (100 - spares)
	for _, recovery := range l.recoveries {
		r.Recoveries = append(r.Recoveries, recovery.Seconds())
	}
}

func (r *Result) sum(some ...Cause) (all Loss) {
	for _, cause := range some {
		loss := r.Causes[cause]
		all = Loss{all.Seconds + loss.Seconds, all.Wall + loss.Wall, all.NodeHours + loss.NodeHours}
	}
	return all
}

func (r *Result) check() error {
	if r.Digest != r.UnbrokenDigest {
		return fmt.Errorf("the result is wrong: its digest is %s, and the unbroken run's is %s", r.Digest, r.UnbrokenDigest)
	}
	return nil
}

// WriteText prints the results of one experiment side by side.
func WriteText(w io.Writer, results []*Result) error {
	table := tabwriter.NewWriter(w, 0, 0, 3, ' ', 0)
	row := func(name string, cell func(*Result) string) {
		cells := []string{name}
		for _, r := range results {
			cells = append(cells, cell(r))
		}
		fmt.Fprintln(table, strings.Join(cells, "\t"))
	}
	both := func(l Loss) string { return fmt.Sprintf("%6.2f %6.2f", l.NodeHours, l.Wall) }
	row("", func(r *Result) string { return fmt.Sprint(r.System, ", seed ", r.Seed) })
	row("Percent of", func(*Result) string { return " nodes   wall" })
	row("Lost", func(r *Result) string { return both(r.Lost) })
	for _, cause := range causes {
		row("  "+string(cause), func(r *Result) string { return both(r.Causes[cause]) })
	}
	row("Of that, mostly fixed delays", func(r *Result) string { return both(r.sum(unscaled...)) })
	row("Lost, if spares were free", func(r *Result) string { return fmt.Sprintf("%6.2f", r.WithoutSpares) })
	row("A person was needed", func(r *Result) string { return fmt.Sprint(len(r.Acts), " times") })
	row("Median recovery", func(r *Result) string { return figures.Seconds(figures.Median(r.Recoveries)) })
	row("Worst recovery", func(r *Result) string { return figures.Seconds(slices.Max(append([]float64{0}, r.Recoveries...))) })
	row("Faults, allocations", func(r *Result) string { return fmt.Sprint(len(r.Faults), ", ", r.Allocations) })
	row("Work kept, wall time", func(r *Result) string {
		return fmt.Sprintf("%.0f s, %.0f s", float64(r.Steps)*r.StepSeconds, r.WallSeconds)
	})
	row("Checkpoints, packed", func(r *Result) string { return fmt.Sprintf("%d, %.2f times", r.Checkpoints, r.Packing) })
	row("The store took", func(r *Result) string { return units.Size(r.Store.Written).String() })
	row("The result is", func(r *Result) string {
		if r.check() != nil {
			return "WRONG"
		}
		return "the unbroken run's"
	})
	c, second := results[0].Config, times(results[0].Scale, time.Second)
	fmt.Fprintf(table, `
The schedule is %q, on %d nodes of %v in %d racks, with %d spares. Time runs %g times faster than at the site, so an
allocation of %s takes %s. The time to notice a fault, to start programs and to sync cannot be scaled, so
each second of it weighs as %s would there.
`, c.Schedule, c.Nodes, units.Size(c.Bytes), c.Racks, c.Spares, c.Scale,
		units.FormatDuration(c.Site.Allocation), units.FormatDuration(c.Site.scaled(c.Scale).Allocation), units.FormatDuration(second))
	return table.Flush()
}
