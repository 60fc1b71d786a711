package catalog

import (
	"cmp"
	"slices"
	"strings"

	"google.golang.org/protobuf/proto"

	"halyard.example/kedge/internal/base/rankenv"
	"halyard.example/kedge/internal/format/pb"
)

const (
	keptRuns     = 256
	keptOutcomes = 16
	keptRounds   = 8
)

// Running returns the run that may commit, or nil.
func (c Catalog) Running() *pb.Run {
	if c.Run == nil || c.Run.Ended {
		return nil
	}
	return c.Run
}

// Ended reports whether the run with this ID is known to be over.
func (c Catalog) Ended(id string) bool { return slices.Contains(c.EndedRuns, id) }

// begin fences the current run and starts another.
func (c editor) begin(op *pb.Entry_Begin) {
	if run := c.cat().Running(); run != nil {
		c.endRun(run.Id)
	}
	c.Serial++
	c.Keepers = nil // a run needs every node
	handedOn := c.Run.GetHandedOn()
	if c.Run = proto.CloneOf(op.Run); isCommand(c.Run) && handedOn > c.Next.ResetAt {
		c.Run.HandedOn = handedOn
	}
	c.Run.Number, c.Run.Version = c.Serial, c.Version
	c.Next.Run, c.NextChanged = c.Serial, true
	c.Run.Origin = cmp.Or(op.Resumes.GetOrigin(), c.Serial)
	c.Run.Continues, c.Run.Stop = c.Next.Job == "" || op.Resumes.GetContinues(), op.Resumes.GetStop()
	if verdict := op.Resumes.GetRestored(); verdict != nil {
		c.choose(verdict)
	}
	if op.Resumes.GetSavedSince() {
		c.Run.Branches, c.Run.Chosen = false, 0
	}
	for _, k := range c.Checkpoints {
		c.attribute(k.Record)
	}
}

// isCommand reports whether a run is one command of a script, whose restore and save are two runs.
func isCommand(run *pb.Run) bool { return strings.HasPrefix(run.Id, rankenv.CommandPrefix) }

// CallsBefore returns the number of checkpoint calls that came before a round.
func CallsBefore(round uint64) uint64 { return round >> 20 }

// attribute gives the running run the outcome of a record that it made in an earlier epoch.
func (c editor) attribute(record *pb.Record) {
	run := c.cat().Running()
	if run == nil || run.Origin != record.Run || c.cat().History().Foreign(record) || c.cat().Outcome(record.Seq) != nil ||
		slices.ContainsFunc(c.Checkpoints, func(k *pb.Checkpoint) bool {
			return !k.Saved() && k.Record.Run == run.Origin && k.Record.Seq == record.Seq
		}) {
		return
	}
	if !c.HasSaved { // or else a later record has carried the same gaps
		c.descendFrom(record)
	}
	run.SettledSeq = max(run.SettledSeq, record.Seq)
	if run.Branches && record.Seq > CallsBefore(run.Verdict.Round) {
		run.Branches, run.Chosen = false, 0
	}
	c.setOutcome(&pb.Outcome{Seq: record.Seq, Step: record.Step, Id: record.Id})
}

// endRun fences a run. What it had committed but not saved is never reported.
func (c editor) endRun(id string) {
	c.EndedRuns = last(append(c.EndedRuns, id), keptRuns)
	run := c.cat().Running()
	if run.GetId() != id {
		return
	}
	run.Ended, run.Chosen = true, 0
	c.Checkpoints = slices.DeleteFunc(c.Checkpoints, func(k *pb.Checkpoint) bool { return !k.Saved() && k.Record.Run == run.Origin })
	// A number that no run has keeps a later epoch from resuming this one.
	c.Serial++
	c.Next.Run, c.NextChanged = c.Serial, true
}

// Outcome returns the outcome of the current run's attempt seq, if it is recent.
func (c Catalog) Outcome(seq uint64) *pb.Outcome {
	if i, found := c.outcomePosition(seq); found {
		return c.Run.Outcomes[i]
	}
	return nil
}

func (c Catalog) outcomePosition(seq uint64) (int, bool) {
	return slices.BinarySearchFunc(c.Run.Outcomes, seq, func(o *pb.Outcome, seq uint64) int { return cmp.Compare(o.Seq, seq) })
}

// setOutcome records an outcome, and forgets old ones other than the newest
// saved and the newest durable.
func (c editor) setOutcome(outcome *pb.Outcome) {
	c.Run.Continues = c.Run.Continues || outcome.Id != 0
	i, _ := c.cat().outcomePosition(outcome.Seq)
	all := slices.Insert(c.Run.Outcomes, i, outcome)
	var kept []*pb.Outcome
	sawSaved := false
	for _, o := range slices.Backward(all) {
		draining := o.Id != 0 && (o.Id == c.Next.Floor || o.Id == c.Drain.Id)
		if len(kept) < keptOutcomes || o == outcome || o.Id != 0 && !sawSaved || draining {
			kept = append(kept, o)
		}
		sawSaved = sawSaved || o.Id != 0
	}
	slices.Reverse(kept)
	c.Run.Outcomes = kept
}

// Round returns one of the current run's recent rounds, or nil.
func (c Catalog) Round(number uint64) *pb.Round {
	for _, r := range c.Run.Rounds {
		if r.Choice.Round == number {
			return r
		}
	}
	return nil
}

// choose records a round's choice or, the second time, its verdict.
func (c editor) choose(choice *pb.Choice) {
	run := c.Run
	if round := c.cat().Round(choice.Round); round != nil {
		round.Choice = choice
	} else {
		run.Rounds = last(append(run.Rounds, &pb.Round{Choice: choice, Version: c.Version}), keptRounds)
	}
	switch {
	case choice.Restored:
		run.Restored, run.Verdict, run.Branches, run.Chosen = choice.Id, choice, true, choice.Id
		if isCommand(run) {
			run.HandedOn = choice.Id
		}
	case choice.Error == "":
		run.Chosen = choice.Id
	case !run.Branches:
		run.Chosen = 0
	default:
		run.Chosen = run.Restored
	}
}
