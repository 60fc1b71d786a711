package main

import (
	"encoding/json"
	"fmt"
	"io"
	"os"
	"strings"

	"github.com/dustin/go-humanize"
	"golang.org/x/sys/unix"

	"halyard.example/kedge/bench/internal/table"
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
		{"taken", "Pause + cores taken, ms", 1e3},
		{"saved", "To saved, ms", 1e3},
		{"restore_local", "Restore, ms", 1e3},
		{"restore_lost", "Restore, node lost, ms", 1e3},
		{"memory", "Memory, states", 1},
		{"best_lost", "Lost at best, %", 1},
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
	head := []string{""}
	for _, c := range columns[o.Task] {
		head = append(head, c.title)
	}
	var rows [][]string
	for _, s := range r.order {
		row := []string{s.name}
		for _, c := range columns[o.Task] {
			row = append(row, cell(r.Runs[s.name], c))
		}
		rows = append(rows, row)
	}
	if err := table.Write(w, head, rows); err != nil || o.json == "" {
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
	return strings.TrimSpace(table.Cell(values) + failed)
}
