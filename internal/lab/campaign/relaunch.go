package campaign

import (
	"context"
	"errors"
	"fmt"
	"os"
	"slices"
	"strings"
	"time"

	"halyard.example/kedge/internal/run"
)

// launches are the ways to start a system's model on some hosts, one for each rank.
type launches struct {
	work  func(context.Context, []*node) error
	flush func(context.Context, []*node) error // only gets the last checkpoint to the store; nil if none is kept on the nodes
}

// relaunchLoop is the job script of a system that has no `kedge run`. It does all that a good one could. It learns of a dead node
// as soon as the scheduler does, gives only that node's rank to a spare, stops in time for two tries at the store, and bears as
// many crashes as Kedge does. If checkpoints are cached on the nodes, it gets the last one to the store before it gives them up.
func (t *trial) relaunchLoop(ctx context.Context, j *job, start launches) error {
	stopFile := t.path("stop")
	if err := os.RemoveAll(stopFile); err != nil {
		return err
	}
	stop, cancel := context.WithDeadline(j.warned, j.deadline.Add(-2*t.site.Store-2*t.site.Notice-t.site.SetUp))
	defer cancel()
	defer context.AfterFunc(stop, func() { _ = os.WriteFile(stopFile, nil, 0o600) })() // without it, the time limit ends the job
	ctx, cancel = context.WithCancel(ctx)
	defer cancel()
	go func() { // the script dies with its node
		t.await(ctx, func() bool { return j.knownDown(j.nodes[0], 0) })
		cancel()
	}()

	down := func(n *node) bool { return j.knownDown(n, t.site.Notice) }
	hosts := slices.Clone(j.nodes[:j.working])
	flush := func() {
		for range 3 {
			if start.flush == nil || start.flush(ctx, doubleUp(hosts, down)) == nil {
				return
			}
		}
	}
	for crashes := 0; ctx.Err() == nil; {
		waiting, cancel := context.WithTimeout(ctx, t.site.NodeWait)
		whole := t.await(waiting, func() bool { return replace(hosts, j.nodes, down) })
		cancel()
		if !whole {
			flush()
			return nil
		}
		err := start.work(ctx, hosts)
		switch {
		case err == nil:
			return nil
		case t.isStopping(): // no time is left for more work
			replace(hosts, j.nodes, down)
			flush()
			return nil
		case !slices.ContainsFunc(hosts, down):
			if crashes++; crashes > run.DefaultMaxFailures {
				flush()
				return fmt.Errorf("%d crashes: %w", crashes, err)
			}
		}
	}
	return nil
}

// replace gives the places of nodes that are down to others of the pool, and reports whether there were enough.
func replace(hosts, pool []*node, down func(*node) bool) bool {
	for i, host := range hosts {
		spare := slices.IndexFunc(pool, func(n *node) bool { return !down(n) && !slices.Contains(hosts, n) })
		if down(host) && spare >= 0 {
			hosts[i] = pool[spare]
		}
	}
	return !slices.ContainsFunc(hosts, down)
}

// doubleUp gives the ranks of nodes that are down to the next that is not. That serves only to flush.
func doubleUp(hosts []*node, down func(*node) bool) []*node {
	up, all := slices.DeleteFunc(slices.Clone(hosts), down), slices.Clone(hosts)
	for i, host := range all {
		if down(host) && len(up) > 0 {
			all[i] = up[i%len(up)]
		}
	}
	return all
}

// launch runs mpirun until it exits, or until the scheduler gives up one of its nodes. Nothing of it is left.
func (t *trial) launch(ctx context.Context, j *job, backend string, hosts []*node, settings ...string) error {
	hostfile := t.path("hostfile")
	if err := os.WriteFile(hostfile, []byte(strings.Join(names(hosts), "\n")+"\n"), 0o600); err != nil {
		return err
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	go func() {
		t.await(ctx, func() bool {
			return slices.ContainsFunc(hosts, func(n *node) bool { return j.knownDown(n, t.site.Notice) })
		})
		cancel()
	}()
	cmd := j.command(ctx, append(t.mpirun(backend, j, "--map-by", "seq", "--machinefile", hostfile), settings...)...)
	cmd.WaitDelay = time.Millisecond
	return errors.Join(t.runLogged(cmd), endProcesses(j.nodes))
}
