package main

import (
	"bufio"
	"context"
	"fmt"
	"os"
	"time"

	"halyard.example/kedge/bench/internal/table"

	"github.com/prometheus/procfs"
)

// load is what a step is.
type load struct {
	work  string
	step  time.Duration
	slice float64 // words that a rank rewrites in a step; with 0, the job measures its pace
}

// job is one launch of job/main.c.
type job struct {
	load
	saver     string
	intervals int
	build     int
	agent     int // its process ID, if the time that it takes from ranks is to be told apart
	env       []string
	see       func(name string) error // is told of each figure as it comes
}

type samples map[string][]float64

// launch runs the node's ranks to their end.
func (n *node) launch(ctx context.Context, j job) (samples, error) {
	cores := n.ownCores()
	cmd := command(ctx, cores[:len(cores)-n.spare], j.env, n.program(j.build))
	for name, value := range map[string]any{
		"NODE": n.index, "CHILDREN": n.children(), "FIRST_RANK": n.ranksBefore(n.index), "SIZE": n.ranks(), "BYTES": n.bytes,
		"SAVER": j.saver, "STEP_S": j.step.Seconds(), "SLICE": j.slice, "MEMORY_BOUND": map[string]int{"memory": 1}[j.work],
		"AGENT": j.agent, "INTERVALS": j.intervals, "INTERVAL_STEPS": int(n.interval / j.step),
	} {
		cmd.Env = append(cmd.Env, fmt.Sprint("BENCH_", name, "=", value))
	}
	for _, conn := range n.tree {
		file, err := conn.File()
		if err != nil {
			return nil, err
		}
		defer file.Close()
		cmd.ExtraFiles = append(cmd.ExtraFiles, file)
	}
	cmd.Stderr = os.Stderr
	output, err := cmd.StdoutPipe()
	if err != nil {
		return nil, err
	}
	before, err := machineTimes()
	if err != nil {
		return nil, err
	}
	if err := cmd.Start(); err != nil {
		return nil, err
	}
	seen := samples{}
	for lines := bufio.NewScanner(output); err == nil && lines.Scan(); {
		var name string
		var value float64
		_, err = fmt.Sscanf(lines.Text(), "@ %s %g", &name, &value)
		if seen[name] = append(seen[name], value); err == nil && j.see != nil {
			err = j.see(name)
		}
	}
	if err != nil {
		_, _ = cmd.Process.Kill(), cmd.Wait()
		return nil, err
	}
	if err := cmd.Wait(); err != nil {
		return nil, fmt.Errorf("the ranks of node %d: %w", n.index, err)
	}
	if j.intervals == 0 {
		return seen, nil
	}
	after, err := machineTimes()
	if err != nil {
		return nil, err
	}
	stolen, err := n.sum((after.Steal - before.Steal) / (after.User + after.System - before.User - before.System))
	seen["stolen"] = []float64{stolen / float64(n.allNodes())}
	if n.index == 0 {
		fmt.Fprintf(os.Stderr, "%s %s, build %d, %.2f%% stolen: intervals %.3f, slowest steps %.3f, taken from cores %.3f, by agents %.3f and later %.3f, paused %.3f s\n",
			time.Now().Format(time.TimeOnly), j.saver, j.build, 100*seen.mean("stolen"), seen["interval"], seen["stepping"], seen["taken"],
			seen["agent_early"], seen["agent_late"], seen["pause"])
	}
	return seen, err
}

func machineTimes() (procfs.CPUStat, error) {
	fs, err := procfs.NewDefaultFS()
	if err != nil {
		return procfs.CPUStat{}, err
	}
	stat, err := fs.Stat()
	return stat.CPUTotal, err
}

func (s samples) mean(name string) float64 { return table.Mean(s[name]) }
