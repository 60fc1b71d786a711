// Package scale takes a large local cluster through the failures that bite only
// at scale: a drain that falls behind, whole racks dying, a slow node, and every
// node reading the store at once. Recording ranks run throughout, and the history
// checker judges what they saw.
package scale

import (
	"context"
	"errors"
	"fmt"
	"io"
	"path/filepath"
	"time"

	"halyard.example/kedge/internal/base/errcode"
	"halyard.example/kedge/internal/base/units"
	"halyard.example/kedge/internal/lab/history"
	"halyard.example/kedge/internal/lab/ocean"
	"halyard.example/kedge/internal/launch/local"
)

// Config describes one run.
type Config struct {
	Dir          string
	Nodes        int
	RackSize     int
	RanksPerNode int
	Bytes        int64 // of each rank
	Rate         int64 // of the store
	Interval     time.Duration
	Drains       int           // to watch before any fault; 0 stops after the idle figures
	Latency      time.Duration // of each operation of the store
	Knee         int           // transfers at once above which the store slows down
	// StoreOnly leaves out all but the lagging drain and the cold restores.
	StoreOnly bool
}

type bench struct {
	Config
	ctx      context.Context
	out      io.Writer
	setup    local.Config
	cluster  *local.Cluster
	record   *history.Recorder
	ranks    *local.Ranks
	launches int
}

// Run prints each figure as it is measured. Each node has one rank, and the interval sets the store's rate.
func Run(ctx context.Context, cfg Config, out io.Writer) error {
	if cfg.RackSize < 1 || cfg.Nodes < 4*cfg.RackSize || cfg.Bytes < 1 || cfg.Interval <= 0 {
		return errcode.New(errcode.Invalid, "--nodes must fill four racks of --rack-size, and --size and --interval must be positive")
	}
	cfg.RanksPerNode, cfg.Rate = 1, max(1, int64(float64(cfg.Bytes)*float64(cfg.Nodes)/ocean.DrainIntervals/cfg.Interval.Seconds()))
	return local.InTempDir(ctx, cfg.Dir, func(dir string) (err error) {
		b := newBench(ctx, cfg, dir, out)
		for left := cfg.Nodes; left > 0; left -= cfg.RackSize {
			b.setup.RackSizes = append(b.setup.RackSizes, min(left, cfg.RackSize))
		}
		if b.record, err = history.Append(b.historyPath()); err != nil {
			return err
		}
		stages := []func() error{b.startUp, b.idle, b.steady, b.slowNode, b.loseRack, b.losePair, b.coldRestores}
		if cfg.Drains == 0 {
			stages = stages[:2]
		} else if cfg.StoreOnly {
			stages = []func() error{b.startUp, b.steady, b.coldRestores}
		}
		for _, stage := range stages {
			if err == nil {
				err = stage()
			}
		}
		b.stopRanks()
		if err = errors.Join(err, b.record.Close()); err != nil || cfg.Drains == 0 {
			return err
		}
		return b.check()
	})
}

func newBench(ctx context.Context, cfg Config, dir string, out io.Writer) *bench {
	b := &bench{Config: cfg, ctx: ctx, out: out}
	b.setup = local.Config{
		Dir: dir, Attached: true, Memory: fmt.Sprint(int64(cfg.RanksPerNode) * max(cfg.Bytes*5/4, 8<<20)),
		// Each agent would otherwise keep a thread spinning on every core of the shared machine.
		Customize: func(n *local.Node) { n.Env = []string{"GOMAXPROCS=4"} },
		StoreRate: fmt.Sprint(cfg.Rate, "B/s"), StoreArgs: []string{"--knee", fmt.Sprint(cfg.Knee), "--latency", cfg.Latency.String()},
	}
	return b
}

func (b *bench) nodeBytes() int64 { return b.Bytes * int64(b.RanksPerNode) }

func (b *bench) historyPath() string { return filepath.Join(b.setup.Dir, "history.jsonl") }

func (b *bench) drainTime() time.Duration {
	return time.Duration(float64(b.nodeBytes()) * float64(b.Nodes) / float64(b.Rate) * float64(time.Second))
}

func (b *bench) say(name, format string, args ...any) {
	fmt.Fprintf(b.out, "%-22s %s\n", name, fmt.Sprintf(format, args...))
}

func (b *bench) startUp() (err error) {
	began := time.Now()
	if b.cluster, err = local.Up(b.ctx, b.setup); err != nil {
		return err
	}
	b.say("start-up", "%.1f s for %d agents; each will hold %v", time.Since(began).Seconds(), b.Nodes, units.Size(b.nodeBytes()))
	for _, n := range b.cluster.Nodes() {
		b.record.Note(history.Event{Op: history.Node, Node: n.Name, Domain: n.Rack})
	}
	return nil
}
