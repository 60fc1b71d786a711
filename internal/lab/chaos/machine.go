package chaos

import (
	"context"
	"fmt"
	"slices"
	"time"

	"halyard.example/kedge/internal/format/pb"
	"halyard.example/kedge/internal/lab/history"
	"halyard.example/kedge/internal/launch/local"
)

// machine plays a scheduler, and the launchers of the allocations to which it gives some of the runner's nodes.
type machine struct {
	r      *runner
	holder share
	busy   []int
	made   int
	ceded  uint64 // the last epoch that has
}

// share is one allocation.
type share struct {
	name  string
	nodes []int
}

// newMachine ends the runner's own allocation, so that the first share comes as a successor that is late.
func newMachine(r *runner) *machine {
	m := &machine{r: r}
	m.end(share{nodes: r.nodes})
	first := m.allot("--take-over")
	m.awaitHolder(first)
	m.moveTo(first)
	return m
}

// allot starts agents on three to five idle nodes, from each rack in turn.
func (m *machine) allot(flags ...string) share {
	m.made++
	s := share{name: fmt.Sprint("job", m.made)}
	for turn := m.made; len(s.nodes) < 3+m.made%3; turn++ {
		if idle := slices.DeleteFunc(slices.Clone(m.r.racks[turn%len(m.r.racks)]), func(node int) bool { return slices.Contains(m.busy, node) }); len(idle) > 0 {
			node := pick(m.r, idle)
			s.nodes, m.busy = append(s.nodes, node), append(m.busy, node)
		}
	}
	m.r.must(m.r.cluster.Allot(s.name, s.nodes, flags...))
	m.r.must(m.r.cluster.Start(m.r.ctx, names(s.nodes)...))
	return s
}

// mayEnd says whether it is no crash if the nodes' agents do.
func (m *machine) mayEnd(nodes []int, may bool) {
	m.r.mu.Lock()
	defer m.r.mu.Unlock()
	for _, node := range nodes {
		m.r.dead[node] = may
	}
}

// end takes the nodes of an allocation that the job does not need, which is no fault.
func (m *machine) end(s share) {
	m.mayEnd(s.nodes, true)
	m.r.must(m.r.cluster.Kill(names(s.nodes)...))
	m.busy = slices.DeleteFunc(m.busy, func(node int) bool { return slices.Contains(s.nodes, node) })
}

// moveTo has later runs launched in s.
func (m *machine) moveTo(s share) {
	m.holder = s
	clear(m.r.unusable)
	m.r.stop()
	m.r.avoid(m.r.except(s.nodes))
	m.mayEnd(s.nodes, false)
}

// awaitHolder waits until one of the shares has the job, and all of its nodes.
func (m *machine) awaitHolder(shares ...share) (holder share, status *pb.Status) {
	status = m.r.awaitStatus("an allocation that has the job", func(s *pb.Status) string {
		up := slices.DeleteFunc(slices.Clone(s.Nodes), func(n *pb.NodeStatus) bool { return !n.Up })
		for _, holder = range shares {
			if holder.name == s.Allocation && s.Epoch > m.ceded && len(up) == len(holder.nodes) {
				return ""
			}
		}
		return fmt.Sprintf("%s has it, with %d nodes", s.Allocation, len(up))
	})
	return holder, status
}

// offer waits until all of next's agents are in the lobby, and says that it is ready.
func (m *machine) offer(from, next share) error {
	m.r.awaitStatus("the successor's agents", func(s *pb.Status) string {
		if !slices.ContainsFunc(s.Successors, func(x *pb.Successor) bool { return x.Allocation == next.name && len(x.Nodes) == len(next.nodes) }) {
			return fmt.Sprint("there are ", s.Successors)
		}
		return ""
	})
	return m.send(&pb.Command{Verb: pb.Command_TAKE_OVER, From: from.name, To: next.name})
}

func (m *machine) send(command *pb.Command) error {
	ctx, cancel := context.WithTimeout(m.r.ctx, patience)
	defer cancel()
	_, err := m.r.cluster.Do(ctx, command)
	return err
}

// cede hands the job over, and tries again if the leader has changed or is not yet quiet.
func (m *machine) cede(next share) {
	m.mayEnd(m.holder.nodes, true)
	m.r.owed("the hand-over", 0, func(ctx context.Context) (err error) {
		for ; ctx.Err() == nil; m.r.sleep(200 * time.Millisecond) {
			_, status := m.awaitHolder(m.holder)
			m.r.must(m.offer(m.holder, next))
			if err = m.send(&pb.Command{Verb: pb.Command_HAND_OVER, From: m.holder.name, To: next.name, Id: status.Epoch}); err == nil {
				m.ceded = status.Epoch
				break
			}
		}
		return err
	})
}

// stage has the nodes of the newest run fetch its shards.
func (m *machine) stage() {
	command := &pb.Command{Verb: pb.Command_STAGE, Size: uint32(m.r.ranks)}
	for rank, node := range m.r.job.nodes {
		command.Stages = append(command.Stages, &pb.Stage{Node: local.NodeName(node), Ranks: []*pb.Span{{First: uint32(rank), Count: 1, Stride: 1}}})
	}
	m.r.must(m.send(command))
}

func (m *machine) awaitRelease() *pb.Status {
	return m.r.awaitStatus("the release of the donors", func(s *pb.Status) string { return s.Handover.GetWaiting() })
}

// handOver moves the job with no fault, and runs it there with the flags.
func (m *machine) handOver(next share, flags ...string) {
	old := m.holder
	m.r.steps(2)
	moved := history.Event{Op: history.HandOver, Call: m.r.record.Now(), Note: m.r.job.run, Usage: &history.Usage{}}
	m.cede(next)
	m.awaitHolder(next)
	m.moveTo(next)
	m.r.relaunch(flags...)
	m.stage()
	m.r.owed("a restore on the new nodes", moved.Call, func(ctx context.Context) error {
		_, err := m.r.job.await(ctx, func(h heard) bool { return h.started == m.r.ranks })
		return err
	})
	m.r.owed("the end of the old agents", moved.Call, func(ctx context.Context) error {
		for slices.ContainsFunc(old.nodes, func(node int) bool { return m.r.cluster.Pid(node) != 0 }) && ctx.Err() == nil {
			m.r.sleep(20 * time.Millisecond)
		}
		return ctx.Err()
	})
	m.end(old)
	released := history.Event{Op: history.Released, Call: m.r.record.Now()}
	status := m.awaitRelease()
	for _, n := range status.Nodes {
		moved.Usage.Disk += n.Usage.GetStoreRead()
	}
	released.Entries = entries(status.Checkpoints)
	m.r.record.End(moved)
	m.r.record.End(released)
	m.r.expect(len(status.Nodes) == len(next.nodes), "a roster of the new nodes alone", status.Nodes)
}
