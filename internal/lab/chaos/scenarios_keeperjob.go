package chaos

import (
	"context"
	"slices"
	"time"

	"halyard.example/kedge/internal/format/pb"
	"halyard.example/kedge/internal/lab/history"
)

func keeperJobScenarios() []scenario {
	all := []scenario{
		{name: "keeper-job", script: byWayOfKeepers},
		{name: "keeper-job-diskless", script: byWayOfKeepers, diskless: true, memory: 192 << 20, unlisted: true},
		{name: "keeper-job-troubled", script: troubledKeepers(2), longOutage: 2 * time.Second},
		{name: "keeper-job-troubled-all", script: troubledKeepers(keeperVictims * keeperStages * len(keeperHarms)), long: true},
	}
	for i := range all {
		all[i].flags, all[i].layout = noDrains, []int{4, 4, 4}
	}
	return all
}

func allotKeepers(m *machine) share { return m.allot("--take-over", "--keeper") }

// attend is the keepers' launcher, which has seen that they have the job.
func attend(m *machine) {
	m.r.must(m.send(&pb.Command{Verb: pb.Command_STATUS, Brief: true, Supervising: true}))
}

// leaveTo waits for keepers to have the job, and for the large job's agents to end, with no run.
func leaveTo(m *machine, keepers share) {
	r, old := m.r, m.holder
	m.awaitHolder(keepers)
	r.owed("the end of the large job's agents", 0, func(ctx context.Context) error {
		for slices.ContainsFunc(old.nodes, func(node int) bool { return r.cluster.Pid(node) != 0 }) && ctx.Err() == nil {
			attend(m)
			r.sleep(20 * time.Millisecond)
		}
		return ctx.Err()
	})
	m.end(old)
	released := history.Event{Op: history.Released, Call: r.record.Now()}
	released.Entries = entries(m.awaitRelease().Checkpoints)
	r.record.End(released)
	m.holder = keepers
	m.mayEnd(keepers.nodes, false)
}

// takeFromKeepers runs the job in a new allocation, which must find the last checkpoint and a pin that the store lacks.
func takeFromKeepers(m *machine, last, pin uint64) {
	keepers, next := m.holder, m.allot("--take-over")
	m.cede(next)
	m.awaitHolder(next)
	m.moveTo(next)
	m.r.relaunch("--steps", "0")
	status := m.awaitRelease()
	m.end(keepers)
	m.r.expect(status.Run.GetRestoredId() == last, "a restore of the last checkpoint", status.Run)
	whole := func(k *pb.CheckpointInfo) bool { return k.Id == pin && k.Whole }
	m.r.expect(slices.ContainsFunc(status.Checkpoints, whole), "the pin to be whole", status.Checkpoints)
}

// loseKeepersDomain takes that of their leader for good.
func loseKeepersDomain(m *machine) {
	leader := m.r.leader()[0]
	rack := m.r.racks[slices.IndexFunc(m.r.racks, func(rack []int) bool { return slices.Contains(rack, leader) })]
	lost := slices.DeleteFunc(slices.Clone(m.holder.nodes), func(node int) bool { return !slices.Contains(rack, node) })
	m.r.wipe(lost...)
	m.end(share{nodes: lost})
	m.r.endFaults()
	m.holder.nodes = slices.DeleteFunc(slices.Clone(m.holder.nodes), func(node int) bool { return slices.Contains(lost, node) })
}

// byWayOfKeepers loses a domain of them as soon as the large job has gone.
func byWayOfKeepers(r *runner) {
	m := newMachine(r)
	pin := r.steps(1).saved.ID
	r.command(history.Pin, pb.Command_PIN, pin)
	for range 2 {
		keepers, last := allotKeepers(m), r.steps(2).saved.ID
		m.cede(keepers)
		leaveTo(m, keepers)
		loseKeepersDomain(m)
		takeFromKeepers(m, last, pin)
	}
	r.conclude()
}

// The stages at which a fault can come are those of a hand-over, with the time after the release in place of the restore.
const (
	onceReleased  = whileRestoring
	keeperStages  = handOverStages
	keeperVictims = 5
)

var keeperHarms = [...]history.Harm{history.Kill, history.Freeze, history.Cut}

// troubledKeepers harms the large job, all keepers, one of them, the leader or the store. The counts share no factor, so in the end each meets each.
func troubledKeepers(rounds int) func(*runner) {
	return func(r *runner) {
		m := newMachine(r)
		pin := r.steps(1).saved.ID
		r.command(history.Pin, pb.Command_PIN, pin)
		for round := range rounds {
			round += int(r.Seed % 60)
			troubledWay(m, round%keeperStages, pin, func(old, keepers share) {
				victims := [keeperVictims]func() []int{
					func() []int { return old.nodes }, func() []int { return keepers.nodes }, func() []int { return keepers.nodes[:1] }, r.leader, func() []int { return nil },
				}
				m.strike(keeperHarms[round%len(keeperHarms)], victims[round%keeperVictims]())
			})
		}
		r.conclude()
	}
}

// troubledWay goes on from whichever side has the job after the fault.
func troubledWay(m *machine, stage int, pin uint64, strike func(old, keepers share)) {
	old, keepers, last := m.holder, allotKeepers(m), m.r.steps(2).saved.ID
	m.r.awaitStatus("the end of earlier allocations' copies", func(s *pb.Status) string {
		if slices.ContainsFunc(s.Nodes, func(n *pb.NodeStatus) bool { return n.Usage.GetDiskUsed() > m.r.diskCap/2 }) {
			return "a disk is still half full"
		}
		return ""
	})
	m.r.must(m.offer(old, keepers))
	if stage >= onceCeded {
		m.cede(keepers)
	}
	if stage >= onceClaimed {
		m.awaitHolder(keepers)
	}
	if stage >= onceReleased {
		leaveTo(m, keepers)
		old = keepers
	}
	m.mayEnd(m.r.nodes, true)
	strike(old, keepers)
	m.r.must(m.send(&pb.Command{Verb: pb.Command_LIST})) // a leader that has been replaced would still give its status
	if stage == whileWaiting {
		m.cede(keepers)
	}
	var holder share
	m.r.awaitStatus("the release of the large job, or the job back there", func(s *pb.Status) string {
		if holder = map[bool]share{true: keepers, false: old}[s.Allocation == keepers.name]; holder.name != keepers.name && s.Epoch > m.ceded {
			return ""
		} else if holder.name != keepers.name {
			return "it has not been claimed"
		}
		attend(m)
		return s.Handover.GetWaiting() + s.Waiting
	})
	if holder.name != keepers.name {
		m.settleIn(old)
		m.end(keepers)
		return
	} else if stage < onceReleased {
		m.end(old)
	}
	m.holder = keepers
	takeFromKeepers(m, last, pin)
}
