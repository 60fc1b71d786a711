package chaos

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"time"

	"golang.org/x/sys/unix"
	"google.golang.org/protobuf/encoding/protojson"

	"halyard.example/kedge/internal/format/pb"
	"halyard.example/kedge/internal/lab/history"
	"halyard.example/kedge/internal/launch/local"
)

// patience is how long the service has for anything that it owes.
const patience = time.Minute

// runner plays one scenario. Its script runs on one goroutine, and a step that
// cannot be done ends the script through must.
type runner struct {
	Config
	scenario
	ctx    context.Context
	rand   *rand.Rand
	record *history.Recorder
	racks  [][]int // the nodes of each
	nodes  []int

	job      *job   // the newest run
	jobs     []*job // those that may still have ranks
	launches int
	nansFrom int64 // the step at which the model blows up

	open     []history.Event // faults that have not ended
	undo     []func()
	unusable map[int]bool // nodes on which a launcher would put no rank
	cuts     int
	planted  map[string]bool
	inner    map[string][]string // file systems within a disk's
	failures int

	watching context.Context // ends with the script
	watchers sync.WaitGroup

	mu      sync.RWMutex // the script holds it to change these, and to take a disk away
	cluster *local.Cluster
	dead    map[int]bool // agents that the script has killed
}

// stopScript is the panic by which must ends a script.
type stopScript struct{ error }

func (r *runner) must(err error) {
	if err != nil {
		panic(stopScript{err})
	}
}

// play runs the scenario in this process, which must be a new sandbox.
func (r *runner) play(ctx context.Context) (err error) {
	for _, size := range r.layout {
		first := len(r.nodes)
		for range size {
			r.nodes = append(r.nodes, len(r.nodes))
		}
		r.racks = append(r.racks, slices.Clone(r.nodes[first:]))
	}
	r.ctx, r.unusable, r.dead, r.planted = ctx, map[int]bool{}, map[int]bool{}, map[string]bool{}
	if err := furnish(len(r.nodes), r.linkRate); err != nil {
		return err
	}
	if r.record, err = history.Append(historyPath(r.Dir)); err != nil {
		return err
	}
	watching, stopWatching := context.WithCancel(ctx)
	r.watching = watching
	defer func() {
		stopped := recover()
		if stop, ok := stopped.(stopScript); ok {
			err = stop.error
		} else if stopped != nil {
			panic(stopped)
		}
		stopWatching()
		r.watchers.Wait()
		err = errors.Join(err, r.finish(err != nil), r.record.Close())
	}()

	for rack, nodes := range r.racks {
		for _, node := range nodes {
			r.record.Note(history.Event{Op: history.Node, Node: local.NodeName(node), Domain: r.domain(rack), Diskless: r.diskless})
		}
	}
	if privileged() {
		for _, dir := range r.disks() {
			r.must(makeDisk(dir, r.imageBytes))
		}
	}
	r.up()
	r.plant()
	crashed := map[int]bool{}
	r.watch(500*time.Millisecond, func(context.Context) func() { return func() { sample(r, crashed) } })
	if !r.unlisted {
		r.watch(150*time.Millisecond, r.lister)
	}
	r.watch(250*time.Millisecond, r.onlooker)
	r.script(r)
	findPlanted(r, "")
	return nil
}

func historyPath(dir string) string { return filepath.Join(dir, "history.jsonl") }

func (r *runner) disk(node int) string { return filepath.Join(r.Dir, local.NodeName(node)) }
func (r *runner) storeDir() string     { return filepath.Join(r.Dir, "store") }

// disks returns the store's directory and every node's.
func (r *runner) disks() []string {
	dirs := []string{r.storeDir()}
	for _, node := range r.nodes {
		dirs = append(dirs, r.disk(node))
	}
	return dirs
}

func (r *runner) allocation() local.Config {
	config := local.Config{
		Dir: r.Dir, RackSizes: r.layout, Diskless: r.diskless, Keep: r.keep, Attached: true,
		RestoreWait: 3 * time.Second, AgentArgs: r.flags,
		PlainStore: r.plainStore, StoreHost: storeIP,
		Customize: func(node *local.Node) {
			node.Prefix, node.Listen = inNode(node.Index), fmt.Sprint(nodeIP(node.Index), ":", controlPort)
			node.Env, node.Args = []string{"GOMAXPROCS=2"}, r.placeFlags(node.Index)
			if r.fullNodes {
				node.Prefix = append(node.Prefix, "taskset", "--cpu-list", r.coresOf(node.Index).String())
			}
			if r.ownFiles {
				node.Prefix = append(node.Prefix, withOwnFiles(r, node.Index)...)
			}
		},
	}
	if !r.defaultCaps {
		config.Memory = fmt.Sprint(r.memory)
	}
	if !r.defaultCaps && !r.diskless {
		config.Disk = fmt.Sprint(r.diskCap)
	}
	if !r.plainStore {
		config.StoreRate = "40MB/s" // slow enough that a drain is nearly always under way
	}
	return config
}

// up starts a new allocation on the disks as they are.
func (r *runner) up() {
	cluster, err := local.Up(r.ctx, r.allocation())
	r.must(err)
	r.mu.Lock()
	defer r.mu.Unlock()
	r.cluster = cluster
	clear(r.dead)
}

// finish looks for crashes and stops everything. After a failure it first saves
// what tells why: the leader's status, every agent's goroutines and the files.
func (r *runner) finish(failed bool) (err error) {
	if r.cluster == nil {
		return nil
	}
	for _, j := range r.jobs {
		j.kill(r.record, func(int) bool { return true })
	}
	err = scanLogs(r)
	if failed && r.ctx.Err() == nil {
		ctx, cancel := context.WithTimeout(r.ctx, 3*time.Second)
		defer cancel()
		status, _ := r.cluster.Status(ctx)
		err = errors.Join(err, os.WriteFile(r.cluster.LogPath("status"), []byte(protojson.Format(status)), 0o600),
			tool("", append(append([]string{"find"}, r.disks()...), "-ignore_readdir_race", "-fls", r.cluster.LogPath("files"))...))
		for _, node := range r.nodes {
			err = errors.Join(err, r.cluster.SignalAgent(node, unix.SIGQUIT))
		}
		time.Sleep(300 * time.Millisecond)
	}
	return errors.Join(err, r.cluster.Kill("all"), r.cluster.Down())
}

// errStuck ends a script whose history already holds the violation.
var errStuck = errors.New("the scenario could not go on")

// owed records that the service must bring something about, and how long that took.
func (r *runner) owed(what string, since history.Time, wait func(context.Context) error) {
	ctx, cancel := context.WithTimeout(r.ctx, patience)
	defer cancel()
	e := history.Event{Op: history.Await, Note: what, Call: cmp.Or(since, r.record.Now())}
	err := wait(ctx)
	r.must(r.ctx.Err())
	if err != nil {
		e.Error = err.Error()
	}
	r.record.End(e)
	if err != nil {
		r.must(errStuck)
	}
}

// expect is owed for what must be true already.
func (r *runner) expect(ok bool, what string, got any) {
	if !ok {
		r.owed(what, 0, func(context.Context) error { return fmt.Errorf("got %v", got) })
	}
}

// awaitStatus waits until obstacle finds nothing wrong with the leader's status.
func (r *runner) awaitStatus(what string, obstacle func(*pb.Status) string) (status *pb.Status) {
	r.owed(what, 0, func(ctx context.Context) error {
		for why := "no leader answers"; ; time.Sleep(20 * time.Millisecond) {
			answer, err := r.cluster.Do(ctx, &pb.Command{Verb: pb.Command_STATUS, Brief: true})
			if status = answer.GetStatus(); err == nil {
				if why = obstacle(status); why == "" {
					return nil
				}
			} else if ctx.Err() != nil {
				return fmt.Errorf("%s: %w", why, err)
			}
		}
	})
	return status
}

// settle waits until every node is back, the voters are in place, and each retained checkpoint has all its copies.
func (r *runner) settle() {
	r.owed("every node and voter back", 0, r.cluster.WaitReady)
	var asked history.Time
	next := r.record.Now()
	status := r.awaitStatus("repair", func(s *pb.Status) string {
		asked, next = next, r.record.Now()
		for _, k := range s.Checkpoints {
			if k.State != "lost" && !k.PassedOver && k.BundlesShort > 0 && k.BundlesUnreachable == 0 {
				return fmt.Sprint("copies are short: ", k)
			}
		}
		return s.Waiting
	})
	whole := slices.DeleteFunc(status.Checkpoints, func(k *pb.CheckpointInfo) bool { return k.BundlesShort+k.BundlesUnreachable > 0 })
	r.record.End(history.Event{Op: history.Repaired, Call: asked, Entries: entries(whole)})
}

// do sends an operator's command, and records it.
func (r *runner) do(ctx context.Context, op history.Op, command *pb.Command) error {
	e := history.Event{Op: op, ID: int64(command.Id)}
	if op == history.Rollback {
		e.From, e.ID = e.ID, 0
	}
	e = r.record.Begin(e)
	answer, err := r.cluster.Do(ctx, command)
	if made := answer.GetCheckpoints(); err != nil {
		e.Error = err.Error()
	} else if op == history.Rollback && len(made) > 0 {
		e.ID, e.Step = int64(made[len(made)-1].Id), made[len(made)-1].Step
	}
	r.record.End(e)
	return err
}

// command is do for a command that must succeed.
func (r *runner) command(op history.Op, verb pb.Command_Verb, id uint64) {
	r.owed(string(op), 0, func(ctx context.Context) error {
		return r.do(ctx, op, &pb.Command{Verb: verb, Id: id})
	})
}

// drain makes the newest checkpoint durable, and returns its ID.
func (r *runner) drain() (id uint64) {
	r.owed("a drain", 0, func(ctx context.Context) error {
		e := r.record.Begin(history.Event{Op: history.Drain})
		answer, err := r.cluster.Do(ctx, &pb.Command{Verb: pb.Command_DRAIN, Wait: true})
		if err == nil {
			r.record.End(e)
		}
		for _, k := range answer.GetCheckpoints() {
			id = k.Id
		}
		return cmp.Or(err, r.list(ctx, nil))
	})
	return id
}

func (r *runner) sleep(d time.Duration) {
	select {
	case <-time.After(d):
	case <-r.ctx.Done():
		r.must(r.ctx.Err())
	}
}

func (r *runner) upTo(d time.Duration) time.Duration { return time.Duration(r.rand.Int64N(int64(d))) }

func pick[T any](r *runner, from []T) T { return from[r.rand.IntN(len(from))] }

func names(nodes []int) (result []string) {
	for _, node := range nodes {
		result = append(result, local.NodeName(node))
	}
	return result
}

func (r *runner) except(nodes []int) []int {
	return slices.DeleteFunc(slices.Clone(r.nodes), func(node int) bool { return slices.Contains(nodes, node) })
}

// watch repeats some work beside the script, until that ends.
func (r *runner) watch(period time.Duration, newWork func(context.Context) func()) {
	work := newWork(r.watching)
	r.watchers.Go(func() {
		for tick := time.Tick(period); r.watching.Err() == nil; <-tick {
			work()
		}
	})
}
