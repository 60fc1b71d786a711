package watched

import (
	"context"
	"fmt"
	"slices"
	"strings"

	"halyard.example/kedge/internal/control/operator"
	"halyard.example/kedge/internal/format/pb"
)

// Without a step, nothing proves that a program has gone on from its set, since one that starts over may read it too.
// So each launch pins the checkpoint that it was given. Where a read was seen, later launches take most such pins back.
// Nor can melted ice be told from a writer that dies at every set, so a set with fewer values pins the checkpoint before it too.

// These are the notes of the pins that are taken back. Each has a number that says how much its checkpoint is worth.
const (
	passingHold  = "a launch ended here after %d sets, and nothing proves that the next went on from it"
	valuesHold   = "this set has the values of %d variables, and the next has fewer"
	betweenHolds = "; " // in the note of a pin that is of both kinds
)

// hold is why the save of a set must pin the checkpoint before it.
type hold struct {
	note string
	loud string // what the user should hear
}

func lastingHold(why string) hold { return hold{note: why, loud: why} }

func holdFor(s *Session, c set, own shape) (h hold) {
	var notes []string
	switch f := s.fixed; {
	case s.naming == byStep || s.step < 0:
	case s.resumed == unreadSet:
		return lastingHold("the job was not seen to read the set that it was given, so its next set may not continue that")
	case f.candidateAt.Known && f.savedAt.Known && f.candidateAt.Step < f.savedAt.Step:
		return lastingHold(fmt.Sprintf("%s has gone back from step %d to step %d, so the program may have started over", s.fixedName(), f.savedAt.Step, f.candidateAt.Step))
	case s.step == s.began && (!f.candidateAt.Known || !f.savedAt.Known):
		notes = append(notes, fmt.Sprintf(passingHold, s.lasted))
	}
	if why := unfilled(s.Patterns, own, s.whole); why != "" && s.step >= 0 {
		notes = append(notes, fmt.Sprintf(valuesHold, s.whole.variables().Filled))
		h.loud = fmt.Sprintf("the set of step %d may lack values, since %s", c.step, why)
	}
	h.note = strings.Join(notes, betweenHolds)
	return h
}

// worths returns a note's number for each kind that it is of. It returns none for a pin that is never taken back.
func worths(note string) map[string]int64 {
	byKind, parts := map[string]int64{}, strings.Split(note, betweenHolds)
	for _, part := range parts {
		for _, kind := range []string{passingHold, valuesHold} {
			var number int64
			if _, err := fmt.Sscanf(part, kind, &number); err == nil && part == fmt.Sprintf(kind, number) {
				byKind[kind] = number
			}
		}
	}
	if len(byKind) != len(parts) {
		return nil
	}
	return byKind
}

// surplusHolds returns the pins that no kind of theirs keeps, once a step has been pinned with a note.
// A kind keeps two: its latest, and the newest of the others with the highest number.
func surplusHolds(oldestFirst []*pb.CheckpointInfo, note string, step int64) []*pb.CheckpointInfo {
	others := slices.DeleteFunc(slices.Clone(oldestFirst), func(k *pb.CheckpointInfo) bool {
		return !k.Pinned || k.Step == step || worths(k.PinNote) == nil
	})
	kept := map[*pb.CheckpointInfo]bool{}
	for _, kind := range []string{passingHold, valuesHold} {
		_, hasLatest := worths(note)[kind]
		var best *pb.CheckpointInfo
		for _, k := range slices.Backward(others) {
			switch number, ofKind := worths(k.PinNote)[kind]; {
			case !ofKind:
			case !hasLatest:
				kept[k], hasLatest = true, true
			case best == nil || number > worths(best.PinNote)[kind]:
				best = k
			}
		}
		kept[best] = true
	}
	return slices.DeleteFunc(others, func(k *pb.CheckpointInfo) bool { return kept[k] })
}

// thinHolds takes back the pins that a new one has made surplus.
func thinHolds(ctx context.Context, store, note string, step int64) error {
	ctx, cancel := context.WithTimeout(ctx, noteWait)
	defer cancel()
	leader, err := operator.Dial(ctx, store)
	if err != nil {
		return err
	}
	defer leader.Close()
	answer, err := leader.Do(ctx, &pb.Command{Verb: pb.Command_LIST})
	for _, k := range surplusHolds(answer.GetCheckpoints(), note, step) {
		if err == nil {
			_, err = leader.Do(ctx, &pb.Command{Verb: pb.Command_UNPIN, Id: k.Id, Note: k.PinNote})
		}
	}
	return err
}
