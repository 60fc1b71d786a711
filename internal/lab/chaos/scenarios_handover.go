package chaos

import (
	"context"
	"slices"
	"strings"
	"time"

	"halyard.example/kedge/internal/base/errcode"
	"halyard.example/kedge/internal/format/pb"
	"halyard.example/kedge/internal/lab/history"
	"halyard.example/kedge/internal/launch/local"
)

func handOverScenarios() []scenario {
	all := []scenario{
		{name: "hand-over", script: chainWithLosses, flags: noDrains},
		{name: "hand-over-diskless", script: chainWithLosses, flags: noDrains, diskless: true, memory: 192 << 20, unlisted: true},
		{name: "hand-over-reshard", script: plainChain, flags: slowDrains, reshards: true, plainStore: true},
		{name: "hand-over-one-rack", script: plainChain, layout: []int{9}},
		{name: "hand-over-rivals", script: rivalSuccessors, flags: slowDrains},
	}
	for i, harm := range []history.Harm{history.Kill, history.Freeze, history.Cut} {
		all = append(all,
			scenario{name: "hand-over-" + string(harm), script: troubledChain(harm, i), flags: slowDrains},
			scenario{name: "hand-over-" + string(harm) + "-all", script: troubledChain(harm, 0, 1, 2, 3), flags: slowDrains, long: true})
	}
	for i := range all {
		if all[i].layout == nil {
			all[i].layout = []int{4, 4, 4}
		}
	}
	return all
}

func plainChain(r *runner) {
	m := newMachine(r)
	for range 3 {
		r.relaunch()
		m.handOver(m.allot("--take-over"))
	}
	r.conclude()
}

// chainWithLosses loses a new rack as soon as the old nodes have gone, while the store has neither the handed checkpoint nor a pin.
func chainWithLosses(r *runner) {
	m := newMachine(r)
	pin := r.steps(1).saved.ID
	r.command(history.Pin, pb.Command_PIN, pin)
	for _, rack := range r.racks {
		m.handOver(m.allot("--take-over"), "--steps", "0")
		lost := slices.DeleteFunc(slices.Clone(rack), func(node int) bool { return !slices.Contains(m.holder.nodes, node) })
		r.wipe(lost...)
		r.revive(lost)
		r.endFaults()
		m.moveTo(m.holder)
		r.steps(1)
		r.settle()
		r.awaitStatus("the pin", func(s *pb.Status) string {
			if !slices.ContainsFunc(s.Checkpoints, func(k *pb.CheckpointInfo) bool { return k.Id == pin && k.BundlesUnreachable == 0 }) {
				return "it is not whole"
			}
			return ""
		})
	}
	r.conclude()
}

// rivalSuccessors starts an allocation that does not ask to take over, and then two that do.
func rivalSuccessors(r *runner) {
	m := newMachine(r)
	r.relaunch()
	old, stranger := m.holder, m.allot()
	r.owed("the refusal of a second allocation", 0, func(ctx context.Context) error {
		for !strings.Contains(r.cluster.LogTail(local.NodeName(stranger.nodes[0]), 3), "the store is in use") && ctx.Err() == nil {
			r.sleep(50 * time.Millisecond)
		}
		return ctx.Err()
	})
	m.end(stranger)
	first, second := m.allot("--take-over"), m.allot("--take-over")
	refused := func() {
		err := m.offer(old, second)
		r.expect(errcode.CodeOf(err) == errcode.Denied, "the refusal of the second successor", err)
	}
	r.must(m.offer(old, first))
	refused()
	m.handOver(first)
	refused()
	m.end(second)
	r.saving()
	r.conclude()
}

// The stages of a hand-over at which a fault can come.
const (
	whileWaiting = iota
	onceCeded
	onceClaimed
	whileRestoring
	handOverStages
)

// troubledChain harms the old side, the new side, the leader and the store. Each shift gives each of them another stage.
func troubledChain(harm history.Harm, shifts ...int) func(*runner) {
	return func(r *runner) {
		m := newMachine(r)
		for _, shift := range shifts {
			for victim := range 4 {
				m.troubledHandOver((victim+shift+int(r.Seed%handOverStages))%handOverStages, func(old, next share) {
					m.strike(harm, [...]func() []int{func() []int { return old.nodes }, func() []int { return next.nodes }, m.r.leader, func() []int { return nil }}[victim]())
				})
			}
		}
		m.r.conclude()
	}
}

// troubledHandOver goes on in whichever allocation has the job after the fault.
func (m *machine) troubledHandOver(stage int, strike func(old, next share)) {
	m.r.relaunch()
	m.r.saving()
	old, next := m.holder, m.allot("--take-over")
	m.r.must(m.offer(old, next))
	if stage >= onceCeded {
		m.r.steps(2)
		m.cede(next)
	}
	if stage >= onceClaimed {
		m.awaitHolder(next)
	}
	if stage >= whileRestoring {
		m.moveTo(next)
		m.r.relaunch()
		m.r.sleep(m.r.upTo(300 * time.Millisecond))
	}
	m.mayEnd(m.r.nodes, true)
	strike(old, next)
	m.r.must(m.send(&pb.Command{Verb: pb.Command_LIST})) // a leader that has been replaced would still give its status
	holder, status := m.awaitHolder(old, next)
	if holder.name == old.name && status.Handover == nil {
		m.moveTo(old)
		m.handOver(next)
		return
	}
	if m.settleIn(old, next); m.holder.name == old.name {
		old = next
	}
	m.end(old)
}

// settleIn runs the job in whichever share has it, until that has released the other. Until then, it can still be taken back.
func (m *machine) settleIn(shares ...share) {
	m.r.owed("the end of the hand-over", 0, func(ctx context.Context) error {
		for launched := false; ctx.Err() == nil; m.r.sleep(100 * time.Millisecond) {
			holder, status := m.awaitHolder(shares...)
			if !launched || holder.name != m.holder.name || m.r.job.now().exited > 0 {
				m.mayEnd(m.r.nodes, true)
				m.moveTo(holder)
				m.r.relaunch()
			}
			if launched = true; status.Handover == nil {
				return nil
			}
		}
		return ctx.Err()
	})
	m.r.saving()
}

// strike harms some nodes, or with none the store, for a moment or for longer than the other side waits.
func (m *machine) strike(harm history.Harm, nodes []int) {
	switch {
	case nodes == nil && harm == history.Cut:
		cutFromStore(m.r, m.busy...)
	case nodes == nil:
		m.r.stopStore(harm)
	case harm == history.Kill:
		m.r.note(harm, "power cut", nodes...)
		m.r.must(m.r.cluster.Kill(names(nodes)...))
		for _, node := range nodes {
			m.r.losePower(m.r.disk(node))
		}
		m.r.undo = append(m.r.undo, func() { m.r.must(m.r.cluster.Start(m.r.ctx, names(nodes)...)) })
	case harm == history.Freeze:
		m.r.freeze(nodes...)
	default:
		isolate(m.r, nodes...)
	}
	m.r.sleep(pick(m.r, []time.Duration{2 * time.Second, m.r.longOutage}))
	for _, undo := range slices.Backward(m.r.undo) {
		undo()
	}
	m.r.undo = nil
	m.r.endFaults()
}
