package bench

import (
	"bytes"
	"context"
	"fmt"
	"math/big"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"time"

	"halyard.example/kedge/internal/control/rpc"
	"halyard.example/kedge/internal/node/affinity"
)

const (
	nobody = 65534 // runs the job in place of root
	racks  = 4
	poll   = 10 * time.Millisecond
)

// withoutAVX512 turns it off in Go's runtime, in x/sys/cpu and in glibc.
var withoutAVX512 = []string{
	"GODEBUG=cpu.avx512f=off,cpu.avx512bw=off,cpu.avx512vl=off",
	"GLIBC_TUNABLES=glibc.cpu.hwcaps=-AVX512F,-AVX512BW,-AVX512VL,-AVX512DQ,-AVX512CD",
}

// node is a share of this machine.
type node struct {
	index   int // in the job
	cores   affinity.Cores
	address string
	holder  *process // of its namespaces, if it has any
	agent   *process
}

type process struct {
	pid  int
	stop func()
}

// await polls until done.
func await(ctx context.Context, done func() bool) error {
	for !done() {
		if !rpc.Sleep(ctx, poll) {
			return context.Cause(ctx)
		}
	}
	return nil
}

// start runs a command until it is stopped or the trial ends. If it ends by itself, the trial fails.
func (t *trial) start(what string, env []string, args ...string) *process {
	ctx, cancel := context.WithCancel(t.ctx)
	cmd := exec.CommandContext(ctx, args[0], args[1:]...)
	var log bytes.Buffer
	cmd.Env, cmd.Dir, cmd.Stdout, cmd.Stderr = slices.Concat(os.Environ(), t.env, env), t.dir, &log, &log
	cmd.SysProcAttr, cmd.WaitDelay = &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL}, time.Second
	ended := make(chan struct{})
	p := &process{stop: func() { cancel(); <-ended }}
	err := cmd.Start()
	if err == nil {
		p.pid = cmd.Process.Pid
	}
	t.running.Go(func() {
		defer close(ended)
		if err == nil {
			err = cmd.Wait()
		}
		if ctx.Err() == nil {
			t.fail(fmt.Errorf("%s ended (%w):\n%s", what, err, log.Bytes()[max(0, log.Len()-2000):]))
		}
	})
	return p
}

// on returns the words that run a command on a node.
func (n *node) on() []string {
	words := []string{"taskset", "--cpu-list", n.cores.String()}
	if n.holder != nil {
		words = append(words, "nsenter", "--net", "--uts", "--mount", "--target", fmt.Sprint(n.holder.pid))
	}
	return words
}

// dropsRoot is false for cow, which few sites grant to other users.
func (t *trial) dropsRoot() bool { return os.Geteuid() == 0 && !t.has("cow") }

// asUser returns the words that run a command with no privilege.
func (t *trial) asUser() []string {
	if !t.dropsRoot() {
		return nil
	}
	return []string{"setpriv", fmt.Sprint("--reuid=", nobody), fmt.Sprint("--regid=", nobody), "--clear-groups", "--pdeathsig=KILL"}
}

// makeDir makes a directory for the job's user.
func (t *trial) makeDir(path string) error {
	if err := os.MkdirAll(path, 0o755); err != nil || !t.dropsRoot() {
		return err
	}
	return os.Chown(path, nobody, nobody)
}

func (t *trial) path(name string, n *node) string {
	return filepath.Join(t.dir, fmt.Sprint(name, n.index))
}

// address is where other nodes reach a node.
func (t *trial) address(node int) string {
	switch {
	case t.manyHosts():
		return t.Hosts[node/t.Nodes]
	case t.apart():
		return fmt.Sprint("192.0.2.", node+1)
	}
	return "127.0.0.1"
}

// apart reports whether nodes have namespaces. If one system needs them, all get them.
func (b *bench) apart() bool {
	return b.Link > 0 || slices.ContainsFunc(b.systems, func(s system) bool { return s.mpi })
}

// layOut makes this machine's nodes.
func (t *trial) layOut() error {
	for i, cores := range t.nodeCores {
		index := t.Host*t.Nodes + i
		t.nodes = append(t.nodes, &node{index: index, cores: cores, address: t.address(index)})
		t.check(t.makeDir(t.path("disk", t.nodes[i])))
	}
	if !t.apart() {
		return nil
	}
	t.network = t.hold("true")
	args := []string{"sh", "job/network.sh", fmt.Sprint(t.Link * int64(t.Ranks)), fmt.Sprint(t.network.pid, ":", mask(t.freeCores))}
	for _, n := range t.nodes {
		n.holder = t.hold(fmt.Sprint("hostname node", n.index, t.mounts(n)))
		var receivers affinity.Cores
		if t.ReceiveOnRanks {
			receivers = n.cores
		}
		args = append(args, fmt.Sprint(n.holder.pid, ":", mask(receivers)))
	}
	return complete(t.ctx, t.Dir, args...)
}

// mounts gives another library what it expects: a /dev/shm for each node, and a cache with one name on all.
func (t *trial) mounts(n *node) string {
	if !t.mpi {
		return ""
	}
	cache := "-t tmpfs -o huge=always tmpfs"
	if !t.Diskless {
		cache = fmt.Sprint("--bind disk", n.index)
	} else if t.has("small-pages") {
		cache = "-t tmpfs -o huge=never tmpfs"
	}
	return "; mkdir -p shm cache; mount --bind /dev/shm shm; mount -t tmpfs tmpfs /dev/shm; mount " + cache + " cache"
}

// hold starts a process that sets up new namespaces. They end with it.
func (t *trial) hold(setUp string) *process {
	p := t.start("a node's set-up", nil, "unshare", "--net", "--uts", "--mount", "sh", "-ec", setUp+"; exec sleep infinity")
	t.check(await(t.ctx, func() bool { return processName(p.pid) == "sleep" }))
	return p
}

func processName(pid int) string {
	name, _ := os.ReadFile(fmt.Sprintf("/proc/%d/comm", pid))
	return strings.TrimSpace(string(name))
}

// mask writes cores as sysfs takes them: in hexadecimal, with a comma after every 32 bits.
func mask(cores affinity.Cores) string {
	var bits big.Int
	for _, core := range cores {
		bits.SetBit(&bits, core, 1)
	}
	text := bits.Text(16)
	for at := len(text) - 8; at > 0; at -= 8 {
		text = text[:at] + "," + text[at:]
	}
	return text
}

func (t *trial) reach(network, address string) {
	conn, err := dial(t.ctx, network, address)
	if t.check(err); err == nil {
		conn.Close()
	}
}

// startAgents starts Kedge's, with default settings. A directory has no rate of its own, so the agents hold the store's.
func (t *trial) startAgents(nodes []*node) {
	if !t.isKedge() {
		return
	}
	for _, n := range nodes {
		args := []string{t.kedge(), "agent", "--store", t.store, "--dir", t.path("disk", n), "--socket", t.path("socket", n),
			"--name", fmt.Sprint("node", n.index), "--domain", fmt.Sprint("rack", n.index%racks), "--nodes", fmt.Sprint(t.allNodes())}
		if t.manyHosts() {
			args = append(args, "--listen", hostPort("", t.jobPort()+2*n.index), "--advertise", n.address)
		} else {
			args = append(args, "--listen", hostPort(n.address, 0))
		}
		if t.eachServes() { // a server's rate goes unused while its own nodes wait for a slot
			args = append(args, "--store-slots", fmt.Sprint(t.allNodes()))
		}
		if len(t.servers()) == 0 || t.has("undrained") {
			args = append(args, "--drain-rate", fmt.Sprint(max(1000, t.drainRate()*int64(t.allNodes())), "B/s"))
		}
		if t.Diskless {
			args = append(args, "--diskless")
		}
		if t.has("plain") {
			args = append(args, "--wire", "plain")
		}
		n.agent = t.start(fmt.Sprint("the agent of node ", n.index), nil, slices.Concat(n.on(), t.asUser(), args, t.AgentArgs)...)
	}
	for _, n := range nodes {
		t.reach("unix", t.path("socket", n))
	}
}

// cache is where the driver finds another library's files.
func (t *trial) cache(n *node) string {
	return fmt.Sprint("/proc/", n.holder.pid, "/root", t.dir, "/cache")
}

// wipe destroys all that a node holds.
func (t *trial) wipe(n *node) {
	dirs := []string{t.path("disk", n)}
	if t.isKedge() {
		n.agent.stop()
	} else if t.mpi {
		dirs = []string{t.cache(n), fmt.Sprint("/proc/", n.holder.pid, "/root/dev/shm")}
	}
	for _, dir := range dirs {
		t.check(complete(t.ctx, "/", "find", dir+"/", "-mindepth", "1", "-delete"))
	}
}
