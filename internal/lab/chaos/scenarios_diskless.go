package chaos

import (
	"fmt"
	"slices"
	"time"

	"halyard.example/kedge/internal/format/pb"
	"halyard.example/kedge/internal/lab/history"
)

// disklessScenarios have nodes with no disk and little memory, given in hundredths of a state that does not compress.
func disklessScenarios() []scenario {
	const state = 2 << 20
	ofNodes := []string{"kill-rank", "kill-leader", "wipe-rack", "cut-rack", "freeze-agent", "power-cut"}
	faults := tour(slices.Concat(ofNodes, []string{"kill-store"})...)
	all := []scenario{
		{name: "diskless-drain", script: singleCopyDrain, memory: 525, flags: []string{"--drain-rate", "2MB/s"}},
		{name: "diskless-holder-without-store", script: holderWithoutStore, memory: 525, flags: []string{"--drain-rate", "4MB/s", "--store-slots", "1"}},
		{name: "diskless-tight", script: faults, memory: 525, flags: slowDrains},
		{name: "diskless-repair", script: disklessRepair, memory: 525, flags: noDrains},
		{name: "diskless-between-drains", script: faults, memory: 440, flags: slowDrains},
		{name: "diskless-through-store", script: tour(ofNodes...), memory: 125},
		{name: "diskless-rule", memory: 3000, flags: slices.Concat(slowDrains, []string{"--keep-durable", "2,10steps:6"}), script: func(r *runner) {
			r.record.Note(bySteps)
			faults(r)
		}},
	}
	for i, s := range all {
		s.diskless, s.keep, s.layout, s.ranks, s.even, s.bytes = true, 1, []int{1, 1, 1, 1}, 3, true, state
		s.memory, s.longOutage = s.memory*state/100, 3*time.Second
		all[i] = s
	}
	return all
}

// singleCopyDrain loses each rack while the checkpoint in the drain has one copy, and a pin waits behind it.
func singleCopyDrain(r *runner) {
	warmUp(r)
	for _, rack := range r.racks {
		r.awaitStatus("a drain that is no longer listed", func(s *pb.Status) string {
			if s.Drain.Id == 0 || slices.ContainsFunc(s.Checkpoints, func(k *pb.CheckpointInfo) bool { return k.Id == s.Drain.Id }) {
				return fmt.Sprint(s.Drain, " of ", s.Checkpoints)
			}
			return ""
		})
		pin := r.steps(1).saved.ID
		r.command(history.Pin, pb.Command_PIN, pin)
		r.relaunch()
		r.sleep(3 * r.pace)
		loseRack(r, rack)
		r.drain()
		r.command(history.Unpin, pb.Command_UNPIN, pin)
		r.settle()
	}
	r.conclude()
}

// disklessRepair loses every rack in turn while the only checkpoint is in a drain that does not end. Each repair must leave it two copies.
func disklessRepair(r *runner) {
	saved := r.steps(1).saved
	for _, rack := range slices.Concat(r.racks, r.racks) {
		r.sleep(time.Second) // for the nodes to drop what they take for surplus
		r.wipe(rack...)
		r.heal()
		r.settle()
	}
	h := r.ended("the end of a run", r.relaunch("--steps", "1", "--pace", "0", "--lockstep"))
	r.expect(h.from == saved, "the checkpoint to outlast each rack", fmt.Sprintf("%+v", h))
	r.conclude()
}

// holderWithoutStore needs drains to end although the node with a bundle's only copy cannot reach the store.
func holderWithoutStore(r *runner) {
	warmUp(r)
	leader := r.leader()
	cutFromStore(r, slices.DeleteFunc(slices.Clone(r.job.nodes), func(node int) bool { return slices.Contains(leader, node) })[0])
	for range 4 {
		before := r.job.now().durable.ID
		r.until("a drain while the fault lasts", 0, func(_ *job, h heard) bool { return h.durable.ID > before })
	}
	r.heal()
	r.conclude()
}
