package campaign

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
	"sync"
	"syscall"
	"time"

	"golang.org/x/sync/errgroup"
)

const racksInRow = 2

// node is a host name, a link, a disk and memory, in namespaces of their own.
type node struct {
	name, address string
	rack          int
	holder        *exec.Cmd // keeps the namespaces
	network       string    // names that namespace, by which the node's processes are known
	downSince     time.Time // zero while it is up
	silent, bad   bool
}

func (n *node) row() int { return n.rack / racksInRow }

// allocation is the nodes that the job holds. The script runs on the first, and the last are spares.
type allocation struct {
	rig     string
	nodes   []*node
	working int

	mu sync.Mutex // for the nodes' states
}

// allocate makes new nodes, with empty disks.
func (t *trial) allocate(ctx context.Context, spares int) (*allocation, error) {
	racks := make([]int, t.Nodes+spares)
	for i := range racks {
		racks[i] = i / t.rackSize()
	}
	return t.allocateIn(ctx, racks)
}

// allocateIn makes a node in each of these racks.
func (t *trial) allocateIn(ctx context.Context, racks []int) (*allocation, error) {
	t.allocations++
	a := &allocation{rig: t.Rig, working: min(t.Nodes, len(racks))}
	for i, rack := range racks {
		n := &node{name: fmt.Sprintf("a%dn%03d", t.allocations, i), rack: rack}
		n.address = fmt.Sprintf("10.%d.%d.%d", t.allocations, i/250, 1+i%250)
		a.nodes = append(a.nodes, n)
		fmt.Fprintln(&t.hosts, n.address, n.name)
	}
	var group errgroup.Group
	group.SetLimit(8)
	for _, n := range a.nodes {
		group.Go(func() error { return a.boot(ctx, n, t.linkRate()) })
	}
	return a, errors.Join(group.Wait(), os.WriteFile(a.path("hosts"), []byte("127.0.0.1 localhost\n"+t.hosts.String()), 0o644))
}

// path names a file through which the rig's programs learn of the nodes.
func (a *allocation) path(name string) string { return filepath.Join(a.rig, "nodes", name) }

func (a *allocation) boot(ctx context.Context, n *node, linkRate int64) error {
	n.holder = exec.CommandContext(ctx, "unshare", "--net", "--uts", "--mount", "sh", "node.sh", n.name, n.address, fmt.Sprint(linkRate))
	var complaints strings.Builder
	n.holder.Dir, n.holder.Stderr = a.rig, &complaints
	out, err := n.holder.StdoutPipe()
	if err != nil {
		return err
	}
	if err := n.holder.Start(); err != nil {
		return err
	}
	if !bufio.NewScanner(out).Scan() {
		err := n.holder.Wait()
		return fmt.Errorf("make the node %s: %w\n%s", n.name, err, &complaints)
	}
	n.network = networkOf(n.holder.Process.Pid)
	return os.WriteFile(a.path(n.name+".up"), nil, 0o600)
}

// networkOf is empty for a process that has ended.
func networkOf(pid int) string {
	name, _ := os.Readlink(fmt.Sprintf("/proc/%d/ns/net", pid))
	return name
}

// endProcesses kills whatever runs on some nodes. All are stopped first, so that none reacts to another's death.
// The trial has its own process IDs, so it sees no process but its own.
func endProcesses(nodes []*node) error {
	for {
		entries, err := os.ReadDir("/proc")
		if err != nil {
			return err
		}
		var found []int
		for _, entry := range entries {
			pid, notProcess := strconv.Atoi(entry.Name())
			if notProcess != nil {
				continue
			}
			network := networkOf(pid)
			if slices.ContainsFunc(nodes, func(n *node) bool { return n.network == network && n.holder.Process.Pid != pid }) {
				found = append(found, pid)
			}
		}
		if len(found) == 0 {
			return nil
		}
		for _, signal := range []syscall.Signal{syscall.SIGSTOP, syscall.SIGKILL} {
			for _, pid := range found {
				_ = syscall.Kill(pid, signal) // it may just have ended
			}
		}
		time.Sleep(10 * time.Millisecond)
	}
}

// lose kills nodes. Silent ones first lose their links, so that nobody is told.
func (a *allocation) lose(nodes []*node, silent bool) (err error) {
	a.mu.Lock()
	var cuts strings.Builder
	for _, n := range nodes {
		n.downSince, n.silent = time.Now(), silent
		if silent {
			fmt.Fprintln(&cuts, "link set", n.name, "down")
			err = errors.Join(err, os.WriteFile(a.path(n.name+".silent"), nil, 0o600))
		}
		err = errors.Join(err, os.RemoveAll(a.path(n.name+".up")))
	}
	a.mu.Unlock()
	if silent {
		err = errors.Join(err, changeLinks(cuts.String()))
	}
	return errors.Join(err, endProcesses(nodes))
}

// restore gives silent nodes their power again. Their disks are as they were.
func (a *allocation) restore(nodes []*node) error {
	var links strings.Builder
	for _, n := range nodes {
		fmt.Fprintf(&links, "link set %s up\nroute add %s dev %[1]s\n", n.name, n.address)
	}
	err := changeLinks(links.String())
	for _, n := range nodes {
		memory := fmt.Sprintf("/proc/%d/root", n.holder.Process.Pid)
		err = errors.Join(err, complete(exec.Command("find", memory+a.rig+"/memory/", memory+"/dev/shm/", "-mindepth", "1", "-delete")),
			os.Rename(a.path(n.name+".silent"), a.path(n.name+".up")))
	}
	a.mu.Lock()
	defer a.mu.Unlock()
	for _, n := range nodes {
		n.downSince, n.silent = time.Time{}, false
	}
	return err
}

func changeLinks(commands string) error {
	cmd := exec.Command("ip", "-batch", "-")
	cmd.Stdin = strings.NewReader(commands)
	return complete(cmd)
}

// afflict multiplies the time of a step on a node. With 0, its ranks crash.
func (a *allocation) afflict(n *node, factor float64) error {
	n.bad = true
	next := a.path(n.name + ".next")
	return errors.Join(os.WriteFile(next, fmt.Appendln(nil, factor), 0o600), os.Rename(next, a.path(n.name+".trouble")))
}

// upWhere returns the nodes that are up, and that a test accepts.
func (a *allocation) upWhere(accept func(*node) bool) []*node {
	a.mu.Lock()
	defer a.mu.Unlock()
	return slices.DeleteFunc(slices.Clone(a.nodes), func(n *node) bool { return !n.downSince.IsZero() || !accept(n) })
}

// knownDown is the scheduler's view of a node. It hears at once of one that was killed.
func (a *allocation) knownDown(n *node, notice time.Duration) bool {
	a.mu.Lock()
	defer a.mu.Unlock()
	if n.silent {
		return time.Since(n.downSince) >= notice
	}
	return !n.downSince.IsZero()
}

// command prepares a program of the job's script, which runs on the first node.
func (a *allocation) command(ctx context.Context, args ...string) *exec.Cmd {
	enter := []string{"--target", fmt.Sprint(a.nodes[0].holder.Process.Pid), "--net", "--uts", "--mount", "--wdns=" + a.rig}
	cmd := exec.CommandContext(ctx, "nsenter", slices.Concat(enter, []string{"sh", "-c", `. ./profile.sh; exec "$@"`, "sh"}, args)...)
	cmd.Env = jobEnv(a.rig)
	return cmd
}

// release ends all that runs on the nodes, and empties their disks. They stay on the network, as they do at a site.
func (a *allocation) release() error {
	err := endProcesses(a.nodes)
	for _, n := range a.nodes {
		err = errors.Join(err, os.RemoveAll(filepath.Join(a.rig, "disks", n.name)))
	}
	return err
}

func names(nodes []*node) []string {
	all := make([]string, len(nodes))
	for i, n := range nodes {
		all[i] = n.name
	}
	return all
}

// complete runs a command to its end.
func complete(cmd *exec.Cmd) error {
	if out, err := cmd.CombinedOutput(); err != nil {
		return fmt.Errorf("%s: %w\n%s", strings.Join(cmd.Args, " "), err, out)
	}
	return nil
}
