package chaos

import (
	"context"
	"slices"
	"time"

	"halyard.example/kedge/internal/format/pb"
	"halyard.example/kedge/internal/lab/history"
	"halyard.example/kedge/internal/launch/local"
)

// lastDrains takes a few seconds over a checkpoint, which is far longer than keepers need to gather it.
var lastDrains = []string{"--drain-rate", "3MB/s"}

func shrinkScenarios() []scenario {
	all := []scenario{
		{name: "shrink", script: shrinking(loseKeepersRack)},
		{name: "shrink-diskless", script: shrinking(loseKeepersRack), diskless: true, memory: 192 << 20},
		{name: "shrink-rows", script: shrinking(loseKeepersRow), layout: []int{3, 3, 3, 3}, rows: []int{0, 0, 1, 1}},
		{name: "shrink-troubled", script: troubledShrinking(0, 3)},
		{name: "shrink-troubled-all", script: troubledShrinking(0, 1, 2, 3, 4, 5, 6, 7), long: true},
	}
	for i := range all {
		if all[i].flags = lastDrains; all[i].layout == nil {
			all[i].layout = []int{4, 4, 4}
		}
	}
	return all
}

// ending is the end of an allocation whose store lacks the newest checkpoint and a pin.
type ending struct {
	r           *runner
	machine     *machine
	pin, newest uint64
}

func newEnding(r *runner) ending {
	e := ending{r: r, machine: &machine{r: r}, pin: r.steps(1).saved.ID}
	r.command(history.Pin, pb.Command_PIN, e.pin)
	e.newest = r.steps(2).saved.ID
	e.machine.mayEnd(r.nodes, true)
	return e
}

var shrinkToFour = &pb.Command{Verb: pb.Command_SHRINK, Shrink: &pb.Shrink{Wanted: 4, Most: 8}}

// giveBack returns the keepers, once the other agents have ended by themselves.
func (e ending) giveBack(status *pb.Status) (keepers []int) {
	r := e.r
	keepers = slices.DeleteFunc(slices.Clone(r.nodes), func(node int) bool { return !slices.Contains(status.Keepers.GetNodes(), local.NodeName(node)) })
	r.owed("the end of the other agents", 0, func(ctx context.Context) error {
		for slices.ContainsFunc(r.except(keepers), func(node int) bool { return r.cluster.Pid(node) != 0 }) && ctx.Err() == nil {
			r.sleep(20 * time.Millisecond)
		}
		return ctx.Err()
	})
	e.machine.mayEnd(keepers, false)
	return keepers
}

// finish drains, and goes on with other nodes.
func (e ending) finish() {
	r := e.r
	durable := r.drain()
	r.expect(durable == e.newest, "the newest checkpoint to be durable", durable)
	r.reallocate(r.emptyDisks)
	r.restored()
	r.awaitStatus("the pin", func(s *pb.Status) string {
		if !slices.ContainsFunc(s.Checkpoints, func(k *pb.CheckpointInfo) bool { return k.Id == e.pin && k.State == pb.StateDurable }) {
			return "it is not durable"
		}
		return ""
	})
}

// shrinking has a loss follow as soon as the other nodes have gone.
func shrinking(lose func(r *runner, keepers []int)) func(*runner) {
	return func(r *runner) {
		e := newEnding(r)
		var answer *pb.Answer
		r.owed("the shrinking", 0, func(ctx context.Context) (err error) {
			answer, err = r.cluster.Do(ctx, shrinkToFour)
			return err
		})
		r.expect(len(answer.Status.Nodes) < len(r.nodes), "a roster of the keepers alone", answer.Status.Nodes)
		// The loss may miss a bundle that has one copy, or come after its repair or its drain.
		for _, k := range answer.Status.Checkpoints {
			undrained := (k.Id == e.pin || k.Id == e.newest) && k.State == pb.StateSaved
			r.expect(!undrained || k.BundlesShort == 0, "enough copies on the keepers", k)
		}
		lose(r, e.giveBack(answer.Status))
		e.finish()
		r.conclude()
	}
}

// loseKeepersRack takes the leader's.
func loseKeepersRack(r *runner, keepers []int) {
	leader := r.leader()[0]
	rack := r.racks[slices.IndexFunc(r.racks, func(rack []int) bool { return slices.Contains(rack, leader) })]
	r.wipe(slices.DeleteFunc(keepers, func(node int) bool { return !slices.Contains(rack, node) })...)
}

func loseKeepersRow(r *runner, keepers []int) {
	row := slices.Concat(r.racks[0], r.racks[1])
	r.wipe(slices.DeleteFunc(keepers, func(node int) bool { return !slices.Contains(row, node) })...)
}

// troubledShrinking harms the leader, a rack, every node or the store, while the keepers gather or just after. Each round has another victim and harm.
func troubledShrinking(rounds ...int) func(*runner) {
	return func(r *runner) {
		for _, round := range rounds {
			round += int(r.Seed % 12)
			victims := [...]func() []int{r.leader, r.aRack, r.allNodes, func() []int { return nil }}[round%4]()
			e := newEnding(r)
			asking, stop := context.WithCancel(r.ctx)
			asked := make(chan struct{})
			go func() {
				defer close(asked)
				_, _ = r.cluster.Do(asking, shrinkToFour) // it may be called off, and the drain must end in any case
			}()
			r.sleep(r.upTo(200 * time.Millisecond))
			r.longOutage = 2 * time.Second
			e.machine.busy = r.nodes
			e.machine.strike([...]history.Harm{history.Kill, history.Freeze, history.Cut}[round%3], victims)
			stop()
			<-asked
			e.finish()
		}
		r.conclude()
	}
}
