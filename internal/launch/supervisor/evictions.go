package supervisor

import (
	"fmt"
	"regexp"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"halyard.example/kedge/internal/format/pb"
	"halyard.example/kedge/internal/launch/blame"
	"halyard.example/kedge/internal/launch/facts"
	"halyard.example/kedge/internal/launch/waits"
)

// The supervisor gives package blame its evidence, and shows an evicted node as sick. So the rules
// for sick nodes replace it, keep it as the last of the spares, and have an ensemble claim another.

// court stands between the supervisor and the judge of its nodes.
type court struct {
	*blame.Judge
	layout *layout // these four are the supervisor's
	sizer  *sizer
	seen   *Observation
	out    *Decision

	unmarked *pb.Status // this moment's, as the leader gave it
	crashed  bool       // some launch has
	hidden   bool       // the last launch had a watched job's outputs behind links, so the try without them comes before an eviction
	evicted  time.Time  // when a node last was
	savedID  uint64     // the last save that the judge has heard of
	exam     exam
	vigil    vigil
}

// exam is the last that was asked for.
type exam struct {
	serial uint64
	asked  time.Time
	open   bool
	hang   string // the one that it is for, if any
}

// markEvicted makes the status show the judge's cases.
func (c *court) markEvicted() {
	c.Expire(c.seen.Now)
	cases := c.Cases()
	c.layout.evicted = map[string]grade{}
	if c.seen.Status = c.unmarked; c.seen.Status == nil || len(cases) == 0 {
		return
	}
	c.seen.Status = proto.CloneOf(c.seen.Status)
	nodes := facts.ByName(c.seen.Status)
	for _, b := range cases {
		n := nodes[b.Node]
		if n == nil {
			continue
		}
		if n.Troubles++; blame.IsEvicted(b) && n.Sick == "" {
			n.Sick = b.Node + " is evicted, since " + b.Why
		}
		if c.IsHopeless(b.Node) {
			c.layout.evicted[b.Node] = hopeless
		} else if blame.IsEvicted(b) && b.Fault != pb.Blame_SLOW {
			c.layout.evicted[b.Node] = suspect
		}
	}
}

// announce tells of the judge's verdicts, and has them take effect.
func (c *court) announce() {
	verdicts := c.Verdicts()
	for _, v := range verdicts {
		e := Event{Kind: "evict", Nodes: v.Nodes, Text: fmt.Sprintf("evicting %s: %s", facts.List(v.Nodes), v.Why)}
		switch v.State {
		case pb.Blame_ON_TRIAL:
			c.evicted = c.seen.Now
		case pb.Blame_BLAMED:
			e.Kind, e.Text = "blame", fmt.Sprintf("the fault lies with %s: %s. For %.0f hours it is used only if no other node is left; tell the site's staff",
				facts.List(v.Nodes), v.Why, blame.Life.Hours())
		default:
			e.Kind, e.Text = "clear", fmt.Sprintf("the fault does not lie with %s: %s", facts.List(v.Nodes), v.Why)
		}
		c.out.Events = append(c.out.Events, e)
	}
	if len(verdicts) > 0 {
		c.markEvicted()
	}
}

// recallEvictions tells, before the first launch, of this allocation's nodes that an earlier one has evicted.
func (c *court) recallEvictions() {
	nodes := facts.ByName(c.seen.Status)
	for _, b := range c.Cases() {
		if blame.IsEvicted(b) && nodes[b.Node].GetUp() {
			ago := c.seen.Now.Sub(time.UnixMilli(b.LastUnixMs)).Round(time.Second)
			c.out.say("blame", "%s was evicted %v ago, since %s", b.Node, ago, b.Why)
		}
	}
}

// mayEvict reports whether the job has, or can get, any node besides its slots, or can shrink.
func (c *court) mayEvict() bool {
	return c.seen.Nodes != nil || c.layout.largest > 0 || len(c.layout.pool(facts.ByName(c.seen.Status))) > len(c.layout.slots)
}

// canReplace reports whether spares that have failed no launch would take the slots of all these nodes. An ensemble may find some.
func (c *court) canReplace(names []string) bool {
	return c.seen.Nodes != nil || c.sizer.wouldDrop(c.seen.Status, names, hopeless, terms{barred: suspect, sameSize: true})
}

// canOutrun is the same for nodes that are only slow.
func (c *court) canOutrun(names []string) bool {
	return c.seen.Nodes != nil || c.sizer.wouldDrop(c.seen.Status, names, ailing, terms{sameSize: true})
}

// awaitedEvictions returns the slots' nodes that have just been evicted, and for which an ensemble may yet find spares.
func (c *court) awaitedEvictions() (names []string) {
	if c.seen.Nodes == nil || c.seen.Now.Sub(c.evicted) > waits.JoinWait {
		return nil
	}
	for _, b := range c.Cases() {
		if b.State == pb.Blame_ON_TRIAL && slices.Contains(c.layout.slots, b.Node) {
			names = append(names, b.Node)
		}
	}
	return names
}

// accuse puts a crash before the judge, or in its place the hang for which the nodes were examined.
// It reports whether the exam has shown that this was no long step.
func (c *court) accuse(f blame.Failure, charged bool) (stuck bool) {
	if c.exam.hang != "" {
		f = blame.Hang(c.layout.slots, c.exams())
		f.General = f.General || facts.StoreIsDown(c.seen.Status)
	} else if !facts.StoreIsDown(c.seen.Status) {
		f.Stall = c.vigil.stall
	}
	if f.General {
		f.Suspects = nil
	}
	f.Charged, c.crashed, c.vigil = charged, true, vigil{kept: c.exam.hang == ""}
	c.Failed(c.seen.Now, f, func(nodes []string) bool { return !c.hidden && c.canReplace(nodes) })
	c.announce()
	return f.Fault == pb.Blame_HANG && len(f.Suspects) > 0 && !f.Doubtful
}

// followPace tells the judge of the running launch's saves and exams.
func (c *court) followPace(run *pb.RunStatus, progress bool, left, relaunch time.Duration) {
	if c.exam.open && c.exam.hang == "" && c.examIsOver(waits.CalmEvery) {
		c.exam.open = false
		c.Examined(c.seen.Now, c.exams())
		c.vigil.hear(c.layout.slots, c.exams())
	}
	if progress && run.GetLastId() != 0 { // or else a save of the last launch has ended late
		c.GotOn(c.seen.Now)
		c.vigil = vigil{}
	}
	if c.vigil.begin(c.seen.Now, run, c.mayEvict() && !c.layout.watched); !c.exam.open && c.vigil.isDue(c.seen.Now, c.exam.asked) {
		c.askExam("")
	}
	if newest := facts.Newest(c.seen.Status); newest != nil && newest.Id == run.GetLastId() && newest.Id != c.savedID && c.mayEvict() {
		save := blame.Save{Step: newest.Step, Taken: time.UnixMilli(newest.TakenUnixMs), Left: left, Relaunch: relaunch}
		if c.savedID = newest.Id; c.Saved(c.seen.Now, save, c.canOutrun) && !c.exam.open {
			c.askExam("")
		}
	}
	c.announce()
}

// isCalm reports whether no exam needs a poll for a while.
func (c *court) isCalm(while time.Duration) bool {
	return c.exam.hang == "" && !c.vigil.isDue(c.seen.Now.Add(while), c.exam.asked)
}

func (c *court) askExam(hang string) {
	e := &c.exam
	*e = exam{serial: max(uint64(c.seen.Now.UnixMilli()), e.serial+1), asked: c.seen.Now, open: true, hang: hang}
}

// exams returns the answers of the slots' nodes.
func (c *court) exams() map[string]*pb.Exam {
	nodes, exams := facts.ByName(c.seen.Status), map[string]*pb.Exam{}
	for _, name := range c.layout.slots {
		if e := nodes[name].GetExam(); e != nil && e.Serial == c.exam.serial {
			exams[name] = e
		}
	}
	return exams
}

// examIsOver allows for the time until the next poll, which carries the request.
func (c *court) examIsOver(poll time.Duration) bool {
	return len(c.exams()) == len(c.layout.slots) || c.seen.Now.Sub(c.exam.asked) > poll+waits.ExamWait
}

// launch fills in what the judge wants of a launch.
func (c *court) launch(p *Plan) {
	p.Suspicious, c.exam = c.crashed && c.mayEvict(), exam{serial: c.exam.serial}
	c.hidden = c.layout.watched && p.Renew && !p.LastTry
	c.vigil = vigil{kept: c.vigil.kept}
	c.Launched(c.layout.slots)
}

// hang describes the job's hang, if it has one. That stands while the nodes are examined.
func (c *court) hang(p *pulse, run *pb.RunStatus) string {
	if c.exam.hang != "" {
		return c.exam.hang
	}
	p.unhung = p.longest
	return p.hang(c.seen.Now, run)
}

// examinesHang reports whether a hung job has to stay until the agents have had a look at its ranks.
func (c *court) examinesHang(hang string) bool {
	if c.exam.hang == "" && c.mayEvict() && !c.layout.watched {
		c.askExam(hang)
	}
	return c.exam.hang != "" && !c.examIsOver(0)
}

// refusedStep is what srun says of each node whose slurmd does not start a task.
var refusedStep = regexp.MustCompile(`Task launch for \S+ failed on node ([^\s:]+)`)

// hearProbe tells the judge of a probe that has just ended, unless the slots have changed meanwhile.
func (c *court) hearProbe(nodes []string, failure string) {
	var named Origin
	for _, match := range refusedStep.FindAllStringSubmatch(failure, -1) {
		named.Hosts = append(named.Hosts, match[1])
	}
	if c.seen.Status != nil && slices.Equal(nodes, c.layout.slots) {
		c.Probed(c.seen.Now, nodes, failure != "", c.layout.nodesOf(named, c.seen.Status), c.canReplace)
		c.announce()
	}
}
