// Package blame decides which nodes lose their ranks although their agents are well.
//
// Every eviction is an experiment. The node is on trial until the job shows that the fault went with it, and it is
// cleared if the fault stays. An evicted node changes places with a spare, so the job never has fewer nodes for it.
// The package reads no clock and does no I/O. journal/bad-nodes.md has the reasons for its rules.
package blame

import (
	"maps"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"halyard.example/kedge/internal/format/pb"
)

const (
	// Life is how long a case lasts after the node's last fault. It outlasts a repair and a wait in the queue, of about a day each.
	Life = 72 * time.Hour
	// firstPause is how long an experiment that has failed stops others like it. Each further one doubles that.
	firstPause = 6 * time.Hour
	// mostTrials bounds the launches that a fault of the whole job can spend on experiments.
	mostTrials = 2
)

// Verdict is a change in some nodes' standing.
type Verdict struct {
	State pb.Blame_State
	Nodes []string
	Why   string
}

// Judge has the cases of one job.
type Judge struct {
	cases    map[string]*dossier // by node
	slots    []string            // of the last launch
	verdicts []Verdict           // not yet taken
	loop     loop
	failures int            // of this allocation, that began on some node
	vague    []string       // the suspects of the last failure that had several, until one is named
	excused  map[int]*pause // by slot: its ranks fail wherever they run
	pace     pace
}

// dossier is a case, with what only this allocation needs of it.
type dossier struct {
	*pb.Blame
	provenAt time.Time // a job that gets on from then has got rid of the fault
	apart    bool      // it was evicted in this allocation, for failures between which the job got on
	inLoop   int       // its strikes that the job has been charged with since it last got on
}

// pause stops a kind of experiment for a while.
type pause struct {
	until time.Time
	times int
}

func (p *pause) begin(now time.Time) {
	p.until, p.times = now.Add(firstPause<<min(p.times, 10)), p.times+1
}

func (p *pause) holds(now time.Time) bool { return p != nil && now.Before(p.until) }

// New returns a judge that knows of the stored cases.
func New(stored []*pb.Blame, now time.Time) *Judge {
	j := &Judge{cases: map[string]*dossier{}, excused: map[int]*pause{}}
	for _, b := range stored {
		// Only the allocation that began one of these can tell whether it has helped.
		if b.State == pb.Blame_ON_TRIAL && !isFailure(b.Fault) {
			continue
		}
		b = proto.CloneOf(b)
		b.LastUnixMs = min(b.LastUnixMs, now.UnixMilli()) // its writer's clock may have been ahead
		j.cases[b.Node] = &dossier{Blame: b, provenAt: proofTime(b)}
	}
	j.Expire(now)
	return j
}

func isFailure(f pb.Blame_Fault) bool { return f == pb.Blame_CRASH || f == pb.Blame_HANG }

// IsEvicted reports whether a case keeps ranks off its node.
func IsEvicted(b *pb.Blame) bool {
	return b.GetState() == pb.Blame_ON_TRIAL || b.GetState() == pb.Blame_BLAMED
}

// Expire forgets the cases that are too old.
func (j *Judge) Expire(now time.Time) {
	maps.DeleteFunc(j.cases, func(_ string, d *dossier) bool { return now.Sub(time.UnixMilli(d.LastUnixMs)) >= Life })
}

// Cases returns a copy of them all, by node.
func (j *Judge) Cases() (all []*pb.Blame) {
	for _, d := range j.sorted() {
		all = append(all, proto.CloneOf(d.Blame))
	}
	return all
}

// Verdicts returns those since its last call.
func (j *Judge) Verdicts() (news []Verdict) {
	news, j.verdicts = j.verdicts, nil
	return news
}

// Launched takes in the nodes of a launch. A node that is still among them has had no experiment, so its failures are not forgiven.
func (j *Judge) Launched(slots []string) {
	j.slots = slices.Clone(slots)
	for _, d := range j.sorted() {
		if i := slices.Index(j.loop.tried, int(d.Slot)); i >= 0 && d.inLoop > 0 && IsEvicted(d.Blame) && j.keepsRanks(d.Node) {
			j.loop.tried, j.loop.kept = slices.Delete(j.loop.tried, i, i+1), append(j.loop.kept, d.Node)
		}
	}
	j.pace.restart()
}

// Abandon clears the nodes that are on trial, since the job fails as before. Its failures count against no node in a later run.
func (j *Judge) Abandon() {
	j.conclude(j.trials(isFailure), pb.Blame_CLEARED, "the job fails without it too")
	for _, node := range j.loop.struck {
		if d := j.cases[node]; d != nil && !IsEvicted(d.Blame) {
			delete(j.cases, node)
		}
	}
	j.loop = loop{}
}

func (j *Judge) sorted() (all []*dossier) {
	for _, node := range slices.Sorted(maps.Keys(j.cases)) {
		all = append(all, j.cases[node])
	}
	return all
}

// trials returns the experiments on some faults that are under way. A node that no spare could replace is in none.
func (j *Judge) trials(of func(pb.Blame_Fault) bool) []*dossier {
	return slices.DeleteFunc(j.sorted(), func(d *dossier) bool {
		return d.State != pb.Blame_ON_TRIAL || !of(d.Fault) || slices.Contains(j.slots, d.Node)
	})
}

// open replaces a node's case.
func (j *Judge) open(now time.Time, node string, fault pb.Blame_Fault) *dossier {
	d := &dossier{Blame: &pb.Blame{Node: node, Fault: fault, SinceUnixMs: now.UnixMilli(), LastUnixMs: now.UnixMilli()}}
	d.Slot = int32(slices.Index(j.slots, node))
	j.cases[node] = d
	return d
}

func (j *Judge) evict(nodes []*dossier, why string) {
	for _, d := range nodes {
		d.Why = why
	}
	j.conclude(nodes, pb.Blame_ON_TRIAL, why)
}

func (j *Judge) conclude(nodes []*dossier, state pb.Blame_State, why string) {
	if len(nodes) == 0 {
		return
	}
	v := Verdict{State: state, Why: why}
	for _, d := range nodes {
		if d.State, v.Nodes = state, append(v.Nodes, d.Node); state == pb.Blame_CLEARED {
			d.Strikes, d.inLoop, d.apart = 0, 0, false
		}
	}
	j.verdicts = append(j.verdicts, v)
}

// few is the most nodes that can stand out from so many.
func few(nodes int) int { return max(1, nodes/4) }

// IsOnTrial reports whether a node is evicted, with no verdict yet.
func (j *Judge) IsOnTrial(node string) bool {
	return j.cases[node] != nil && j.cases[node].State == pb.Blame_ON_TRIAL
}
