package restores

import (
	"fmt"
	"time"

	"halyard.example/kedge/internal/base/errcode"
	"halyard.example/kedge/internal/control/coordinator/fleet"
	"halyard.example/kedge/internal/format/pb"
)

// Nodes may come back with a newer checkpoint during a restore. Choose then names that one, and this file only decides whether to ask it again.
// A choice is never changed: its round ends, and all ranks begin another, in this launch or the next. That is only done while no
// rank has had success, since a program that has gone on from the older checkpoint may have cut files of its own back to it.

// firstRestore is the round that is to give the run its state.
type firstRestore struct {
	number uint64
	round  *round
	whole  uint64 // the newest checkpoint that was whole at the choice, even if its readers could not reach it
	tally  *tally // the latest

	abandoned *pb.Newer // for this, by the launcher; the round can then only fail
	since     time.Time // when that was
}

func (rs *Restores) noteChoice(number uint64, r *round) {
	whole, _ := rs.cat.Choose(rs.copies.Whole)
	rs.first = firstRestore{number: number, round: r, whole: whole.GetRecord().GetId(), tally: &tally{}}
}

// followFirst takes in a round's tally. A leader that has not made the choice takes the round up as it finds it.
func (rs *Restores) followFirst(number uint64, r *round, t *tally) {
	if rs.first.round == nil {
		rs.first = firstRestore{number: number, round: r}
	}
	if rs.first.round == r {
		rs.first.tally = t
	}
}

// cameBack returns the newer checkpoint that has become whole during the run's first restore, if the job would get to its step sooner by reading it now.
func (rs *Restores) cameBack() *pb.Newer {
	run, first := rs.cat.Running(), rs.first
	if run == nil || first.round == nil || run.Verdict != nil || run.Continues || !isPending(rs.cat.Round(first.number).GetChoice()) {
		return nil
	}
	chosen := rs.cat.Find(run.Chosen)
	newer, _ := rs.cat.Choose(rs.copies.Whole)
	if chosen == nil || newer.GetRecord().GetId() <= max(first.whole, run.Chosen) || rs.Choice() != newer || fitsRun(newer.Record, run) != nil {
		return nil
	}
	// A read that stands still is taken to do so for as long again. The nodes can give a checkpoint about as fast as they took in the last save.
	redo := time.Duration(newer.Record.ClockMs-chosen.Record.ClockMs) * time.Millisecond
	rest := max(rs.storeTime(rs.fromStore(chosen)-first.tally.tiers.GetStore()), rs.term.Still(first.round.read, first.round.chosen))
	gain := redo + rest - rs.term.SaveTime() - rs.storeTime(rs.fromStore(newer))
	if gain <= 0 {
		return nil
	}
	return &pb.Newer{Id: newer.Record.Id, Step: newer.Record.Step, GainMs: gain.Milliseconds(), AskedAgoMs: rs.term.Since(first.round.asked).Milliseconds()}
}

// fromStore returns the bytes of k that only the store could give.
func (rs *Restores) fromStore(k *pb.Checkpoint) int64 {
	tiers, _ := rs.sourcesWithout(k, func(*fleet.Node) bool { return false })
	return tiers.Store
}

// longestGuess keeps an estimate from a few bytes within a time.Duration.
const longestGuess = 1000 * time.Hour

// storeTime estimates how long the store takes to give so many bytes, at its pace in the run's restore.
// If it has given none yet, that is as long again as the restore has taken.
func (rs *Restores) storeTime(bytes int64) time.Duration {
	took, given := rs.term.Since(rs.first.round.chosen), rs.first.tally.tiers.GetStore()
	switch {
	case bytes <= 0:
		return 0
	case given == 0:
		return took
	}
	return time.Duration(min(float64(took)*float64(bytes)/float64(given), float64(longestGuess)))
}

// overtake reports whether a round must not succeed, and returns its verdict if it is to end now.
// An abandoned one is left to its launcher for a while, which would take an error for a crash.
func (rs *Restores) overtake(run *pb.Run, r *round, t *tally) (barred bool, verdict error) {
	switch first := rs.first; {
	case r != first.round:
		return false, nil
	case first.abandoned != nil && rs.term.Since(first.since) < rs.term.AttemptDeadline():
		return true, nil
	case first.abandoned != nil:
		return true, errcode.New(errcode.Unreachable, "%s; launch the job again", explainNewer(first.abandoned))
	case t.untold < run.Size || t.wished:
		return false, nil
	}
	if newer := rs.cameBack(); newer != nil {
		return true, errcode.New(errcode.Overtaken, "%s", explainNewer(newer))
	}
	return false, nil
}

func explainNewer(n *pb.Newer) string {
	return fmt.Sprintf("checkpoint %d (step %d) has come back, and is %v ahead", n.Id, n.Step, (time.Duration(n.GainMs) * time.Millisecond).Round(time.Second))
}

// Newer tells a launcher of a newer checkpoint that has come back, and that only another launch can take. It is nil if there is none.
func (rs *Restores) Newer() *pb.Newer {
	first := rs.first
	if first.abandoned != nil {
		return first.abandoned
	} else if t := first.tally; t == nil || t.told == 0 && !t.wished { // the ranks may yet take it by themselves
		return nil
	}
	return rs.cameBack()
}

// Abandon takes in an ABANDON command. It does nothing if the restore has ended meanwhile.
func (rs *Restores) Abandon(command *pb.Command) {
	if newer := rs.cameBack(); newer != nil && rs.first.abandoned == nil && rs.cat.Run.Id == command.AfterRun {
		newer.Abandoned = true
		rs.first.abandoned, rs.first.since = newer, rs.term.Now()
	}
}
