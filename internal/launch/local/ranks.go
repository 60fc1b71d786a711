package local

import (
	"bytes"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"slices"
	"strings"
	"sync"
	"syscall"
	"time"

	"halyard.example/kedge/internal/base/errcode"
	"halyard.example/kedge/internal/base/rankenv"
)

// NodeOf returns the node on which a rank runs: ranks fill the working nodes in
// blocks, moved along by rotate.
func (c *Cluster) NodeOf(rank, size, rotate int) int {
	return slot(rank, size, rotate, c.layout.Config.Nodes)
}

func slot(rank, size, rotate, slots int) int {
	return (rank*slots/size + rotate%slots + slots) % slots
}

// place is NodeOf, over the nodes that a launcher has listed in KEDGE_NODES if it has.
func (c *Cluster) place(rank, size, rotate int) (int, error) {
	listed := os.Getenv("KEDGE_NODES")
	if listed == "" {
		return c.NodeOf(rank, size, rotate), nil
	}
	names := strings.Split(listed, ",")
	name := strings.TrimSpace(names[slot(rank, size, rotate, len(names))])
	node := slices.IndexFunc(c.Nodes(), func(n Node) bool { return n.Name == name })
	if node < 0 {
		return 0, errcode.New(errcode.Invalid, "KEDGE_NODES names %q, which this cluster does not have; correct or unset it", name)
	}
	return node, nil
}

// Env returns the variables that point a process at the cluster, through a node.
func (c *Cluster) Env(node int) []string {
	return []string{"KEDGE_STORE=" + c.Store(), "KEDGE_SOCKET=" + c.Socket(node), "KEDGE_LOCAL_DIR=" + c.Dir()}
}

// RankThreads is for the environment of a rank in Go: one thread computes, and one serves its sockets.
const RankThreads = "GOMAXPROCS=2"

// RankEnv returns the variables that make a process one rank of a run.
func RankEnv(run string, rank, size int) []string {
	return []string{"KEDGE_RUN=" + run, fmt.Sprint("KEDGE_RANK=", rank), fmt.Sprint("KEDGE_SIZE=", size)}
}

// Command prepares a program to run on a node, with this process's environment
// and Env. Start it with StartRank if the node's faults should reach it.
func (c *Cluster) Command(ctx context.Context, node int, program string, args ...string) *exec.Cmd {
	c.mu.Lock()
	argv := slices.Concat(c.layout.Nodes[node].Prefix, []string{program}, args)
	c.mu.Unlock()
	cmd := exec.CommandContext(ctx, argv[0], argv[1:]...)
	cmd.Env = append(os.Environ(), c.Env(node)...)
	return cmd
}

// StartRank starts cmd as a process of a node, which Kill, Freeze and Down then
// reach. The caller waits for it.
func (c *Cluster) StartRank(node int, cmd *exec.Cmd) error {
	return c.spawn(NodeName(node), roleRank, cmd)
}

// Exec replaces this process with argv, pointed at the cluster. Under a
// launcher, it becomes a process of the node that its rank belongs on.
func (c *Cluster) Exec(rotate int, argv []string) error {
	rank, size, err := rankenv.Get()
	if err != nil {
		return err
	}
	node, err := c.place(rank, max(size, 1), rotate)
	if err != nil {
		return err
	}
	cmd := c.Command(context.Background(), node, argv[0], argv[1:]...)
	if cmd.Err != nil {
		return errcode.New(errcode.Invalid, "%w; give the program's path", cmd.Err)
	}
	if size > 0 {
		if err := c.record(NodeName(node), roleRank, os.Getpid()); err != nil {
			return err
		}
	}
	return errcode.New(errcode.Invalid, "run %s: %w", cmd.Path, syscall.Exec(cmd.Path, cmd.Args, cmd.Environ()))
}

// Ranks are the processes of one run.
type Ranks struct {
	stop   context.CancelFunc
	done   chan struct{}
	failed []error // by rank; complete once done is closed
}

// StartRanks runs argv as a new run, with rank r on nodes[r]. prepare, if it is
// not nil, may change each command before it starts.
func (c *Cluster) StartRanks(ctx context.Context, nodes []int, argv []string, prepare func(rank int, cmd *exec.Cmd) error) (*Ranks, error) {
	ctx, stop := context.WithCancel(ctx)
	ranks := &Ranks{stop: stop, done: make(chan struct{}), failed: make([]error, len(nodes))}
	var running sync.WaitGroup
	run := rand.Text()
	for rank, node := range nodes {
		cmd := c.Command(ctx, node, argv[0], argv[1:]...)
		cmd.Env = append(cmd.Env, RankEnv(run, rank, len(nodes))...)
		var stderr bytes.Buffer
		cmd.Stderr = &stderr
		var err error
		if prepare != nil {
			err = prepare(rank, cmd)
		}
		if err == nil {
			err = c.StartRank(node, cmd)
		}
		if err != nil {
			stop()
			running.Wait()
			return nil, err
		}
		running.Go(func() {
			if err := cmd.Wait(); err != nil && ctx.Err() == nil {
				ranks.failed[rank] = fmt.Errorf("rank %d on %s: %w: %s", rank, NodeName(node), err, bytes.TrimSpace(stderr.Bytes()))
				time.AfterFunc(abortDelay, stop)
			}
		})
	}
	go func() {
		running.Wait()
		if ctx.Err() != nil && errors.Join(ranks.failed...) == nil {
			ranks.failed[0] = context.Cause(ctx)
		}
		stop()
		close(ranks.done)
	}()
	return ranks, nil
}

// abortDelay is how long after one rank's failure the others are killed, as
// mpirun would kill them. It lets the rank with the real cause say so.
const abortDelay = 100 * time.Millisecond

// Done is closed when every rank has exited.
func (r *Ranks) Done() <-chan struct{} { return r.done }

// Wait returns when every rank has exited, with the errors of those that failed.
func (r *Ranks) Wait() error {
	<-r.done
	return errors.Join(r.failed...)
}

// Kill ends the ranks, and returns when they are gone.
func (r *Ranks) Kill() {
	r.stop()
	<-r.done
}

// Placement returns NodeOf for each of size ranks.
func (c *Cluster) Placement(size, rotate int) []int {
	nodes := make([]int, size)
	for rank := range nodes {
		nodes[rank] = c.NodeOf(rank, size, rotate)
	}
	return nodes
}
