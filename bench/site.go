package main

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"syscall"
	"time"

	"halyard.example/kedge/internal/launch/local"
)

// hangLimit ends a launch that hangs.
const hangLimit = 10 * time.Minute

// site is the simulated cluster of one system's run.
type site struct {
	*options
	system       system
	store, local string
	cluster      *local.Cluster // nil unless the system is Kedge
	pids         map[int][]int  // of the latest launch, by node
}

// figures are seconds, but for "lost", which is a percentage.
type figures map[string]float64

// trial measures a system on a fresh site. After an error, it returns the figures so far.
func trial(ctx context.Context, o *options, s system, measure func(context.Context, *site, figures) error) (result figures, err error) {
	t := &site{options: o, system: s, store: filepath.Join(o.programs, "store"), local: filepath.Join(o.memory, "kedge-"+o.nonce)}
	clusterDir := filepath.Join(o.programs, "cluster")
	defer func() {
		err = errors.Join(err, os.RemoveAll(t.store), os.RemoveAll(t.local), os.RemoveAll(clusterDir))
		sockets, _ := filepath.Glob("/dev/shm/veloc-socket-" + o.nonce + "-*")
		for _, socket := range sockets {
			err = errors.Join(err, os.Remove(socket))
		}
	}()
	if err := errors.Join(os.Mkdir(t.store, 0o700), os.Mkdir(t.local, 0o700)); err != nil {
		return nil, err
	}
	if s.prefix == "kedge" {
		// Room for the kept checkpoints, a draining one, a new one and one being dropped, each with a partner's.
		memory := 2*uint64(o.Keep+3)*o.Bytes*uint64(o.Ranks/o.Nodes) + 8<<20*uint64(o.Ranks)
		if o.Uneven {
			memory += memory * 3 / 4
		}
		t.cluster, err = local.Up(ctx, local.Config{
			Dir: clusterDir, Binary: filepath.Join(*o.prefixes["kedge"], "bin", "kedge"), Attached: true,
			Nodes: o.Nodes, Racks: o.Nodes, Diskless: s.diskless, Keep: o.Keep,
			Memory: fmt.Sprint(memory, "B"), StoreRate: fmt.Sprintf("%.0fB/s", o.storeRate()),
			Customize: func(node *local.Node) {
				if cores := o.coresOf(node.Index); len(cores) > 0 {
					node.Prefix = []string{"taskset", "--cpu-list", cores.String()}
				}
			},
		})
		if err != nil {
			return nil, err
		}
		defer func() { err = errors.Join(err, t.cluster.Down()) }()
	}
	result = figures{}
	return result, measure(ctx, t, result)
}

func (t *site) command(ctx context.Context, task string, intervalSteps int) *exec.Cmd {
	processes := t.Ranks
	if t.system.mode == "heads" {
		processes += t.Nodes
	}
	cmd := exec.CommandContext(ctx, "mpirun", "-n", strconv.Itoa(processes), "--allow-run-as-root", "--oversubscribe", "--bind-to", "none")
	if t.cluster != nil {
		cmd.Args = append(cmd.Args, t.cluster.Binary(), "local", "exec", "--dir", t.cluster.Dir(), "--")
	}
	cmd.Args = append(cmd.Args, t.system.program(t.options))
	cmd.Dir = t.store
	cmd.Env = append(os.Environ(), "KEDGE_SNAPSHOT="+t.system.snapshot)
	// One machine, shared memory only, no spinning against helpers, and no lingering after a kill.
	for _, mca := range []string{
		"plm=isolated", "pml=ob1", "btl=self,vader", "oob_tcp_if_include=lo", "mpi_yield_when_idle=1",
		"odls_base_sigkill_timeout=0", "orte_tmpdir_base=" + t.local, "btl_vader_backing_directory=" + t.local,
	} {
		cmd.Env = append(cmd.Env, "OMPI_MCA_"+mca)
	}
	var storeRate float64
	if task == "job" {
		storeRate = t.storeRate()
	}
	bit := map[bool]int{true: 1}
	for name, value := range map[string]any{
		"TASK": task, "MODE": t.system.mode, "NAME": t.nonce, "NODES": t.Nodes, "BYTES": t.Bytes, "UNEVEN": bit[t.Uneven],
		"CORES": t.bound, "ROAM": bit[t.Roam], "LOCAL": t.local, "STORE": t.store, "STORE_RATE": storeRate,
		"FLUSH_EVERY": storeShare, "FLUSH_SECONDS": max(1, int(storeShare*t.Interval.Seconds())),
		"INTERVAL_STEPS": intervalSteps, "STEPS": intervalSteps * t.Intervals, "CHECKPOINTS": t.Checkpoints, "KEEP": t.Keep,
	} {
		cmd.Env = append(cmd.Env, fmt.Sprint("BENCH_", name, "=", value))
	}
	cmd.Cancel = func() error { return cmd.Process.Signal(syscall.SIGTERM) }
	return cmd
}

// launch runs the program once, and passes on each figure that it prints. When
// the program is done or see returns false, it kills every rank.
func (t *site) launch(ctx context.Context, task string, intervalSteps int, see func(name string, value float64) bool) error {
	ctx, cancel := context.WithTimeout(ctx, hangLimit)
	defer cancel()
	cmd := t.command(ctx, task, intervalSteps)
	output, err := cmd.StdoutPipe()
	if err != nil {
		return err
	}
	cmd.Stderr = cmd.Stdout
	if err := cmd.Start(); err != nil {
		return err
	}
	t.pids = map[int][]int{}
	var other []string
	ended := false
	for lines := bufio.NewScanner(output); lines.Scan(); {
		var name string
		var value float64
		var node int
		if _, err := fmt.Sscanf(lines.Text(), "@ %s %g", &name, &value); err != nil {
			other = append(other, lines.Text())
		} else if _, err := fmt.Sscanf(name, "pid.%d", &node); err == nil {
			t.pids[node] = append(t.pids[node], int(value))
		} else if !ended && (name == "done" || !see(name, value)) {
			ended = true
			t.killRanks()
		}
	}
	if err := cmd.Wait(); !ended {
		return fmt.Errorf("%s ended early (%w):\n%s", task, err, strings.Join(slices.Compact(other[:min(len(other), 30)]), "\n"))
	}
	return nil
}

func (t *site) killRanks() {
	for _, pids := range t.pids {
		for _, pid := range pids {
			_ = syscall.Kill(pid, syscall.SIGKILL) // mpirun may have been quicker
		}
	}
	clear(t.pids)
}

// replace loses all that a node holds, and puts an empty one in its place.
func (t *site) replace(ctx context.Context, node int) error {
	name := local.NodeName(node)
	if t.cluster == nil {
		return os.RemoveAll(filepath.Join(t.local, name))
	}
	if err := t.cluster.Wipe(name); err != nil {
		return err
	}
	return t.cluster.Start(ctx, name)
}
