package bench

import (
	"fmt"
	"io"
	"maps"
	"math"
	"slices"
	"strings"
	"text/tabwriter"
	"time"

	"halyard.example/kedge/internal/lab/figures"
)

// The figures, which docs/reference/performance.md defines.
const (
	figureAlone      = "step alone ms"
	figureIdle       = "idle %"
	figureDrain      = "drain %"
	figureFirst      = "first slowdown ms"
	figureSave       = "slowdown ms"
	figureCheckpoint = "checkpoint ms"
	figureLost       = "runtime lost %"
	figureResting    = "with the drain resting %"

	figureStart      = "busy at start s"
	figureFirstPause = "first pause ms"
	figurePause      = "pause ms"
	figureToSaved    = "to saved s"
	figureMemory     = "memory in states"
	figureAgents     = "agents s/GiB"
	figureIdleCore   = "idle agent % core"
	figureStoreShare = "store used %"
	figureRestore    = "restore s"
	figureRecovery   = "node lost s"
	figureTransfer   = "its link busy s"
	figureClockDoubt = "clock doubt ms"
)

var tables = [][]string{
	{figureStart, figureFirstPause, figurePause, figureToSaved, figureMemory, figureAgents, figureIdleCore, figureStoreShare,
		figureRestore, figureRecovery, figureTransfer, figureClockDoubt},
	{figureAlone, figureIdle, figureDrain, figureFirst, figureSave, figureCheckpoint, figureLost, figureResting},
}

// replays are made if the last of their takers had any gap.
var replays = []struct {
	name   string
	takers []Taker
}{
	{"all gaps", []Taker{Library, Kernel, Network, Stranger, Unseen}},
	{"library and kernel threads", []Taker{Library, Kernel}},
	{"library", []Taker{Library}},
	{"network process", []Taker{Network}},
}

// Row is one way to look at one system. Each figure has a value from each trial.
type Row struct {
	System  string               `json:"system"`
	View    string               `json:"view"`
	Figures map[string][]float64 `json:"figures"`
	// Seconds has, for each trial and each of its parts, the mean time of a step in each second, in ms.
	Seconds [][][]float64 `json:"seconds,omitempty"`
}

// Report gives each system's figures, and its costs by wall time and replayed through barriers of these periods.
func Report(records []*Record, periods []time.Duration) (rows []Row) {
	for _, r := range records {
		add := func(view string, values map[string]float64) *Row {
			at := slices.IndexFunc(rows, func(row Row) bool { return row.System == r.System && row.View == view })
			if at < 0 {
				at, rows = len(rows), append(rows, Row{System: r.System, View: view, Figures: map[string][]float64{}})
			}
			for name, value := range values {
				rows[at].Figures[name] = append(rows[at].Figures[name], value)
			}
			return &rows[at]
		}
		addCosts := func(view string, step stepper) {
			row := add(view, r.costs(step))
			row.Seconds = append(row.Seconds, r.seconds(step))
		}
		add("measured", r.measured())
		if len(r.Machines) > 0 {
			add(fmt.Sprint(r.Step, " wall time, the median machine"), r.medianMachine())
		} else if r.Step > 0 {
			addCosts(fmt.Sprint(r.Step, " wall time"), r.wall)
		}
		for _, period := range periods {
			for _, view := range replays {
				if r.hasGaps(view.takers[len(view.takers)-1]) {
					addCosts(fmt.Sprint(period, " replayed, ", view.name), replay(r.Ranks, period, view.takers))
				}
			}
		}
	}
	return rows
}

// medianMachine is wall time where machines do not wait for each other. Each drifts in its own way, so many drift less than one.
func (r *Record) medianMachine() map[string]float64 {
	all, medians := map[string][]float64{}, map[string]float64{}
	one := *r
	for _, one.StepEnds = range r.Machines {
		for name, value := range one.costs(one.wall) {
			all[name] = append(all[name], value)
		}
	}
	for name, values := range all {
		medians[name] = figures.Median(values)
	}
	return medians
}

func (r *Record) hasGaps(taker Taker) bool {
	return slices.ContainsFunc(r.Ranks, func(gaps Gaps) bool {
		return slices.ContainsFunc(gaps, func(g Gap) bool { return g.Taker == taker })
	})
}

func (r *Record) measured() map[string]float64 {
	values := map[string]float64{figureFirstPause: 1000 * r.First.Pause.Seconds()}
	maps.Copy(values, r.Figures)
	values[figurePause] = 1000 * mean(r.Saves, func(s Save) float64 { return s.Pause.Seconds() })
	values[figureToSaved] = mean(r.Saves, func(s Save) float64 { return s.ToSaved.Seconds() })
	values[figureAgents] = mean(r.Saves, func(s Save) float64 { return s.AgentSeconds })
	maps.DeleteFunc(values, func(name string, value float64) bool { return value == 0 && name != figureStoreShare })
	return values
}

// WriteTables prints Markdown, with the median of the trials and their range in each cell.
func WriteTables(w io.Writer, rows []Row) error {
	out := tabwriter.NewWriter(w, 0, 0, 1, ' ', 0)
	line := func(cells ...string) { fmt.Fprintf(out, "| %s\t|\n", strings.Join(cells, "\t| ")) }
	for _, columns := range tables {
		columns = slices.DeleteFunc(slices.Clone(columns), func(name string) bool {
			return !slices.ContainsFunc(rows, func(row Row) bool { return row.Figures[name] != nil })
		})
		line(append([]string{"system", "view"}, columns...)...)
		line(slices.Repeat([]string{"---"}, 2+len(columns))...)
		for _, row := range rows {
			var cells []string
			for _, name := range columns {
				cells = append(cells, cell(row.Figures[name]))
			}
			if strings.Join(cells, "") != "" {
				line(append([]string{row.System, row.View}, cells...)...)
			}
		}
		fmt.Fprintln(out)
	}
	return out.Flush()
}

func cell(values []float64) string {
	round := func(value float64) string {
		return fmt.Sprintf("%.*f", 2-int(min(2, math.Log10(max(1, math.Abs(value))))), value)
	}
	switch len(values) {
	case 0:
		return ""
	case 1:
		return round(values[0])
	}
	return fmt.Sprintf("%s (%s to %s)", round(figures.Median(values)), round(slices.Min(values)), round(slices.Max(values)))
}
