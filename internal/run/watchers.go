package run

import (
	"context"
	"io"
	"os"
	"os/exec"
	"runtime"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	"halyard.example/kedge/internal/adapt/watched"
	"halyard.example/kedge/internal/base/errcode"
	"halyard.example/kedge/internal/base/topology"
	"halyard.example/kedge/internal/format/pb"
	"halyard.example/kedge/internal/launch/facts"
	"halyard.example/kedge/internal/launch/firststart"
	"halyard.example/kedge/internal/launch/process"
	"halyard.example/kedge/internal/launch/supervisor"
	"halyard.example/kedge/internal/launch/waits"
	"halyard.example/kedge/internal/ops/stored"
	"halyard.example/kedge/internal/run/script"
	"halyard.example/kedge/internal/store"
)

func (c *Config) watching() bool { return len(c.Watch.Restart) > 0 }

// watchers are the processes that are a watched program's ranks: one on each of its nodes.
type watchers struct {
	*process.Job
	nodes           []watched.Node
	orders, reports []io.Closer
	reading         bool // they have put the checkpoint back
}

// watchedSet is a set of restart files whose save has begun.
type watchedSet struct {
	step    int64
	written time.Time
}

const watchFailure = "--watch: "

// roster remembers a watched job's launches.
type roster struct {
	names       []string // of the nodes that have run the program
	hasRestored atomic.Bool
	wasKilled   atomic.Bool // a signal has ended the last launch's program, so no link was the cause
}

// note takes a launch, and reports whether it lacks a node that may still have ranks.
func (r *roster) note(p supervisor.Plan) bool {
	if len(r.names) == 0 && p.Renew {
		r.names = []string{""} // for those of an earlier `kedge run`
	}
	for _, node := range p.Nodes {
		r.names = append(r.names, node.Name)
	}
	slices.Sort(r.names)
	r.names = slices.Compact(r.names)
	return len(r.names) > len(p.Nodes)
}

func (r *roster) noteEnd(e supervisor.Exit) {
	const signalled = 128 // as a shell gives it
	hasGivenStatus := e.Code >= 0 && e.Code < signalled
	r.wasKilled.Store(!hasGivenStatus && !strings.HasPrefix(e.Failure, watchFailure))
}

// launchWatched returns a job that puts the checkpoint back, runs the program, and saves its sets.
func (s *site) launchWatched(p supervisor.Plan, env []string) *process.Job {
	lostNodes := s.roster.note(p)
	return process.Go(func(ctx context.Context, done func(supervisor.Exit)) {
		// A child gets its parent-death signal when the thread that started it ends.
		runtime.LockOSThread()
		defer runtime.UnlockOSThread()
		// At SIGTERM, srun would kill the watchers before they have given hidden outputs their names back.
		w := &watchers{Job: process.New(process.Options{Gentle: true, Trusted: lostNodes && s.inSlurm(), Orphaned: s.slurm.Adopter()})}
		defer w.stop()
		e := s.runWatched(ctx, w, p, env, lostNodes)
		s.roster.noteEnd(e)
		// A relaunch need not wait for watchers that only read. With a node lost, they take seconds to end.
		if e.Failure == "" || !w.reading {
			w.stop()
		}
		done(e)
	})
}

func (s *site) runWatched(ctx context.Context, w *watchers, p supervisor.Plan, env []string, lostNodes bool) supervisor.Exit {
	failed := func(err error) supervisor.Exit {
		final := slices.Contains([]errcode.Code{errcode.Invalid, errcode.Mismatch, errcode.Unsafe}, errcode.CodeOf(err))
		return supervisor.Exit{Failure: watchFailure + err.Error(), Code: -1, Final: final}
	}
	// No fence keeps the last launch's ranks from the files.
	if !s.slurm.AwaitOrphans(ctx, s.NodeWait) {
		return failed(errcode.New(errcode.Unsafe, "Slurm could not be told to end the last launch, whose ranks may still write; run again in a new allocation"))
	}
	if err := s.startWatchers(w, p, env); err != nil {
		return failed(err)
	}
	files, err := store.Open(s.Store)
	if err != nil {
		return failed(err)
	}
	defer files.Close()
	lookouts, ended := s.postLookouts(ctx, p, env), ctx.Done()
	session, err := watched.NewSession(ctx, watched.Config{Patterns: s.Watch, Run: p.Run, Store: s.Store, Files: files, Ranks: len(p.ByRank()),
		NodeWait: s.NodeWait, Nodes: w.nodes, Admit: s.admitSet, Elsewhere: lookouts.check, Turn: s.turn(), LostNodes: lostNodes,
		UsersTurn: !s.roster.hasRestored.Load(), AfterFinish: s.afterFinish,
		Unhidden: p.LastTry && !s.roster.wasKilled.Load(),
		Saving:   func(step int64, written time.Time) error { return s.noteSaving(ended, watchedSet{step, written}) },
		ReadRule: func(ctx context.Context) (string, error) { return stored.Rule(ctx, files) },
		Say:      func(text string) { s.emit(Event{Kind: "watch", Text: text}) }})
	if err != nil {
		return failed(err)
	}
	defer session.Leave(ctx.Done())
	restored, err := session.Restore(ctx)
	if err != nil {
		return failed(err)
	}
	w.reading = true
	s.roster.hasRestored.Store(true)
	s.localOutputs.Store(session.HasLocalOutputs())
	program, err := s.startProgram(p, slices.Concat(env, restored))
	if err != nil {
		return failed(err)
	}
	// The session is over by then: to end the program closes its files, finished or not.
	defer program.End()
	ctx, abandon := context.WithCancel(ctx)
	defer abandon()
	finished := make(chan struct{})
	go func() {
		if <-program.Exited(); program.Exit().Failure == "" {
			close(finished)
		} else {
			abandon()
		}
	}()
	err = session.Follow(ctx, finished)
	if s.takeRefusal() {
		return supervisor.Exit{Failure: script.ErrOutOfOrder.Error(), Code: -1}
	}
	if e := program.Exit(); e != nil && (e.Failure != "" || err == nil) {
		return *e
	}
	return failed(err)
}

// FirstSaveCueEnv names a file that a rehearsal waits for. It then kills a node, before the watched job has saved anything.
const FirstSaveCueEnv = "KEDGE_REHEARSAL_FIRST_SAVE_CUE"

// RehearsalStoreEnv tells the commands in a rehearsal which store is theirs.
const RehearsalStoreEnv = "KEDGE_REHEARSAL_STORE"

// turn counts the runs on a rehearsal's store as one, since the user changes no file between them.
func (s *site) turn() firststart.Turn {
	turn := s.slurm.Turn()
	turn.Launcher = os.Getenv(RehearsalStoreEnv)
	return turn
}

// noteSaving comes just before a set is committed.
func (s *site) noteSaving(ended <-chan struct{}, set watchedSet) error {
	if cue := os.Getenv(FirstSaveCueEnv); cue != "" {
		if err := os.WriteFile(cue, nil, 0o600); err != nil {
			return err
		}
		<-ended
		return context.Canceled
	}
	s.lastSet.Store(&set)
	return nil
}

func (s *site) startWatchers(w *watchers, p supervisor.Plan, env []string) error {
	defer w.Started()
	links := map[*pb.Hello]*watched.Link{}
	for _, nodes := range s.watcherGroups(p.Nodes) {
		link, err := s.startWatcher(w, nodes, env, s.Stderr)
		if err != nil {
			return err
		}
		for _, node := range nodes {
			links[node] = link
		}
	}
	ranks := map[*pb.Hello][]int{}
	for rank, node := range p.ByRank() {
		ranks[node] = append(ranks[node], rank)
	}
	for _, node := range p.Nodes {
		w.nodes = append(w.nodes, watched.Node{Name: s.watcherName(node), Socket: node.Socket, Ranks: ranks[node], Link: links[node]})
	}
	return nil
}

// startWatcher adds one command to w, which runs a watcher on each of the nodes.
func (s *site) startWatcher(w *watchers, nodes []*pb.Hello, env []string, stderr io.Writer) (*watched.Link, error) {
	cmd, start, err := s.watcherCommand(nodes, env)
	if err != nil {
		return nil, err
	}
	orders, err := cmd.StdinPipe()
	if err != nil {
		return nil, err
	}
	reports, written, err := os.Pipe()
	if err != nil {
		return nil, err
	}
	defer written.Close()
	w.orders, w.reports = append(w.orders, orders), append(w.reports, reports)
	cmd.Env, cmd.Stdout, cmd.Stderr = append(cmd.Environ(), env...), written, stderr
	return watched.NewLink(orders, reports), w.Add("a watcher", cmd, start)
}

// watcherGroups returns the nodes that each command serves. In Slurm, that is a step for each component.
func (s *site) watcherGroups(nodes []*pb.Hello) [][]*pb.Hello {
	if !s.inSlurm() {
		return slices.Collect(slices.Chunk(nodes, 1))
	}
	return s.slurm.Job().Groups(nodes)
}

// watcherName is one word, which a task of Slurm can tell by itself.
func (s *site) watcherName(node *pb.Hello) string {
	if s.inSlurm() {
		return node.Host
	}
	return strings.Join(strings.Fields(node.Name), "_")
}

func (s *site) watcherCommand(nodes []*pb.Hello, env []string) (*exec.Cmd, func() error, error) {
	if !s.inSlurm() {
		return s.onNode(nodes[0], env, []string{s.Kedge, "watcher", s.watcherName(nodes[0]), nodes[0].Socket})
	}
	hosts := facts.HostsOf(nodes)
	cmd := s.slurm.Job().OwnSrun(context.Background(), "kedge-watcher", hosts, "--kill-on-bad-exit=1", "--nodelist="+topology.Fold(hosts),
		"sh", "-c", `exec "$0" watcher "$SLURMD_NODENAME"`, s.Kedge)
	return cmd, cmd.Start, nil
}

// stop lets the watchers leave, which they do when their orders end.
func (w *watchers) stop() {
	for _, orders := range w.orders {
		orders.Close()
	}
	select {
	case <-w.Exited():
	case <-time.After(waits.TermGrace):
	}
	w.End()
	for _, reports := range w.reports {
		reports.Close()
	}
}
