package local

import (
	"errors"
	"os"
	"slices"
	"time"

	"golang.org/x/sys/unix"

	"halyard.example/kedge/internal/base/errcode"
	"halyard.example/kedge/internal/base/proc"
)

// killTimeout allows for a process that is inside a long fsync.
const killTimeout = time.Minute

// Kill sends SIGKILL to the targets' agents and ranks, and returns when they are gone.
func (c *Cluster) Kill(targets ...string) error {
	_, processes, err := c.targetProcesses(targets)
	if err != nil {
		return err
	}
	return kill(processes)
}

// Wipe kills the targets and empties their disks, or the store.
func (c *Cluster) Wipe(targets ...string) error {
	selected, processes, err := c.targetProcesses(targets)
	if err != nil {
		return err
	}
	if err := kill(processes); err != nil {
		return err
	}
	var dirs []string
	for _, node := range selected.nodes {
		dirs = append(dirs, c.Disk(node.Index))
	}
	for _, server := range selected.servers {
		dirs = append(dirs, server.Dir)
	}
	for _, dir := range dirs {
		if err := empty(dir); err != nil {
			return err
		}
	}
	return nil
}

// empty keeps dir itself, which may be a mount point or a link to another disk.
func empty(dir string) error {
	entries, err := os.ReadDir(dir)
	if errors.Is(err, os.ErrNotExist) {
		return nil
	}
	for _, entry := range entries {
		err = errors.Join(err, os.RemoveAll(dir+"/"+entry.Name()))
	}
	return err
}

// Freeze stops the targets' agents and ranks, with their connections left open.
func (c *Cluster) Freeze(targets ...string) error { return c.signalTargets(targets, unix.SIGSTOP) }

// Thaw lets frozen targets go on.
func (c *Cluster) Thaw(targets ...string) error { return c.signalTargets(targets, unix.SIGCONT) }

// SignalAgent sends a signal to a node's agent, and not to its ranks.
func (c *Cluster) SignalAgent(node int, signal unix.Signal) error {
	agents, err := c.recorded(roleServer, NodeName(node))
	if err != nil {
		return err
	}
	if signal == unix.SIGKILL {
		return kill(agents)
	}
	return signalAll(agents, signal)
}

func (c *Cluster) signalTargets(targets []string, signal unix.Signal) error {
	_, processes, err := c.targetProcesses(targets)
	if err != nil {
		return err
	}
	return signalAll(processes, signal)
}

func (c *Cluster) targetProcesses(targets []string) (selection, []proc.ID, error) {
	selected, err := c.selectTargets(targets)
	if err != nil {
		return selection{}, nil, err
	}
	processes, err := c.processes(selected)
	return selected, processes, err
}

// processes returns everything that runs on the selected nodes and servers.
func (c *Cluster) processes(selected selection) ([]proc.ID, error) {
	servers, err := c.recorded(roleServer, selected.names()...)
	if err != nil {
		return nil, err
	}
	ranks, err := c.recorded(roleRank, selected.names()...)
	if err != nil {
		return nil, err
	}
	ranks = slices.DeleteFunc(ranks, func(p proc.ID) bool { return p.PID == os.Getpid() })
	return withDescendants(append(servers, ranks...))
}

// kill stops every process before it kills any, so that none reacts to
// another's death: a machine that loses power loses them all at once.
func kill(processes []proc.ID) error {
	if err := errors.Join(signalAll(processes, unix.SIGSTOP), signalAll(processes, unix.SIGKILL)); err != nil {
		return err
	}
	if !allExited(processes, killTimeout) {
		return errcode.New(errcode.Timeout, "a process has survived SIGKILL for %v; look for a hung disk", killTimeout)
	}
	return nil
}
