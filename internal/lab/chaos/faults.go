package chaos

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"golang.org/x/sys/unix"

	"halyard.example/kedge/internal/format/pb"
	"halyard.example/kedge/internal/lab/history"
)

// kind is one kind of failure.
type kind struct {
	name string
	// What the job is owed while the failure lasts, if it is the only one and there are three racks or more.
	owes response
	root bool // needs disk images
	// aim chooses the victims while the cluster is still well, and returns the blow.
	aim func(r *runner) (strike func())
}

type response int

const (
	waits      response = iota // nothing, until the failure is over
	relaunches                 // a new run on the other nodes restores and saves
	goesOn                     // the same run keeps saving
)

func on(choose func(*runner) []int, blow func(*runner, ...int)) func(*runner) func() {
	return func(r *runner) func() {
		nodes := choose(r)
		return func() { blow(r, nodes...) }
	}
}

func now(blow func(*runner)) func(*runner) func() {
	return func(r *runner) func() { return func() { blow(r) } }
}

func (r *runner) aNode() []int    { return []int{pick(r, r.nodes)} }
func (r *runner) aRack() []int    { return pick(r, r.racks) }
func (r *runner) allNodes() []int { return r.nodes }

func twoRacks(r *runner) []int {
	order := r.rand.Perm(len(r.racks))
	return slices.Concat(r.racks[order[0]], r.racks[order[1]])
}

// voters returns the leader, and then the other voters.
func (r *runner) voters() (voters []int) {
	status := r.awaitStatus("a leader", func(*pb.Status) string { return "" })
	voters = append(voters, slices.Index(names(r.nodes), status.Leader))
	for _, node := range status.Nodes {
		if name := node.GetHello().GetName(); node.Voter && name != status.Leader {
			voters = append(voters, slices.Index(names(r.nodes), name))
		}
	}
	return voters
}

func (r *runner) leader() []int { return r.voters()[:1] }

func leadersRack(r *runner) []int {
	leader := r.leader()[0]
	return r.racks[slices.IndexFunc(r.racks, func(rack []int) bool { return slices.Contains(rack, leader) })]
}

func majority(r *runner) []int {
	voters := r.voters()
	r.rand.Shuffle(len(voters), func(i, j int) { voters[i], voters[j] = voters[j], voters[i] })
	return voters[:len(voters)/2+1]
}

func isolate(r *runner, nodes ...int) { r.cut(nodes, append(r.except(nodes), theStore)) }

// estrange leaves nodes the store, where they could do harm.
func estrange(r *runner, nodes ...int) { r.cut(nodes, r.except(nodes)) }

// oneWay drops, in one direction, either all packets or only new and old connections that one side made.
func oneWay(r *runner, nodes ...int) {
	from, to := nodes, r.except(nodes)
	if r.rand.IntN(2) == 0 {
		from, to = to, from
	}
	selector := pick(r, []string{"", fmt.Sprintf("ipproto tcp dport %d-%d", controlPort, dataPort)})
	r.note(history.Cut, fmt.Sprint("from ", from, " ", selector), nodes...)
	r.avoid(nodes)
	r.drop(from, to, selector)
}

// cutData stops chunks to and from nodes, which still hear the leader.
func cutData(r *runner, nodes ...int) {
	selector := fmt.Sprint("ipproto tcp dport ", dataPort)
	r.note(history.Cut, "chunks only", nodes...)
	r.avoid(nodes)
	r.drop(nodes, r.nodes, selector)
	r.drop(r.except(nodes), nodes, selector)
}

func cutFromStore(r *runner, nodes ...int) {
	r.note(history.Cut, fmt.Sprint("from ", nodes), theStore)
	r.drop(nodes, []int{theStore}, "")
	r.drop([]int{theStore}, nodes, "")
}

func oldDisks(choose func(*runner) []int) func(*runner) func() {
	return func(r *runner) func() {
		bringBack := r.keepDisks(choose(r)...)
		r.saving()
		r.saving()
		return bringBack
	}
}

var kinds = []kind{
	{name: "kill-rank", owes: relaunches, aim: now(func(r *runner) { r.signalRank(unix.SIGKILL) })},
	{name: "freeze-rank", aim: now(func(r *runner) { r.signalRank(unix.SIGSTOP) })},
	{name: "kill-agent", aim: on((*runner).aNode, func(r *runner, nodes ...int) { r.killAgent(nodes[0]) })},
	{name: "freeze-agent", aim: on((*runner).aNode, func(r *runner, nodes ...int) { r.freezeAgent(nodes[0]) })},
	{name: "kill-node", owes: relaunches, aim: on((*runner).aNode, (*runner).kill)},
	{name: "freeze-node", owes: relaunches, aim: on((*runner).aNode, (*runner).freeze)},
	{name: "wipe-node", owes: relaunches, aim: on((*runner).aNode, (*runner).wipe)},
	{name: "kill-leader", owes: relaunches, aim: on((*runner).leader, (*runner).kill)},
	{name: "freeze-leader", owes: relaunches, aim: on((*runner).leader, (*runner).freeze)},
	{name: "cut-leader", owes: relaunches, aim: on((*runner).leader, estrange)},
	{name: "kill-voters", aim: on(majority, (*runner).kill)},
	{name: "freeze-voters", aim: on(majority, (*runner).freeze)},
	{name: "kill-rack", owes: relaunches, aim: on((*runner).aRack, (*runner).kill)},
	{name: "wipe-rack", owes: relaunches, aim: on((*runner).aRack, (*runner).wipe)},
	{name: "freeze-rack", owes: relaunches, aim: on((*runner).aRack, (*runner).freeze)},
	{name: "cut-rack", owes: relaunches, aim: on((*runner).aRack, isolate)},
	{name: "cut-leaders-rack", owes: relaunches, aim: on(leadersRack, estrange)},
	{name: "old-disk-rack", aim: oldDisks((*runner).aRack)},
	{name: "one-way", aim: on((*runner).aRack, oneWay)},
	{name: "one-way-leader", aim: on((*runner).leader, oneWay)},
	{name: "cut-data", owes: relaunches, aim: on((*runner).aRack, cutData)},
	{name: "kill-two-racks", aim: on(twoRacks, (*runner).kill)},
	{name: "wipe-two-racks", aim: on(twoRacks, (*runner).wipe)},
	{name: "cut-two-racks", aim: on(twoRacks, estrange)},
	{name: "power-cut", aim: now(func(r *runner) { r.kill(r.nodes...); r.stopStore(history.Kill) })},
	{name: "freeze-all", aim: on((*runner).allNodes, (*runner).freeze)},
	{name: "wipe-all", aim: on((*runner).allNodes, (*runner).wipe)},
	{name: "old-disk-all", aim: oldDisks((*runner).allNodes)},
	{name: "kill-store", owes: goesOn, aim: now(func(r *runner) { r.stopStore(history.Kill) })},
	{name: "freeze-store", owes: goesOn, aim: now(func(r *runner) { r.stopStore(history.Freeze) })},
	{name: "cut-store", owes: goesOn, aim: on(leadersRack, cutFromStore)},
	{name: "full-store", owes: goesOn, root: true, aim: now(func(r *runner) { r.fill(theStore) })},
	{name: "full-disk", owes: goesOn, root: true, aim: on((*runner).aNode, (*runner).fill)},
	{name: "full-disks", root: true, aim: on((*runner).allNodes, (*runner).fill)},
	{name: "spoil-rack", owes: relaunches, aim: on((*runner).aRack, func(r *runner, nodes ...int) { spoil(r, pick(r, damages), nodes...) })},
}

func kindNamed(name string) kind {
	return kinds[slices.IndexFunc(kinds, func(k kind) bool { return k.name == name })]
}

// phase waits for a moment in the life of a checkpoint. The job is running and saving.
type phase struct {
	name  string
	reach func(r *runner)
}

func nextCall(r *runner) {
	called := r.job.now().called
	r.until("a checkpoint call", 0, func(_ *job, h heard) bool { return h.called > called })
}

var phases = []phase{
	{"snapshot", nextCall},
	{"copy or commit", func(r *runner) {
		nextCall(r)
		r.sleep(r.upTo(40 * time.Millisecond))
	}},
	{"collection", func(r *runner) { r.saving() }},
	{"drain", func(r *runner) {
		durable := r.job.now().durable.ID
		r.until("a drain", 0, func(_ *job, h heard) bool { return h.durable.ID > durable })
		r.sleep(r.upTo(300 * time.Millisecond))
	}},
	{"restore", func(r *runner) {
		r.relaunch()
		r.until("a probe", 0, func(_ *job, h heard) bool { return h.probed > 0 })
	}},
}

// episode strikes once, in a phase, and holds the service to what it owes during and after.
func episode(r *runner, k kind, p phase) {
	strike := k.aim(r)
	p.reach(r)
	struck := r.record.Now()
	strike()
	owes := k.owes
	if len(r.racks) < 3 || p.name == "restore" && owes == goesOn {
		owes = waits
	}
	switch owes {
	case relaunches:
		r.relaunch()
		r.savingSince(costPrefix+k.name, struck)
	case goesOn:
		r.savingSince(costPrefix+k.name, struck)
		fallthrough
	case waits:
		// Most outages are shorter than the service's timeouts, and some are longer.
		r.sleep(r.upTo(pick(r, []time.Duration{time.Second, time.Second, r.longOutage})))
	}
	healed := r.record.Now()
	r.heal()
	if owes == waits {
		// Ranks that lived through it must go on by themselves, and the others are relaunched.
		r.savingSince(costPrefix+k.name+", from its end", healed)
	}
	r.recovered()
}

// costPrefix marks the waits that make up the table of costs.
const costPrefix = "saving again after "

// recovered waits for all that is owed once faults have stopped.
func (r *runner) recovered() {
	r.saving()
	for _, j := range r.jobs {
		if j != r.job {
			r.ended("replaced ranks to be told so", j)
		}
	}
	r.settle()
}

// soak strikes at random, often several times over, until Failures nodes have failed.
func soak(r *runner) {
	possible := slices.DeleteFunc(slices.Clone(kinds), func(k kind) bool { return k.root && !privileged() })
	// As in real life, most failures are of single nodes.
	for _, name := range []string{"kill-node", "wipe-node", "kill-rack", "wipe-rack"} {
		possible = append(possible, slices.Repeat([]kind{kindNamed(name)}, 6)...)
	}
	warmUp(r)
	r.watch(time.Second, r.meddler)
	for r.failures < r.Failures {
		if r.rand.IntN(3) > 0 {
			episode(r, pick(r, possible), pick(r, phases))
		} else {
			pileUp(r, possible)
		}
	}
	r.conclude()
}

// pileUp strikes two or three times before anything is healed, so that later blows land in elections, repairs and restores.
func pileUp(r *runner, possible []kind) {
	var strikes []func()
	for range 2 + r.rand.IntN(2) {
		strikes = append(strikes, pick(r, possible).aim(r))
	}
	pick(r, phases).reach(r)
	for _, strike := range strikes {
		strike()
		if r.rand.IntN(2) == 0 {
			r.relaunch()
		}
		r.sleep(r.upTo(pick(r, []time.Duration{100 * time.Millisecond, 2 * time.Second})))
	}
	r.heal()
	r.recovered()
}

func unpinAll(r *runner) {
	status := r.awaitStatus("a list", func(s *pb.Status) string { return s.Waiting })
	for _, k := range status.Checkpoints {
		if k.Pinned {
			r.command(history.Unpin, pb.Command_UNPIN, k.Id)
		}
	}
}

// meddler returns an operator who pins, unpins, drains and verifies, whatever state the cluster is in.
func (r *runner) meddler(ctx context.Context) func() {
	choose := rand.New(rand.NewPCG(r.Seed, 0))
	return func() {
		ctx, cancel := context.WithTimeout(ctx, 2*time.Second)
		defer cancel()
		answer, _ := r.cluster.Do(ctx, &pb.Command{Verb: pb.Command_LIST})
		list := answer.GetCheckpoints()
		if len(list) == 0 {
			return
		}
		// Any of these may fail, and the record says which did.
		pinned := slices.IndexFunc(list, func(k *pb.CheckpointInfo) bool { return k.Pinned })
		switch id, turn := list[choose.IntN(len(list))].Id, choose.IntN(8); {
		case pinned < 0:
			_ = r.do(ctx, history.Pin, &pb.Command{Verb: pb.Command_PIN, Id: id})
		case turn == 0:
			_ = r.do(ctx, history.Unpin, &pb.Command{Verb: pb.Command_UNPIN, Id: list[pinned].Id})
		case turn == 1:
			_, _ = r.cluster.Do(ctx, &pb.Command{Verb: pb.Command_VERIFY, Id: id})
		case turn == 2:
			_, _ = r.cluster.Do(ctx, &pb.Command{Verb: pb.Command_DRAIN})
		}
	}
}

// warmUp starts the job and lets it make a checkpoint durable, so that there is always one to fall back on.
func warmUp(r *runner) {
	r.relaunch()
	r.until("a first durable checkpoint", 0, func(_ *job, h heard) bool { return h.durable.ID != 0 })
	r.plant()
}
