package main

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"syscall"
	"time"

	"halyard.example/kedge/bench/internal/usage"
	"halyard.example/kedge/internal/launch/local"
)

// hangLimit ends a launch that hangs.
const hangLimit = 10 * time.Minute

// networks are Open MPI's names for them.
var networks = map[string]string{"tcp": "tcp", "memory": "vader"}

// site is the simulated cluster of one system's run.
type site struct {
	*options
	system       system
	store, local string
	cluster      *local.Cluster // nil unless the system is Kedge
	pids         map[int][]int  // of the latest launch, by node
}

// figures are seconds, but for "memory", in states, and the percentages "lost" and "best_lost".
type figures map[string]float64

// trial measures a system on a fresh site. After an error, it returns the figures so far.
func trial(ctx context.Context, o *options, s system, measure func(context.Context, *site, figures) error) (result figures, err error) {
	t := &site{options: o, system: s, store: filepath.Join(o.programs, "store"), local: filepath.Join(s.memory(o), "kedge-"+o.nonce)}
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
	if s.isKedge() {
		t.cluster, err = local.Up(ctx, local.Config{
			Dir: clusterDir, Binary: filepath.Join(s.installedAt(o), "bin", "kedge"), Attached: true,
			Nodes: o.Nodes, Racks: o.Nodes, Diskless: s.diskless, Keep: o.Keep,
			StoreRate: fmt.Sprintf("%.0fB/s", o.storeRate()), AgentArgs: s.agentArgs,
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
	bit := map[bool]int{true: 1}
	// Ranks with cores of their own spin, but VeloC's thread runs at nice 10 and would starve.
	yield := t.SpareCores < 0 || t.system.prefix == "veloc"
	// One machine, one network, and no lingering after a kill.
	for _, mca := range []string{
		"plm=isolated", "pml=ob1", "btl=self," + networks[t.Network], "btl_tcp_if_include=lo", "oob_tcp_if_include=lo",
		fmt.Sprint("mpi_yield_when_idle=", bit[yield]),
		"odls_base_sigkill_timeout=0", "orte_tmpdir_base=" + t.local, "btl_vader_backing_directory=" + t.local,
	} {
		cmd.Env = append(cmd.Env, "OMPI_MCA_"+mca)
	}
	var storeRate float64
	if task == "job" {
		storeRate = t.storeRate()
	}
	for name, value := range map[string]any{
		"TASK": task, "WORK": t.Work, "MODE": t.system.mode, "NAME": t.nonce, "NODES": t.Nodes, "BYTES": t.Bytes, "UNEVEN": bit[t.Uneven],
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

// memoryHeld returns the most that Kedge's agents have had resident, or what another library's files take now.
func (t *site) memoryHeld() (bytes float64, err error) {
	if t.cluster == nil {
		err = filepath.Walk(t.local, func(_ string, info fs.FileInfo, _ error) error {
			if info != nil { // a helper thread may have been deleting
				bytes += float64(info.Size())
			}
			return nil
		})
		return bytes, err
	}
	for node := range t.Nodes {
		_, peak, err := usage.Of(t.cluster.Pid(node))
		if err != nil {
			return 0, err
		}
		bytes += peak
	}
	return bytes, nil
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
