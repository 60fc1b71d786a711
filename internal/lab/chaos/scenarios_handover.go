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
		m.relaunch()
		m.handOver(m.allot("--take-over"))
	}
	m.conclude()
}

// chainWithLosses loses a new rack as soon as the old nodes have gone, while the store has neither the handed checkpoint nor a pin.
func chainWithLosses(r *runner) {
	m := newMachine(r)
	pin := m.steps(1).saved.ID
	m.command(history.Pin, pb.Command_PIN, pin)
	for _, rack := range m.racks {
		m.handOver(m.allot("--take-over"), "--steps", "0")
		lost := slices.DeleteFunc(slices.Clone(rack), func(node int) bool { return !slices.Contains(m.holder.nodes, node) })
		m.wipe(lost...)
		m.revive(lost)
		m.endFaults()
		m.moveTo(m.holder)
		m.steps(1)
		m.settle()
		m.awaitStatus("the pin", func(s *pb.Status) string {
			if !slices.ContainsFunc(s.Checkpoints, func(k *pb.CheckpointInfo) bool { return k.Id == pin && k.BundlesUnreachable == 0 }) {
				return "it is not whole"
			}
			return ""
		})
	}
	m.conclude()
}

// rivalSuccessors starts an allocation that does not ask to take over, and then two that do.
func rivalSuccessors(r *runner) {
	m := newMachine(r)
	m.relaunch()
	old, stranger := m.holder, m.allot()
	m.owed("the refusal of a second allocation", 0, func(ctx context.Context) error {
		for !strings.Contains(m.cluster.LogTail(local.NodeName(stranger.nodes[0]), 3), "the store is in use") && ctx.Err() == nil {
			m.sleep(50 * time.Millisecond)
		}
		return ctx.Err()
	})
	m.end(stranger)
	first, second := m.allot("--take-over"), m.allot("--take-over")
	refused := func() {
		err := m.offer(old, second)
		m.expect(errcode.CodeOf(err) == errcode.Denied, "the refusal of the second successor", err)
	}
	m.must(m.offer(old, first))
	refused()
	m.handOver(first)
	refused()
	m.end(second)
	m.saving()
	m.conclude()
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
					m.strike(harm, [...]func() []int{func() []int { return old.nodes }, func() []int { return next.nodes }, m.leader, func() []int { return nil }}[victim]())
				})
			}
		}
		m.conclude()
	}
}

// troubledHandOver goes on in whichever allocation has the job after the fault.
func (m *machine) troubledHandOver(stage int, strike func(old, next share)) {
	m.relaunch()
	m.saving()
	old, next := m.holder, m.allot("--take-over")
	m.must(m.offer(old, next))
	if stage >= onceCeded {
		m.steps(2)
		m.cede(next)
	}
	if stage >= onceClaimed {
		m.awaitHolder(next)
	}
	if stage >= whileRestoring {
		m.moveTo(next)
		m.relaunch()
		m.sleep(m.upTo(300 * time.Millisecond))
	}
	m.mayEnd(m.nodes, true)
	strike(old, next)
	holder, status := m.awaitHolder(old, next)
	if holder.name == old.name && status.Handover == nil {
		m.moveTo(old)
		m.handOver(next)
		return
	}
	m.moveTo(holder)
	m.relaunch()
	m.saving()
	m.awaitRelease()
	if holder.name == old.name {
		old = next
	}
	m.end(old)
}

// strike harms some nodes, or with none the store, for a moment or for longer than the other side waits.
func (m *machine) strike(harm history.Harm, nodes []int) {
	switch {
	case nodes == nil && harm == history.Cut:
		cutFromStore(m.runner, m.busy...)
	case nodes == nil:
		m.stopStore(harm)
	case harm == history.Kill:
		m.note(harm, "power cut", nodes...)
		m.must(m.cluster.Kill(names(nodes)...))
		for _, node := range nodes {
			m.losePower(m.disk(node))
		}
		m.undo = append(m.undo, func() { m.must(m.cluster.Start(m.ctx, names(nodes)...)) })
	case harm == history.Freeze:
		m.freeze(nodes...)
	default:
		isolate(m.runner, nodes...)
	}
	m.sleep(pick(m.runner, []time.Duration{2 * time.Second, m.longOutage}))
	for _, undo := range slices.Backward(m.undo) {
		undo()
	}
	m.undo = nil
	m.endFaults()
}
