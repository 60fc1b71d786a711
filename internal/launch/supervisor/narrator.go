package supervisor

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"halyard.example/kedge/internal/control/health"
	"halyard.example/kedge/internal/format/floats"
	"halyard.example/kedge/internal/format/pb"
	"halyard.example/kedge/internal/launch/facts"
	"halyard.example/kedge/internal/launch/waits"
)

// narrator finds what the job's log must say of its checkpoints.
type narrator struct {
	blowUp   uint64          // the last that was reported
	resumed  uint64          // the checkpoint last reported as restored
	refusal  string          // as last reported
	missed   map[string]bool // the pins that were reported, by run and call
	disks    map[string]bool // the nodes whose disks were reported
	sick     []string        // what was last reported of sick nodes
	memory   uint32          // the mode that was last reported
	saving   trouble
	draining trouble
}

// trouble is a fault that is reported once when it has lasted, and once when it is over.
type trouble struct {
	since    time.Time // zero while all is well
	reported bool
	past     uint64 // it is over when a checkpoint newer than this one gets through
}

// update reports whether the trouble has just begun or ended. through is the newest checkpoint that got through.
func (t *trouble) update(now time.Time, failing bool, through uint64) (began, ended bool) {
	switch {
	case !t.reported && !failing, through > t.past && !t.since.IsZero():
		ended, *t = t.reported, trouble{}
	case t.since.IsZero():
		t.since, t.past = now, through
	case !t.reported && now.Sub(t.since) >= waits.TroubleWait:
		began, t.reported = true, true
	}
	return began, ended
}

func (s *supervisor) narrate() {
	if s.phase == running {
		s.narrateSaving()
	}
	if s.Status == nil {
		return
	}
	s.narrateResume()
	s.sizer.warn(s.Status, &s.out)
	s.narrator.narrateDraining(s.Now, s.Status, &s.out)
	s.narrator.narratePins(s.Status, &s.out)
	s.narrator.narrateDisks(s.Status, &s.out)
	if text := s.narrator.memoryNews(s.Status); text != "" {
		s.say("saving", "%s", text)
	}
	s.narrator.narrateBlowUps(s.Status, &s.out)
	if refusal := s.Status.Refusal; refusal != "" && refusal != s.narrator.refusal && s.launches > 0 {
		s.narrator.refusal = refusal
		s.say("saving", "the job may not begin: %s", refusal)
	}
}

func (t *narrator) narratePins(status *pb.Status, out *Decision) {
	for _, m := range status.MissedPins {
		if key := fmt.Sprint(m.RunId, " ", m.Seq); !t.missed[key] {
			t.missed[key] = true
			out.say("saving", "step %d: %s", m.Step, m.Detail)
		}
	}
}

func (t *narrator) narrateDisks(status *pb.Status, out *Decision) {
	var healed []string
	troubled := map[string][]string{} // by cause
	for _, n := range status.Nodes {
		switch name := n.Hello.GetName(); {
		case !n.Up || t.disks[name] == (n.DiskTrouble != ""):
		case n.DiskTrouble != "":
			t.disks[name], troubled[n.DiskTrouble] = true, append(troubled[n.DiskTrouble], name)
		default:
			t.disks[name], healed = false, append(healed, name)
		}
	}
	for _, cause := range slices.Sorted(maps.Keys(troubled)) {
		out.say("saving", "going on without the disk of %s: %s", facts.List(troubled[cause]), cause)
	}
	if len(healed) > 0 {
		out.say("saving", "the disk of %s works again", facts.List(healed))
	}
}

// memoryNews returns what to say, if diskless nodes have come to save in another way.
func (t *narrator) memoryNews(status *pb.Status) string {
	if status.MemoryMode == nil || *status.MemoryMode == t.memory {
		return ""
	}
	t.memory = *status.MemoryMode
	return cmp.Or(status.MemoryNote, "the nodes have the memory to save every call in two domains")
}

func (t *narrator) narrateBlowUps(status *pb.Status, out *Decision) {
	for _, b := range facts.Newest(status).GetBlowUps() {
		if b.Id > t.blowUp {
			t.blowUp = b.Id
			out.say("saving", "%s", floats.Explain(b))
		}
	}
}

func (s *supervisor) narrateResume() {
	id := s.run().GetRestoredId()
	if id == 0 || id == s.narrator.resumed {
		return
	}
	s.narrator.resumed = id
	text := fmt.Sprint("resumed from checkpoint ", id)
	// A job that saves often may have pushed it out already.
	known := slices.Concat(s.Status.Checkpoints, s.before.GetCheckpoints())
	if i := slices.IndexFunc(known, func(c *pb.CheckpointInfo) bool { return c.Id == id }); i >= 0 {
		text += fmt.Sprintf(" (step %d), taken %s ago", known[i].Step, health.Span(s.Status.NowUnixMs-health.WrittenUnixMs(s.Status, known[i])))
	}
	if last := facts.Newest(s.before); last.GetId() > id && s.run().Id == s.runID() {
		text += fmt.Sprintf("; checkpoint %d (step %d) is newer, but could not be restored", last.Id, last.Step)
	}
	s.say("resume", "%s", text)
}

func (s *supervisor) narrateSaving() {
	var problem string
	switch run := s.run(); {
	case s.Status == nil:
		problem = "the cluster does not answer"
	case s.Status.Waiting != "":
		problem = "the cluster cannot serve: " + s.Status.Waiting
	case run.GetSkipped() > 0:
		problem = run.SkipDetail
	}
	last := facts.Newest(s.last)
	if began, ended := s.narrator.saving.update(s.Now, problem != "", last.GetId()); began {
		s.say("saving", "no checkpoint is being saved: %s. %s", problem, fallback("saved", last))
	} else if ended {
		s.say("saving", "saving again: %s", facts.Describe(last))
	}
}

func (t *narrator) narrateDraining(now time.Time, status *pb.Status, out *Decision) {
	problem, durable := status.StoreError, facts.NewestDurable(status)
	if still := status.Drain.GetStillMs(); problem == "" && still > waits.StillLimit.Milliseconds() {
		problem = strings.TrimSuffix("no byte has moved for "+health.Span(still)+": "+status.Drain.GetSetback(), ": ")
	}
	if began, ended := t.draining.update(now, problem != "", durable.GetId()); began {
		out.say("drain", "no checkpoint is reaching the store: %s. %s", problem, fallback("durable", durable))
	} else if ended {
		out.say("drain", "the store works again: %s is durable", facts.Describe(durable))
	}
}

func fallback(state string, c *pb.CheckpointInfo) string {
	if c == nil {
		return "None is " + state + " yet"
	}
	return fmt.Sprintf("The newest that is %s is %s", state, facts.Describe(c))
}
