package bench

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"syscall"
	"time"
	"unsafe"

	"github.com/kballard/go-shellquote"

	"halyard.example/kedge/internal/node/affinity"
)

// Orders, and the board on which they are given, are as in job/main.c.
const (
	orderFill = iota + 1
	orderOpen
	orderRewrite
	orderCheckpoint
	orderCheck
	orderDump
)

type boardHead struct {
	serial, order, notBefore atomic.Int64
	_                        [13]int64
}

type slot struct {
	_                                           [16]int64
	pid, done, began, ended, saved, checkpoints atomic.Int64
	_                                           [10]int64
}

// ranks are this machine's, in one run.
type ranks struct {
	*trial
	head  *boardHead
	slots []slot
	cores affinity.Cores
	stop  func()
}

// launch starts a run. Its ranks allocate their state and step, but do not yet fill it or open the library.
func (t *trial) launch(run string) (*ranks, error) {
	r := &ranks{trial: t}
	for _, n := range t.nodes {
		r.cores = append(r.cores, n.cores[:t.Ranks]...)
	}
	file, err := os.CreateTemp("/dev/shm", "kedge-bench-")
	if err != nil {
		return nil, err
	}
	defer os.Remove(file.Name())
	defer file.Close()
	size := int(unsafe.Sizeof(boardHead{})) + (len(r.cores)+1)*int(unsafe.Sizeof(slot{}))
	t.check(file.Truncate(int64(size)))
	if os.Geteuid() == 0 {
		t.check(file.Chown(nobody, nobody))
	}
	board, err := syscall.Mmap(int(file.Fd()), 0, size, syscall.PROT_READ|syscall.PROT_WRITE, syscall.MAP_SHARED)
	if err != nil {
		return nil, err
	}
	r.head = (*boardHead)(unsafe.Pointer(&board[0]))
	r.slots = unsafe.Slice((*slot)(unsafe.Pointer(&board[unsafe.Sizeof(boardHead{})])), len(r.cores))

	var started []*process
	env := r.settings(run)
	if t.mpi {
		started = append(started, r.mpirun(append(env, "BENCH_BOARD="+filepath.Join(t.dir, "shm", filepath.Base(file.Name())))))
	} else {
		for local := range r.cores {
			n, rank := t.nodes[local/t.Ranks], t.Host*len(r.cores)+local
			own := []string{"BENCH_BOARD=" + file.Name(), fmt.Sprint("BENCH_RANK=", rank), "KEDGE_SOCKET=" + t.path("socket", n)}
			started = append(started, t.start(fmt.Sprint("rank ", rank), slices.Concat(env, own), slices.Concat(n.on(), t.asUser(), []string{t.program})...))
		}
	}
	// Ranks are killed, as by a failure, so that no library tidies up for the next run.
	r.stop = func() {
		for _, p := range started {
			p.stop()
		}
		for i := range r.slots {
			if pid := int(r.slots[i].pid.Load()); t.mpi && pid > 0 {
				_ = syscall.Kill(pid, syscall.SIGKILL) // mpirun's daemon may have been quicker
			}
		}
		t.check(syscall.Munmap(board))
	}
	r.await(func(s *slot) bool { return s.pid.Load() != 0 })
	return r, nil
}

func (r *ranks) settings(run string) []string {
	var addresses []string
	for node := range r.allNodes() {
		addresses = append(addresses, r.address(node))
	}
	snapshot := "copy" // as under RDMA
	if r.has("cow") {
		snapshot = "cow"
	} else if r.has("deferred") {
		snapshot = "auto"
	}
	env := []string{"KEDGE_RUN=" + run, "KEDGE_SNAPSHOT=" + snapshot}
	for name, value := range map[string]any{
		"SIZE": r.allNodes() * r.Ranks, "NODE_RANKS": r.Ranks, "LOCALS": len(r.cores), "CORES": r.cores,
		"BYTES": r.Bytes, "SPREAD": r.Spread, "DATA": r.Data, "STEP_NS": int64(r.Step),
		"DIR": r.dir, "STORE": r.store, "CACHE": filepath.Join(r.dir, "cache"), "DRAIN_RATE": r.drainRate(),
		"ADDRESSES": strings.Join(addresses, ","), "PORT": r.jobPort(), "CLOCK_OFFSET": int64(r.clock.ahead),
	} {
		env = append(env, fmt.Sprint("BENCH_", name, "=", value))
	}
	if r.MemoryBound {
		env = append(env, "BENCH_MEMORY_BOUND=1")
	}
	if !r.manyHosts() && !r.apart() {
		env = append(env, "BENCH_LISTEN=127.0.0.1")
	}
	for _, variation := range r.chosen {
		env = append(env, "BENCH_"+strings.ToUpper(strings.ReplaceAll(variation, "-", "_"))+"=1")
	}
	return env
}

// mpirun runs in the switch's namespace, and reaches the nodes by a script in place of ssh.
func (r *ranks) mpirun(env []string) *process {
	script, hosts := "#!/bin/sh\nhost=$1\nshift\ncase $host in\n", []string{}
	for _, n := range r.nodes {
		script += fmt.Sprintf("%s) exec %s sh -c \"$*\";;\n", n.address, shellquote.Join(n.on()...))
		hosts = append(hosts, fmt.Sprint(n.address, ":", r.Ranks))
	}
	r.check(os.WriteFile(filepath.Join(r.dir, "enter"), []byte(script+"esac\n"), 0o700))
	for _, mca := range []string{
		"plm_rsh_agent=" + filepath.Join(r.dir, "enter"), "plm_rsh_no_tree_spawn=1", "routed=direct", "rtc=^hwloc",
		"pml=ob1", "btl=self,vader,tcp", "btl_tcp_if_include=eth0", "orte_tmpdir_base=" + r.dir,
	} {
		env = append(env, "OMPI_MCA_"+mca)
	}
	return r.start("mpirun", env, "nsenter", "--net", "--target", fmt.Sprint(r.network.pid),
		"mpirun", "--allow-run-as-root", "--bind-to", "none", "--host", strings.Join(hosts, ","), r.program)
}

func (r *ranks) await(done func(*slot) bool) {
	for i := range r.slots {
		r.check(await(r.ctx, func() bool { return done(&r.slots[i]) }))
	}
}

// order has every rank of the job do something between two steps, and waits until this machine's have.
func (r *ranks) order(order int64) {
	r.head.notBefore.Store(int64(r.meet() - r.clock.ahead + r.notice()))
	r.head.order.Store(order)
	serial := r.head.serial.Add(1)
	r.await(func(s *slot) bool { return s.done.Load() == serial })
}

// notice is long enough for an order to reach every machine.
func (r *ranks) notice() time.Duration {
	if !r.manyHosts() {
		return 0
	}
	return 100 * time.Millisecond
}

// most is the greatest of a time over the job's ranks.
func (r *ranks) most(of func(*slot) int64) time.Duration {
	var most int64
	for i := range r.slots {
		most = max(most, of(&r.slots[i]))
	}
	return time.Duration(r.hosts.max(float64(most)))
}

// latest is most for a moment, on the first machine's clock.
func (r *ranks) latest(of func(*slot) int64) time.Duration {
	return r.most(func(s *slot) int64 { return of(s) + int64(r.clock.ahead) })
}

func ended(s *slot) int64 { return s.ended.Load() }
func took(s *slot) int64  { return s.ended.Load() - s.began.Load() }
