package chaos

import (
	"context"
	"fmt"
	"os"
	"slices"
	"time"

	"golang.org/x/sys/unix"

	"halyard.example/kedge/internal/format/pb"
	"halyard.example/kedge/internal/lab/history"
	"halyard.example/kedge/internal/launch/local"
)

// hungDisk holds every write to one node's disk. The same run must go on saving, and survive a power cut to all.
func hungDisk(r *runner) {
	warmUp(r)
	node := pick(r, r.job.nodes)
	struck := r.record.Now()
	stallDisk(r, node, time.Hour)
	r.savingSince(costPrefix+"hung-disk", struck)
	r.awaitStatus("the disk to be named", func(s *pb.Status) string {
		if !slices.ContainsFunc(s.Nodes, func(n *pb.NodeStatus) bool { return n.Hello.Name == local.NodeName(node) && n.DiskTrouble != "" }) {
			return "no node has disk trouble"
		}
		return ""
	})
	for range 20 { // more than it has buffers for
		r.saving()
	}
	r.restored()
	r.saving()
	r.stop()
	r.kill(r.except([]int{node})...)
	r.heal()
	r.wipe(node)
	r.heal()
	r.restored()
	r.conclude()
}

// backToBack has the job call with no work between, beside parts that are slow. Every pause is still held to promise 6.
func backToBack(slow ...func(*runner, int)) func(*runner) {
	return func(r *runner) {
		warmUp(r)
		r.relaunch("--pace", "1ms")
		r.saving()
		for i, strike := range slow {
			strike(r, r.racks[i][0])
		}
		for began := time.Now(); time.Since(began) < r.longOutage; {
			r.saving()
		}
		r.heal()
		r.relaunch()
		r.recovered()
		r.conclude()
	}
}

func slowDisk(r *runner, node int) { stallDisk(r, node, 700*time.Millisecond) }

// stallDisk holds all writes to a node's disk for a time, lets some through, and starts again.
func stallDisk(r *runner, node int, stall time.Duration) {
	const freeze, thaw = 0xc0045877, 0xc0045878 // FIFREEZE, FITHAW
	r.note(history.Slow, fmt.Sprint("writes wait for ", stall), node)
	dir, err := os.Open(r.disk(node))
	r.must(err)
	// It thaws when the script ends too, since nothing can kill a process that waits on a frozen disk.
	ctx, cancel := context.WithCancel(r.watching)
	thawed := make(chan error, 1)
	r.watchers.Go(func() {
		var err error
		for ; err == nil && ctx.Err() == nil; time.Sleep(10 * time.Millisecond) {
			if err = unix.IoctlSetInt(int(dir.Fd()), freeze, 0); err == nil {
				select {
				case <-ctx.Done():
				case <-time.After(stall):
				}
				err = unix.IoctlSetInt(int(dir.Fd()), thaw, 0)
			}
		}
		dir.Close()
		thawed <- err
	})
	r.undo = append(r.undo, func() {
		cancel()
		r.must(<-thawed)
	})
}

// slowLink lets a node take in 2 MB/s, so that it is a slow partner.
func slowLink(r *runner, node int) {
	r.note(history.Slow, "its link takes 2 MB/s", node)
	r.must(tool("", "tc", "qdisc", "add", "dev", local.NodeName(node), "root", "tbf", "rate", "16mbit", "burst", "256k", "latency", "100ms"))
	r.undo = append(r.undo, func() { r.must(tool("", "tc", "qdisc", "del", "dev", local.NodeName(node), "root")) })
}

// slowLeader has every heartbeat share a slow link with the copies that are sent there.
func slowLeader(r *runner, _ int) { slowLink(r, r.leader()[0]) }
