package main

import (
	"encoding/json"
	"fmt"
	"io"
	"math"
	"os"
	"slices"
	"strings"
	"text/tabwriter"

	"github.com/dustin/go-humanize"
	"golang.org/x/sys/unix"
)

type column struct {
	figure, title string
	scale         float64
}

var columns = map[string][]column{
	"costs": {
		{"first_pause", "First pause, ms", 1e3},
		{"pause", "Later pauses, ms", 1e3},
		{"cost", "Pause + slowdown, ms", 1e3},
		{"saved", "To saved, ms", 1e3},
		{"restore_local", "Restore, ms", 1e3},
		{"restore_lost", "Restore, node lost, ms", 1e3},
	},
	"job": {
		{"runtime", "Runtime, s", 1},
		{"lost", "Runtime lost, %", 1},
		{"resume", "Fault to first step, s", 1},
		{"recomputed", "Recomputed, s", 1},
	},
}

type systemRun struct {
	Figures figures
	Load    float64 // the machine's one-minute average, at the end
	Error   string  `json:",omitempty"`
}

type report struct {
	Version       int
	Options       *options
	IntervalSteps int
	User          int
	Runs          map[string][]systemRun

	order []system
}

func newReport(o *options, order []system) *report {
	return &report{1, o, o.intervalSteps, os.Getuid(), map[string][]systemRun{}, order}
}

func (r *report) add(name string, result figures, err error) {
	run := systemRun{Figures: result}
	if err != nil {
		run.Error = err.Error()
	}
	var info unix.Sysinfo_t
	if unix.Sysinfo(&info) == nil {
		run.Load = float64(info.Loads[0]) / (1 << unix.SI_LOAD_SHIFT)
	}
	// Each round begins with the run that has no checkpoints.
	if ideal := r.Runs[noCheckpoints.name]; name != noCheckpoints.name && len(ideal) > 0 {
		if base, real := ideal[len(ideal)-1].Figures["runtime"], result["runtime"]; base > 0 && real > 0 {
			result["lost"] = 100 * (1 - base/real)
		}
	}
	r.Runs[name] = append(r.Runs[name], run)
}

// write prints a Markdown table, and saves the JSON if it was asked for.
func (r *report) write(w io.Writer) error {
	o := r.Options
	cores := fmt.Sprint(o.Cores, " shared cores")
	if o.SpareCores >= 0 {
		cores = fmt.Sprint(o.SpareCores, " spare cores each")
	}
	fmt.Fprintf(w, "%d ranks x %s on %d nodes, %s, user %d. Median (lowest-highest) of up to %d runs.\n\n",
		o.Ranks, humanize.IBytes(o.Bytes), o.Nodes, cores, r.User, o.Repeats)
	table := tabwriter.NewWriter(w, 0, 0, 1, ' ', 0)
	row := func(first string, cell func(column) string) {
		cells := []string{first}
		for _, c := range columns[o.Task] {
			cells = append(cells, cell(c))
		}
		fmt.Fprintf(table, "| %s\t|\n", strings.Join(cells, "\t| "))
	}
	row("", func(c column) string { return c.title })
	row("---", func(column) string { return "---" })
	for _, s := range r.order {
		row(s.name, func(c column) string { return cell(r.Runs[s.name], c) })
	}
	if err := table.Flush(); err != nil || o.json == "" {
		return err
	}
	encoded, err := json.MarshalIndent(r, "", "  ")
	if err != nil {
		return err
	}
	return os.WriteFile(o.json, append(encoded, '\n'), 0o644)
}

func cell(runs []systemRun, c column) string {
	var values []float64
	var failed string
	for _, run := range runs {
		if value, ok := run.Figures[c.figure]; ok {
			values = append(values, value*c.scale)
		} else if run.Error != "" {
			failed += " failed"
		}
	}
	if len(values) == 0 {
		return strings.TrimSpace(failed)
	}
	return fmt.Sprintf("%s (%s-%s)%s", round(median(values)), round(slices.Min(values)), round(slices.Max(values)), failed)
}

func round(value float64) string {
	switch size := math.Abs(value); {
	case size >= 100:
		return fmt.Sprintf("%.0f", value)
	case size >= 10:
		return fmt.Sprintf("%.1f", value)
	default:
		return fmt.Sprintf("%.2f", value)
	}
}
