package bench

import (
	"encoding/json"
	"fmt"
	"io"
	"os"
	"runtime"
	"slices"
	"strings"
	"text/tabwriter"
	"time"

	"halyard.example/kedge/internal/base/units"
	"halyard.example/kedge/internal/lab/figures"
)

// Unit is what a figure counts.
type Unit string

// The units.
const (
	Seconds Unit = "s"
	Bytes   Unit = "bytes"
	Percent Unit = "%"
	Ratio   Unit = "x"
	Count   Unit = "count"
)

// Figure is one quantity, with every measurement of it.
type Figure struct {
	Name    string    `json:"name"`
	Unit    Unit      `json:"unit"`
	Median  float64   `json:"median"`
	Min     float64   `json:"min"`
	P99     float64   `json:"p99"`
	Max     float64   `json:"max"`
	Samples []float64 `json:"samples"`
}

// Report is the result of a benchmark.
type Report struct {
	Version   int       `json:"version"`
	Benchmark string    `json:"benchmark"`
	Began     time.Time `json:"began"`
	Config    Config    `json:"config"`
	Cores     int       `json:"cores"`
	Load      string    `json:"load_average"` // at the start
	Root      bool      `json:"root"`
	Figures   []*Figure `json:"figures"`
	Notes     []string  `json:"notes"`
}

func newReport(name string, cfg Config) *Report {
	loads, _ := os.ReadFile("/proc/loadavg")
	load, _, _ := strings.Cut(string(loads), " ")
	return &Report{Version: 1, Benchmark: name, Began: time.Now(), Config: cfg, Cores: runtime.NumCPU(), Load: load, Root: os.Geteuid() == 0, Notes: []string{}}
}

// Figure returns the figure with a name, or an empty one if nothing was measured.
func (r *Report) Figure(name string) *Figure {
	if i := slices.IndexFunc(r.Figures, func(f *Figure) bool { return f.Name == name }); i >= 0 {
		return r.Figures[i]
	}
	return &Figure{Name: name}
}

func (r *Report) add(name string, unit Unit, sample float64) {
	if r.Config.Progress != nil {
		fmt.Fprintf(r.Config.Progress, "%6.1fs  %s: %s\n", time.Since(r.Began).Seconds(), name, unit.format(sample))
	}
	f := r.Figure(name)
	if f.Samples == nil {
		r.Figures = append(r.Figures, f)
	}
	f.Unit, f.Samples = unit, append(f.Samples, sample)
	f.Median, f.P99 = figures.Median(f.Samples), figures.Quantile(f.Samples, 0.99)
	f.Min, f.Max = slices.Min(f.Samples), slices.Max(f.Samples)
}

// compare adds the ratio of two figures' medians, if both were measured.
func (r *Report) compare(name, over string) {
	if a, b := r.Figure(name), r.Figure(over); a.Samples != nil && b.Median > 0 {
		r.add(name+" / "+over, Ratio, a.Median/b.Median)
	}
}

func (r *Report) note(format string, args ...any) {
	if note := fmt.Sprintf(format, args...); !slices.Contains(r.Notes, note) {
		r.Notes = append(r.Notes, note)
	}
}

func (u Unit) format(value float64) string {
	switch u {
	case Seconds:
		return figures.Seconds(value)
	case Bytes:
		return units.Size(value).String()
	case Percent:
		return fmt.Sprintf("%.1f%%", value)
	case Ratio:
		return fmt.Sprintf("%.3gx", value)
	}
	return fmt.Sprint(value)
}

// Write prints the report as a table or as JSON.
func (r *Report) Write(out io.Writer, asJSON bool) error {
	if asJSON {
		encoder := json.NewEncoder(out)
		encoder.SetIndent("", "  ")
		return encoder.Encode(r)
	}
	cfg := r.Config
	fmt.Fprintf(out, "kedge bench %s: %d nodes in %d racks, %d ranks of %v, mode %s, store at %v\n",
		r.Benchmark, cfg.Nodes, cfg.Racks, cfg.ranks(), units.Size(cfg.ShardBytes), cfg.Mode, units.Rate(cfg.StoreRate))
	pinning := "not pinned"
	if cfg.FreeCores >= 0 {
		pinning = fmt.Sprint(cfg.FreeCores, " spare a node")
	}
	fmt.Fprintf(out, "%d cores (%s), load %s, root %t, diskless %t, memory cap %v\n\n", r.Cores, pinning, r.Load, r.Root, cfg.Diskless, units.Size(cfg.Memory))
	table := tabwriter.NewWriter(out, 0, 0, 2, ' ', 0)
	fmt.Fprintln(table, "\tmedian\tmin\tmax\tsamples")
	for _, f := range r.Figures {
		fmt.Fprintf(table, "%s\t%s\t%s\t%s\t%d\n", f.Name, f.Unit.format(f.Median), f.Unit.format(f.Min), f.Unit.format(f.Max), len(f.Samples))
	}
	if len(r.Notes) > 0 {
		fmt.Fprintf(table, "\n%s\n", strings.Join(r.Notes, "\n"))
	}
	return table.Flush()
}
