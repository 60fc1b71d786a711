package chaos

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"

	"golang.org/x/sys/unix"

	"halyard.example/kedge/internal/lab/history"
	"halyard.example/kedge/internal/launch/local"
)

// theStore stands for the store in a list of nodes.
const theStore = -1

// note opens a fault in the record, before it is applied. It lasts until heal.
func (r *runner) note(harm history.Harm, what string, nodes ...int) {
	for _, node := range nodes {
		e := history.Event{Op: history.Fault, Harm: harm, Note: what}
		if node != theStore {
			e.Node = local.NodeName(node)
		}
		r.open = append(r.open, r.record.Begin(e))
	}
}

func (r *runner) avoid(nodes []int) {
	for _, node := range nodes {
		r.unusable[node] = true
	}
}

// heal undoes every fault, and starts every dead agent.
func (r *runner) heal() {
	for _, undo := range slices.Backward(r.undo) {
		undo()
	}
	r.undo = nil
	r.revive(r.nodes)
	r.endFaults()
}

func (r *runner) endFaults() {
	for _, e := range r.open {
		r.record.End(e)
	}
	r.open = nil
	clear(r.unusable)
}

func (r *runner) revive(nodes []int) {
	if nodes = slices.DeleteFunc(slices.Clone(nodes), func(node int) bool { return !r.dead[node] }); len(nodes) == 0 {
		return
	}
	r.must(r.cluster.Start(r.ctx, names(nodes)...))
	r.mu.Lock()
	defer r.mu.Unlock()
	for _, node := range nodes {
		delete(r.dead, node)
		delete(r.unusable, node)
	}
}

// doom records the death of those of nodes that live, and returns them.
func (r *runner) doom(harm history.Harm, what string, nodes []int) []int {
	nodes = slices.DeleteFunc(slices.Clone(nodes), func(node int) bool { return r.dead[node] })
	// The lock comes first. A checkpoint taken while waiting for it would seem to be from after the blow.
	r.mu.Lock()
	defer r.mu.Unlock()
	r.note(harm, what, nodes...)
	r.avoid(nodes)
	r.failures += len(nodes)
	for _, node := range nodes {
		r.dead[node] = true
	}
	return nodes
}

// kill takes the power from nodes. Without privilege, unsynced writes survive it.
func (r *runner) kill(nodes ...int) {
	nodes = r.doom(history.Kill, "power cut", nodes)
	r.must(r.cluster.Kill(names(nodes)...))
	for _, node := range nodes {
		r.losePower(r.disk(node))
	}
}

func (r *runner) losePower(dir string) {
	if privileged() {
		r.mu.Lock()
		defer r.mu.Unlock()
		r.must(cutPower(append([]string{dir}, r.inner[dir]...)...))
	}
}

// splitDisks moves each node's commit records, of which there are none yet, to a file
// system of their own. On one ext4, syncing a record also saves a bundle that nobody synced.
func (r *runner) splitDisks() {
	r.inner = map[string][]string{}
	for _, node := range r.nodes {
		dirs, err := filepath.Glob(filepath.Join(r.disk(node), "*", "records"))
		r.expect(len(dirs) == 1, "a directory of records", fmt.Sprint(dirs, err))
		r.must(makeDisk(dirs[0], r.imageBytes))
		r.inner[r.disk(node)] = dirs
	}
}

func (r *runner) killAgent(node int) {
	for _, node := range r.doom(history.Kill, "agent alone", []int{node}) {
		r.must(r.cluster.SignalAgent(node, unix.SIGKILL))
	}
}

func (r *runner) wipe(nodes ...int) {
	nodes = r.doom(history.Wipe, "empty disk", nodes)
	r.must(r.cluster.Kill(names(nodes)...))
	for _, node := range nodes {
		findPlanted(r, r.disk(node))
	}
	r.must(r.cluster.Wipe(names(nodes)...))
}

// keepDisks copies nodes' disks, and returns a fault that kills them and puts those disks back.
func (r *runner) keepDisks(nodes ...int) (bringBack func()) {
	kept, err := os.MkdirTemp(scratch, "old")
	r.must(err)
	r.freeze(nodes...)
	for _, node := range nodes {
		r.must(tool("", "cp", "-a", r.disk(node), kept))
	}
	r.heal()
	return func() {
		r.wipe(nodes...)
		for _, node := range nodes {
			r.must(tool("", "cp", "-a", filepath.Join(kept, local.NodeName(node)), r.Dir))
			r.must(tool("", "sync", "-f", r.disk(node)))
		}
		r.must(os.RemoveAll(kept))
	}
}

func (r *runner) freeze(nodes ...int) {
	r.note(history.Freeze, "", nodes...)
	r.note(history.StopRank, "", nodes...)
	r.avoid(nodes)
	r.must(r.cluster.Freeze(names(nodes)...))
	r.undo = append(r.undo, func() { r.must(r.cluster.Thaw(names(nodes)...)) })
}

func (r *runner) freezeAgent(node int) {
	r.note(history.Freeze, "agent alone", node)
	r.avoid([]int{node})
	r.must(r.cluster.SignalAgent(node, unix.SIGSTOP))
	r.undo = append(r.undo, func() { r.must(r.cluster.SignalAgent(node, unix.SIGCONT)) })
}

// signalRank sends a signal to a rank of the current run, if it still lives.
func (r *runner) signalRank(signal unix.Signal) {
	rank := r.rand.IntN(r.ranks)
	process := r.job.ranks[rank]
	r.note(history.StopRank, signal.String(), r.job.nodes[rank])
	_ = process.Signal(signal)
	r.undo = append(r.undo, func() { _ = process.Signal(unix.SIGCONT) })
}

// drop silently loses the packets from some nodes to others that match a selector of ip-rule(8).
func (r *runner) drop(from, to []int, selector string) {
	r.cuts++
	address := func(node int) string {
		if node == theStore {
			return storeIP
		}
		return nodeIP(node)
	}
	change := func(verb string, preference int) {
		var rules []string
		for _, a := range from {
			for _, b := range to {
				rules = append(rules, fmt.Sprintf("rule %s pref %d from %s to %s %s blackhole", verb, preference, address(a), address(b), selector))
			}
		}
		r.must(ip(nil, rules...))
	}
	preference := 1 + r.cuts%30000
	change("add", preference)
	r.undo = append(r.undo, func() { change("del", preference) })
}

// cut parts nodes from others, both ways. The operator still reaches all.
func (r *runner) cut(nodes, others []int) {
	r.note(history.Cut, "both ways", nodes...)
	r.avoid(nodes)
	r.drop(nodes, others, "")
	r.drop(others, nodes, "")
}

// stopStore kills or freezes the store's server.
func (r *runner) stopStore(harm history.Harm) {
	r.note(harm, "", theStore)
	if harm == history.Freeze {
		r.must(r.cluster.Freeze("store"))
		r.undo = append(r.undo, func() { r.must(r.cluster.Thaw("store")) })
		return
	}
	r.must(r.cluster.Kill("store"))
	r.losePower(r.storeDir())
	r.undo = append(r.undo, func() { r.must(r.cluster.Start(r.ctx, "store")) })
}

// fill leaves no free block on the disks of nodes, or of the store.
func (r *runner) fill(nodes ...int) {
	r.note(history.Full, "", nodes...)
	for _, node := range nodes {
		path := filepath.Join(r.dirOf(node), foreignMark+".filler")
		file, err := os.OpenFile(path, os.O_WRONLY|os.O_CREATE, 0o600)
		if errors.Is(err, unix.ENOSPC) {
			continue
		}
		r.must(err)
		err = unix.Fallocate(int(file.Fd()), 0, 0, r.imageBytes)
		r.must(file.Close())
		if !errors.Is(err, unix.ENOSPC) {
			r.must(fmt.Errorf("filling %s did not run out of room: %w", path, err))
		}
		r.undo = append(r.undo, func() { r.must(errors.Join(os.RemoveAll(path), tool("", "sync", filepath.Dir(path)))) })
	}
}

func (r *runner) dirOf(node int) string {
	if node == theStore {
		return r.storeDir()
	}
	return r.disk(node)
}

// reallocate ends the allocation in good order, calls between, and starts another.
func (r *runner) reallocate(between func()) {
	r.stop()
	r.doom(history.Kill, "end of the allocation", r.nodes)
	r.note(history.Kill, "end of the allocation", theStore)
	r.must(r.cluster.Down())
	between()
	r.up()
	r.endFaults()
}

// emptyDisks is for between allocations: the next one gets other nodes.
func (r *runner) emptyDisks() {
	r.note(history.Wipe, "other nodes", r.nodes...)
	for _, node := range r.nodes {
		findPlanted(r, r.disk(node))
		r.must(tool("", "find", r.disk(node), "-mindepth", "1", "-delete"))
	}
}
