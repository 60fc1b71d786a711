package restores

import (
	"cmp"
	"fmt"
	"time"

	"halyard.example/kedge/internal/base/errcode"
	"halyard.example/kedge/internal/control/catalog"
	"halyard.example/kedge/internal/control/coordinator/fleet"
	"halyard.example/kedge/internal/format/pb"
)

// Nodes may come back with a newer checkpoint after a run's choice. Choose then names that one, and this file only decides
// whether to ask it again. A choice is never changed: its round ends, and all ranks begin another, in this launch or the next.

// firstChoice is what this leader knows of the choice that the run is to go on from.
type firstChoice struct {
	round    *round
	whole    uint64    // the newest that was whole then, even if its readers could not reach it
	restored time.Time // zero until all ranks have their bytes
	tally    *tally    // the latest
}

func (rs *Restores) noteFirstChoice(r *round) {
	whole, _ := rs.cat.Choose(rs.copies.Whole)
	rs.first = firstChoice{round: r, whole: whole.GetRecord().GetId(), tally: &tally{}}
}

// cameBack returns the newer checkpoint that has become whole since the run's choice, or nil, and how much sooner the job would get
// to its step by reading it now. A run that has made a checkpoint call is about to pass it over.
func (rs *Restores) cameBack() (newer *pb.Checkpoint, gain time.Duration) {
	run := rs.cat.Running()
	chosen := rs.cat.Find(run.GetChosen())
	if chosen == nil || rs.first.round == nil || run.SettledSeq > 0 || len(run.Outcomes)+len(rs.attempts.Open()) > 0 {
		return nil, 0
	}
	newer, _ = rs.cat.Choose(rs.copies.Whole)
	if newer.GetRecord().GetId() <= max(rs.first.whole, chosen.Record.Id) || fitsRun(newer.Record, run) != nil || rs.Fork() != "" || rs.cat.RollingBack() {
		return nil, 0
	}
	// The nodes can give a checkpoint about as fast as they took in the last save.
	stay := time.Duration(newer.Record.ClockMs-chosen.Record.ClockMs) * time.Millisecond
	change := rs.term.SaveTime() + rs.storeTime(rs.fromStore(newer))
	if first := rs.first; first.restored.IsZero() {
		// A read that stands still is taken to do so for as long again.
		stay += max(rs.storeTime(rs.fromStore(chosen)-first.tally.tiers.GetStore()), rs.term.Still(first.round.read, first.round.chosen))
	} else {
		stay -= rs.term.Since(first.restored)
	}
	return newer, stay - change
}

// fromStore returns the bytes of k that only the store could give.
func (rs *Restores) fromStore(k *pb.Checkpoint) int64 {
	tiers, _ := rs.sourcesWithout(k, func(*fleet.Node) bool { return false })
	return tiers.Store
}

// storeTime estimates how long the store takes to give so many bytes, at its pace in the run's restore.
// If it has given none yet, that is as long again as the restore has taken.
func (rs *Restores) storeTime(bytes int64) time.Duration {
	first := rs.first
	took, given := cmp.Or(first.restored, rs.term.Now()).Sub(first.round.chosen), first.tally.tiers.GetStore()
	switch {
	case bytes <= 0:
		return 0
	case given == 0:
		return took
	}
	return time.Duration(min(float64(took)*float64(bytes)/float64(given), float64(longestGuess)))
}

// longestGuess keeps an estimate from a few bytes within a time.Duration.
const longestGuess = 1000 * time.Hour

// overtake returns the verdict that has all ranks restore a newer checkpoint instead, if that is sooner and no program could notice.
func (rs *Restores) overtake(run *pb.Run, choice *pb.Choice, t *tally) error {
	if t.untold < run.Size || t.wished || run.Verdict != nil || catalog.CallsBefore(choice.Round) > 0 {
		return nil
	}
	newer, gain := rs.cameBack()
	if newer == nil || gain <= 0 {
		return nil
	}
	return errcode.New(errcode.Overtaken, "%s", explainNewer(newer, gain))
}

func explainNewer(k *pb.Checkpoint, gain time.Duration) string {
	return fmt.Sprintf("checkpoint %d (step %d) has come back, and is %v ahead", k.Record.Id, k.Record.Step, gain.Round(time.Second))
}

// Newer tells a launcher of a newer checkpoint that has come back, and that only another launch can take. It is nil if there is none.
func (rs *Restores) Newer() *pb.Newer {
	newer, gain := rs.cameBack()
	if newer == nil || gain <= 0 || !rs.confirmer.Visible(newer) {
		return nil
	}
	if t := rs.first.tally; rs.first.restored.IsZero() && t.told == 0 && !t.wished { // the ranks may yet take it by themselves
		return nil
	}
	return &pb.Newer{Id: newer.Record.Id, Step: newer.Record.Step, GainMs: gain.Milliseconds(), AskedAgoMs: rs.term.Since(rs.first.round.asked).Milliseconds()}
}
