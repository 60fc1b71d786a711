package chaos

import (
	"bufio"
	"cmp"
	"context"
	"fmt"
	"os"
	"slices"
	"strings"
	"sync"
	"syscall"
	"time"

	"halyard.example/kedge/client"
	"halyard.example/kedge/internal/lab/history"
	"halyard.example/kedge/internal/launch/local"
)

// job is one run of recording ranks, as their launcher sees it.
type job struct {
	run   string
	nodes []int // by rank
	ranks []*os.Process
	gone  []chan struct{}

	mu      sync.Mutex
	killed  map[int]history.Time // by rank
	heard   heard
	changed chan struct{} // closed and replaced at each change
}

// heard is what a run's ranks have printed.
type heard struct {
	probed, started, finished, exited int // numbers of ranks
	from, saved, durable              client.Info
	called                            int64 // the highest step
	skip                              string
	failure                           string // the first rank's to fail
}

func (j *job) update(change func(*heard)) {
	j.mu.Lock()
	defer j.mu.Unlock()
	change(&j.heard)
	close(j.changed)
	j.changed = make(chan struct{})
}

func (j *job) now() heard {
	j.mu.Lock()
	defer j.mu.Unlock()
	return j.heard
}

func (j *job) await(ctx context.Context, done func(heard) bool) (heard, error) {
	for {
		j.mu.Lock()
		h, changed := j.heard, j.changed
		j.mu.Unlock()
		if done(h) {
			return h, nil
		}
		select {
		case <-changed:
		case <-ctx.Done():
			return h, fmt.Errorf("run %s is at %+v", j.run, h)
		}
	}
}

func (h *heard) hear(line string) {
	var what history.Op
	var info client.Info
	if _, err := fmt.Sscan(line, &what, &info.ID, &info.Step); err != nil {
		h.failure = cmp.Or(h.failure, line)
		return
	}
	switch what {
	case history.Probe:
		h.probed++
		if info.ID == 0 {
			h.started++
		}
	case history.Restore:
		h.started, h.from = h.started+1, info
	case calling:
		h.called = max(h.called, info.Step)
	case history.Saved:
		h.saved = later(h.saved, info)
	case history.Durable:
		h.durable = later(h.durable, info)
	case history.Skip:
		h.skip = line
	case history.Final:
		h.finished++
	}
}

func later(a, b client.Info) client.Info {
	if b.Step > a.Step {
		return b
	}
	return a
}

// kill ends the ranks on the chosen nodes.
func (j *job) kill(record *history.Recorder, on func(node int) bool) {
	for rank, process := range j.ranks {
		if on(j.nodes[rank]) {
			j.mu.Lock()
			if process.Kill() == nil { // it may have ended already
				j.killed[rank] = record.Now()
			}
			j.mu.Unlock()
		}
	}
	for rank, gone := range j.gone {
		if on(j.nodes[rank]) {
			<-gone
		}
	}
}

// stop ends every rank that a launcher could reach. Those on frozen or cut-off nodes live on.
func (r *runner) stop() {
	for _, j := range r.jobs {
		reachable := func(node int) bool { return !r.unusable[node] }
		if slices.ContainsFunc(j.nodes, reachable) {
			r.record.Note(history.Event{Op: history.Stop, Note: j.run})
		}
		j.kill(r.record, reachable)
	}
	r.jobs = slices.DeleteFunc(r.jobs, func(j *job) bool { return j.now().exited == len(j.ranks) })
}

// launch starts a new run on the usable nodes, and leaves older runs as they are.
// Half of the time the ranks move, so that shards come from other nodes.
func (r *runner) launch(flags func(rank int) []string) *job {
	usable := slices.DeleteFunc(slices.Clone(r.nodes), func(node int) bool { return r.unusable[node] })
	if len(usable) == 0 {
		usable = r.nodes
	}
	if r.reshards {
		anyLayout(r)
	}
	r.launches++
	j := &job{run: fmt.Sprint("r", r.launches), killed: map[int]history.Time{}, changed: make(chan struct{})}
	r.job, r.jobs = j, append(r.jobs, j)
	rotate := r.rand.IntN(2) * r.rand.IntN(len(usable))
	for rank := range r.ranks {
		node := usable[(rank*len(usable)/r.ranks+rotate)%len(usable)]
		args := []string{"--run", j.run, "--rank", fmt.Sprint(rank), "--size", fmt.Sprint(r.ranks), "--history", historyPath(r.Dir),
			"--node", local.NodeName(node), "--bytes", fmt.Sprint(r.bytes), "--pace", r.pace.String(), "--mode", rankMode(rank), "--outputs", r.outputs,
			"--grid", fmt.Sprint(r.gridLayout), "--nans-from", fmt.Sprint(r.nansFrom), fmt.Sprint("--spin=", r.fullNodes), fmt.Sprint("--smooth=", r.smooth), fmt.Sprint("--even=", r.even),
			fmt.Sprint("--by-value=", r.byValue)}
		if flags != nil {
			args = append(args, flags(rank)...)
		}
		r.must(r.startRank(j, rank, node, args))
	}
	return j
}

// rankMode insists on cow where it can be had, since auto may prefer to copy small shards.
func rankMode(rank int) string {
	if rank%4 == 0 && privileged() {
		return "cow"
	}
	return "mixed"
}

func (r *runner) startRank(j *job, rank, node int, args []string) error {
	reader, writer, err := os.Pipe()
	if err != nil {
		return err
	}
	defer writer.Close()
	cmd := r.cluster.Command(r.ctx, node, r.cluster.Binary(), append([]string{"chaos", "rank"}, args...)...)
	cmd.Stdout, cmd.Stderr, cmd.Env = writer, writer, append(cmd.Env, "GOMAXPROCS=2", "GORACE=atexit_sleep_ms=0")
	if err := r.cluster.StartRank(node, cmd); err != nil {
		return err
	}
	gone := make(chan struct{})
	j.nodes, j.ranks, j.gone = append(j.nodes, node), append(j.ranks, cmd.Process), append(j.gone, gone)
	go func() {
		defer close(gone)
		defer reader.Close()
		var crash strings.Builder
		for lines := bufio.NewScanner(reader); lines.Scan(); {
			if crash.Len() > 0 || crashLine.Match(lines.Bytes()) {
				fmt.Fprintln(&crash, lines.Text())
			}
			j.update(func(h *heard) { h.hear(lines.Text()) })
		}
		_ = cmd.Wait() // the rank has printed its error
		if status := cmd.ProcessState.Sys().(syscall.WaitStatus); crash.Len() > 0 || status.Signaled() && status.Signal() != syscall.SIGKILL {
			r.record.Note(history.Event{Op: history.Crash, Run: j.run, Rank: rank, Error: fmt.Sprintln(cmd.ProcessState) + crash.String()})
		}
		j.mu.Lock()
		now := r.record.Now()
		r.record.Write(history.Event{Op: history.Exit, Run: j.run, Rank: rank, Call: cmp.Or(j.killed[rank], now), Return: now})
		j.mu.Unlock()
		j.update(func(h *heard) { h.exited++ })
	}()
	return nil
}

// relaunch replaces the current run.
func (r *runner) relaunch(flags ...string) *job {
	r.stop()
	return r.launch(func(int) []string { return flags })
}

// until waits for the current run to bring done about. Like a launcher, it starts a new run whenever a rank ends.
func (r *runner) until(what string, since history.Time, done func(*job, heard) bool) (h heard) {
	r.owed(what, since, func(ctx context.Context) (err error) {
		failure := ""
		for {
			j := r.job
			if h, err = j.await(ctx, func(h heard) bool { return done(j, h) || h.exited > 0 }); done(j, h) {
				return nil
			}
			if failure = cmp.Or(h.failure, failure); err != nil || ctx.Err() != nil {
				return fmt.Errorf("%w; the last failure was %q", cmp.Or(err, ctx.Err()), failure)
			}
			if h.failure != "" {
				r.sleep(100 * time.Millisecond)
			}
			r.relaunch()
		}
	})
	return h
}

// restored relaunches, and waits until every rank has its state.
func (r *runner) restored() heard {
	r.relaunch()
	return r.until("a restore", 0, func(_ *job, h heard) bool { return h.started == r.ranks })
}

// saving waits until a checkpoint that is not yet taken has been saved.
func (r *runner) saving() { r.savingSince("a save", 0) }

func (r *runner) savingSince(what string, since history.Time) {
	old, called := r.job, r.job.now().called
	r.until(what, since, func(j *job, h heard) bool { return h.saved.ID != 0 && (j != old || h.saved.Step > called) })
}

// ended waits for every rank of a run to exit.
func (r *runner) ended(what string, j *job) (h heard) {
	r.owed(what, 0, func(ctx context.Context) (err error) {
		h, err = j.await(ctx, func(h heard) bool { return h.exited == len(j.ranks) })
		return err
	})
	return h
}

// steps runs the job for n steps to its end, and waits for each checkpoint.
func (r *runner) steps(n int) heard {
	h := r.ended("the end of a run", r.relaunch("--steps", fmt.Sprint(n), "--pace", "0", "--lockstep"))
	r.expect(h.finished == r.ranks, "a run with no fault to finish", fmt.Sprintf("%+v", h))
	return h
}

// conclude ends the job, and records what a run with no checkpoints and no faults ends with.
func (r *runner) conclude() {
	last := r.steps(2).called + 1
	if r.gridLayout != 0 {
		readArrays(r) // each restore was judged cell by cell
		return
	}
	var ranks sync.WaitGroup
	for rank := range r.ranks {
		bytes := r.bytes
		if !r.even {
			bytes = shardBytes(bytes, rank)
		}
		m, err := newModel(rank, bytes, r.smooth)
		r.must(err)
		ranks.Go(func() {
			defer m.close()
			for step := range last {
				m.advance(step + 1)
			}
			r.record.Note(history.Event{Op: history.Reference, Rank: rank, Step: last, Digest: m.state()})
		})
	}
	ranks.Wait()
}
