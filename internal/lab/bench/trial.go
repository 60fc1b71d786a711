package bench

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"sync"
	"syscall"
	"time"

	"github.com/prometheus/procfs"

	"halyard.example/kedge/internal/control/rpc"
)

const (
	hangLimit = 20 * time.Minute
	// quietShare of a core is the most that an agent uses when it only drains.
	quietShare = 0.25
	// The limits are for agents that are never quiet. Touching new buffers has taken a virtual machine 35 s.
	startLimit  = 3 * time.Minute
	saveWindows = 8
)

// trial is one system's turn, on fresh nodes and an empty store. Every machine goes through the same calls.
// The first failure ends ctx, and from then on nothing waits.
type trial struct {
	*bench
	system
	ctx     context.Context
	fail    context.CancelCauseFunc
	running sync.WaitGroup

	dir, store      string
	env             []string
	nodes           []*node
	network, server *process
	clock           offset
	record          *Record
}

func (t *trial) check(err error) {
	if err != nil {
		t.fail(err)
	}
}

// meet waits for every machine, and returns the time on the first one's clock.
func (t *trial) meet() time.Duration {
	if err := context.Cause(t.ctx); err != nil {
		t.hosts.close() // so that the others fail too
	}
	at := t.hosts.max(float64(now() + t.clock.ahead))
	t.check(t.hosts.err)
	return time.Duration(at)
}

// drainRate is each node's share of the store's.
func (t *trial) drainRate() int64 {
	if t.has("undrained") {
		return 0
	}
	return t.Drain
}

func (b *bench) try(ctx context.Context, s system, turn int) (*Record, error) {
	ctx, cancel := context.WithTimeoutCause(ctx, hangLimit, errors.New("the trial hangs"))
	defer cancel()
	t := &trial{bench: b, system: s, dir: filepath.Join(b.Dir, "trial")}
	t.ctx, t.fail = context.WithCancelCause(ctx)
	t.record = &Record{System: s.name, Turn: turn, Host: b.Host, Hosts: max(1, len(b.Hosts)), Interval: intervalFor(b.Bytes),
		Figures: map[string]float64{}}
	if s.isKedge() && t.drainRate() > 0 {
		t.record.PackedShare, t.record.Rests = packedShare(b.Data), s.drainRests(ctx)
	}
	if b.WithoutAVX512 {
		t.env = append(t.env, withoutAVX512...)
	}
	if s.has("long-slices") {
		t.env = append(t.env, "KEDGE_TEST_LONG_SLICES=1")
	}
	t.clock = b.hosts.compareClocks()
	store := filepath.Join(cmp.Or(b.Store, t.dir), fmt.Sprint("kedge-bench-store-", int64(t.meet())))
	t.store = store
	t.check(t.makeDir(t.dir))
	t.check(t.layOut())
	t.openStore()
	if t.ctx.Err() == nil {
		t.check(t.measure())
	}
	t.meet()
	err := context.Cause(t.ctx)
	t.fail(nil)
	t.running.Wait()
	if b.hosts.max(0); b.hosts.first {
		err = errors.Join(err, os.RemoveAll(store))
	}
	defer syscall.Sync() // or the next trial pays for the deletion
	return t.record, errors.Join(err, os.RemoveAll(t.dir))
}

func (t *trial) measure() error {
	r, err := t.launch("first")
	if err != nil {
		return err
	}
	t.check(r.measureCosts())
	r.stop()
	if t.backend == "floor" || t.ctx.Err() != nil {
		return context.Cause(t.ctx)
	}
	if err := t.restore("second", figureRestore, nil); err != nil || !t.LoseNode {
		return err
	}
	var lost []*node
	if t.Host == t.jobHosts()-1 {
		lost = t.nodes[t.Nodes-1:]
	}
	return t.restore("third", figureRecovery, lost)
}

// measureCosts has the job step alone, beside idle agents, through a checkpoint that goes to the store, through its drain,
// and through more checkpoints while that drain goes on.
func (r *ranks) measureCosts() error {
	r.order(orderFill)
	syscall.Sync()
	switches, err := traceSwitches(r.ctx, r.cores)
	if err != nil {
		return err
	}
	defer switches.stop()
	figures := r.record.Figures
	r.record.Alone = r.watch(r.Window)

	r.startAgents(r.nodes)
	r.order(orderOpen)
	opened := r.meet()
	if quiet := r.settle(startLimit); r.isKedge() {
		figures[figureStart] = max(0, quiet-opened-r.Window/2).Round(time.Second).Seconds()
	}
	before := r.agentSeconds()
	r.record.Idle = r.watch(cmp.Or(r.Idle, r.Window))
	figures[figureIdleCore] = 100 * r.hosts.sum(r.rate(r.record.Idle, before, r.agentSeconds())) / float64(r.allNodes())

	r.record.First = r.save()
	before = r.storeWritten()
	r.record.Drain = r.watch(2 * r.Window)
	if written := r.hosts.sum(r.rate(r.record.Drain, before, r.storeWritten())); r.drainRate() > 0 && r.isKedge() {
		figures[figureStoreShare] = 100 * written / float64(r.drainRate()) / float64(r.allNodes())
	}
	for range r.WarmUp {
		r.save()
	}
	for range r.Checkpoints {
		r.record.Saves = append(r.record.Saves, r.save())
	}
	figures[figureMemory] = r.hosts.sum(r.memoryHeld()) / r.stateBytes()

	r.order(orderDump)
	after := r.hosts.compareClocks()
	if doubt := r.hosts.max(max(r.clock.doubt, after.doubt).Seconds()); r.manyHosts() {
		figures[figureClockDoubt] = 1000 * doubt
	}
	if r.ctx.Err() != nil {
		return context.Cause(r.ctx)
	}
	return r.collect(switches.stop(), between(r.clock, after))
}

// watch lets the job step undisturbed.
func (t *trial) watch(d time.Duration) Span {
	from := t.meet()
	rpc.Sleep(t.ctx, from+d-t.clock.ahead-now())
	t.check(context.Cause(t.ctx))
	return Span{from, from + d}
}

func (*trial) rate(s Span, before, after float64) float64 {
	return (after - before) / (s.To - s.From).Seconds()
}

// settle lets the job step until the agents have been quiet for half a window, and returns that time.
func (t *trial) settle(limit time.Duration) (at time.Duration) {
	piece := min(time.Second, t.Window/2)
	for quiet, all := time.Duration(0), time.Duration(0); quiet < t.Window/2 && all < limit; all += piece {
		before := t.agentSeconds()
		s := t.watch(piece)
		if at, quiet = s.To, quiet+piece; t.hosts.sum(t.rate(s, before, t.agentSeconds())) > quietShare*float64(t.allNodes()) {
			quiet = 0
		}
	}
	return at
}

// save takes a checkpoint of fresh data. Work that goes on after it is saved belongs to it.
func (r *ranks) save() Save {
	r.order(orderRewrite)
	before := r.agentSeconds()
	r.order(orderCheckpoint)
	s := Save{Pause: r.most(took), Span: Span{From: r.latest(ended)}}
	r.await(func(s *slot) bool { return s.saved.Load() != 0 })
	s.ToSaved = r.most(func(s *slot) int64 { return s.saved.Load() - s.began.Load() })
	s.To = r.settle(saveWindows * r.Window)
	s.AgentSeconds = r.hosts.sum(r.agentSeconds()-before) / (r.stateBytes() / (1 << 30))
	return s
}

// restore times a new run from the start of any lost node's replacement until every rank can step, and checks every word.
func (t *trial) restore(run, figure string, lost []*node) error {
	for _, n := range lost {
		t.wipe(n)
	}
	r, err := t.launch(run)
	if err != nil {
		return err
	}
	defer r.stop()
	r.order(0) // the state is allocated
	began, before := t.meet(), t.received(lost)
	t.startAgents(lost)
	r.order(orderOpen)
	t.record.Figures[figure] = (r.latest(ended) - began - r.notice()).Seconds()
	if len(lost) > 0 && t.Link > 0 {
		t.record.Figures[figureTransfer] = (t.received(lost) - before) / float64(t.Link) / float64(t.Ranks)
	}
	for i := range r.slots {
		if got, want := r.slots[i].checkpoints.Load(), 1+t.WarmUp+t.Checkpoints; int(got) != want {
			return fmt.Errorf("the restore gave checkpoint %d, not %d", got, want)
		}
	}
	r.order(orderCheck)
	return nil
}

// total adds up a figure of processes.
func total(t *trial, pids []int, of func(procfs.Proc) (float64, error)) (sum float64) {
	for _, pid := range pids {
		process, err := procfs.NewProc(pid)
		if t.check(err); err == nil {
			value, err := of(process)
			t.check(err)
			sum += value
		}
	}
	return sum
}

func (t *trial) agents() (pids []int) {
	for _, n := range t.nodes {
		if n.agent != nil {
			pids = append(pids, n.agent.pid)
		}
	}
	return pids
}

func (t *trial) agentSeconds() (seconds float64) {
	for _, pid := range t.agents() {
		seconds += readClock(int32(^pid<<3 | 2)).Seconds() // as clock_getcpuclockid makes it
	}
	return seconds
}

// storeWritten is the size of this machine's part of the store.
func (t *trial) storeWritten() float64 {
	switch {
	case t.server != nil:
		return sizeOf(filepath.Join(t.dir, "store"))
	case len(t.servers()) == 0 && t.hosts.first:
		return sizeOf(t.store)
	}
	return 0
}

// sizeOf leaves out the holes of sparse files.
func sizeOf(dir string) (bytes float64) {
	_ = filepath.Walk(dir, func(_ string, info fs.FileInfo, _ error) error {
		if info != nil { // or it has just been deleted
			bytes += 512 * float64(info.Sys().(*syscall.Stat_t).Blocks)
		}
		return nil
	})
	return bytes
}

// received is what has come over these nodes' shaped links.
func (t *trial) received(nodes []*node) (bytes float64) {
	for _, n := range nodes {
		if n.holder != nil {
			bytes += total(t, []int{n.holder.pid}, func(p procfs.Proc) (float64, error) {
				devices, err := p.NetDev()
				return float64(devices["eth0"].RxBytes), err
			})
		}
	}
	return bytes
}

// memoryHeld is the most that Kedge's agents have had resident, or what another library's files take in memory now.
func (t *trial) memoryHeld() float64 {
	bytes := total(t, t.agents(), func(p procfs.Proc) (float64, error) {
		status, err := p.NewStatus()
		return float64(status.VmHWM), err
	})
	for _, n := range t.nodes {
		if t.mpi && t.Diskless {
			bytes += sizeOf(t.cache(n))
		}
	}
	return bytes
}
