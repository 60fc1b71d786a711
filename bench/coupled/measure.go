package main

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"

	"golang.org/x/sync/errgroup"

	"halyard.example/kedge/bench/internal/usage"
)

// partIntervals is the length of the runs that have no drain to wait for.
const partIntervals = 3

// round is what each run of one turn saw.
type round struct {
	before, after, floor samples
	builds               []buildRound
}

type buildRound struct{ idle, undrained, whole samples }

func (n *node) measureAll(ctx context.Context, out io.Writer) error {
	for _, work := range n.works {
		for _, step := range n.steps {
			l, err := n.calibrate(ctx, load{work: work, step: step})
			if err != nil {
				return err
			}
			rounds, err := n.measure(ctx, l)
			if n.index == 0 && len(rounds) > 0 {
				err = errors.Join(err, n.report(out, l, rounds))
			}
			if err != nil {
				return err
			}
		}
	}
	return nil
}

// calibrate sizes the step for this node, so that unequal machines keep pace. A step that the processor
// bounds rewrites enough to change every word several times in an interval.
func (n *node) calibrate(ctx context.Context, l load) (load, error) {
	seen, err := n.launch(ctx, job{load: l, saver: "none"})
	l.slice = seen.mean("pace") * l.step.Seconds()
	if l.work == "processor" {
		l.slice /= 10
	}
	l.slice = max(1, l.slice)
	return l, err
}

// measure puts a run with no agents before and after each round.
func (n *node) measure(ctx context.Context, l load) (rounds []round, err error) {
	plain := job{load: l, saver: "none", intervals: min(2, n.intervals)}
	base, err := n.launch(ctx, plain)
	for err == nil && len(rounds) < n.repeats {
		r := round{before: base, builds: make([]buildRound, len(n.prefixes))}
		if n.floor {
			r.floor, err = n.measureFloor(ctx, l)
		}
		for build := 0; err == nil && build < len(r.builds); build++ {
			r.builds[build], err = n.measureBuild(ctx, l, build)
		}
		if err == nil {
			base, err = n.launch(ctx, plain)
		}
		if r.after = base; err == nil {
			rounds = append(rounds, r)
		}
	}
	return rounds, err
}

// measureFloor takes each checkpoint by memcpy, and sends as many bytes to the next node by plain TCP.
func (n *node) measureFloor(ctx context.Context, l load) (samples, error) {
	each := int(n.bytes) * n.ranks() / n.allNodes() / len(n.toNext)
	buffers := make([][]byte, 2*len(n.toNext))
	for i := range buffers {
		buffers[i] = make([]byte, each)
		for at := 0; at < each; at += os.Getpagesize() {
			buffers[i][at] = 1
		}
	}
	return n.launch(ctx, job{load: l, saver: "copy", intervals: min(partIntervals, n.intervals), see: func(name string) error {
		if name != "checkpoint" {
			return nil
		}
		var group errgroup.Group
		for i := range n.toNext {
			group.Go(func() error { _, err := n.toNext[i].Write(buffers[2*i]); return err })
			group.Go(func() error { _, err := io.ReadFull(n.fromLast[i], buffers[2*i+1]); return err })
		}
		return group.Wait()
	}})
}

func (n *node) measureBuild(ctx context.Context, l load, build int) (r buildRound, err error) {
	if n.split {
		err = n.withCluster(ctx, build, []string{"--drain-rate", "1kB/s"}, func(c *cluster) (err error) {
			if r.undrained, err = c.save(ctx, l, min(partIntervals, n.intervals)); err != nil {
				return err
			}
			r.idle, err = c.watch(ctx, job{load: l, saver: "none", intervals: min(2, n.intervals)})
			return err
		})
	}
	if err != nil {
		return r, err
	}
	return r, n.withCluster(ctx, build, nil, func(c *cluster) (err error) {
		if r.whole, err = c.save(ctx, l, n.intervals); err != nil {
			return err
		}
		// The job checks every restored word.
		restored, err := c.launch(ctx, job{load: l, saver: "kedge", build: build, env: append(c.env(), "KEDGE_RUN=restore")})
		if got, want := restored.mean("restored_step"), r.whole.mean("saved_step"); err == nil && got != want {
			return fmt.Errorf("the restore gave step %v, not %v", got, want)
		}
		r.whole["restore"] = restored["restore"]
		return err
	})
}

func (c *cluster) save(ctx context.Context, l load, intervals int) (samples, error) {
	return c.watch(ctx, job{load: l, saver: "kedge", intervals: intervals, build: c.build, env: append(c.env(), "KEDGE_RUN=save")})
}

// watch launches a job, and adds what all agents and the store did while it was timed.
func (c *cluster) watch(ctx context.Context, j job) (samples, error) {
	var seconds, peak, written float64
	j.agent = c.agent.Process.Pid
	j.see = func(name string) error {
		sign := map[string]float64{"start": -1, "end": 1}[name]
		if sign == 0 {
			return nil
		}
		used, resident, err := usage.Of(c.agent.Process.Pid)
		seconds, peak = seconds+sign*used, resident
		if err == nil && c.index == 0 {
			var total float64
			total, err = c.storeWritten(ctx)
			written += sign * total
		}
		return err
	}
	seen, err := c.launch(ctx, j)
	if err != nil {
		return nil, err
	}
	for _, total := range []*float64{&seconds, &peak} {
		if *total, err = c.sum(*total); err != nil {
			return nil, err
		}
	}
	seen["agent_seconds"], seen["agent_bytes"], seen["store_bytes"] = []float64{seconds}, []float64{peak}, []float64{written}
	return seen, nil
}
