package watched

import (
	"context"
	"fmt"
	"slices"

	"halyard.example/kedge/internal/control/operator"
	"halyard.example/kedge/internal/format/pb"
)

// Without a step, nothing proves that a program has gone on from its set, since one that starts over may read it too.
// So each launch pins the checkpoint that it was given. Where a read was seen, later launches take most such pins back.
// Nor can melted ice be told from a writer that dies at every set, so a set with fewer values pins the checkpoint before it too.

// These are the notes of the pins that are taken back. Each has a number that says how much its checkpoint is worth.
const (
	passingHold = "a launch ended here after %d sets, and nothing proves that the next went on from it"
	valuesHold  = "this set has the values of %d variables, and the next has fewer"
)

// hold is why the save of a set must pin the checkpoint before it.
type hold struct {
	note string
	kind string // the format of the note, if later pins of that kind take this one back
	loud string // what the user should hear
}

func lastingHold(why string) hold { return hold{note: why, loud: why} }

func holdFor(s *Session, c set, own shape) hold {
	switch f := s.fixed; {
	case s.naming == byStep || s.step < 0:
	case s.resumed == unreadSet:
		return lastingHold("the job was not seen to read the set that it was given, so its next set may not continue that")
	case f.candidateAt.Known && f.savedAt.Known && f.candidateAt.Step < f.savedAt.Step:
		return lastingHold(fmt.Sprintf("%s has gone back from step %d to step %d, so the program may have started over", s.fixedName(), f.savedAt.Step, f.candidateAt.Step))
	case s.step == s.began && (!f.candidateAt.Known || !f.savedAt.Known):
		return hold{note: fmt.Sprintf(passingHold, s.lasted), kind: passingHold}
	}
	if why := unfilled(s.Patterns, own, s.whole); why != "" && s.step >= 0 {
		return hold{fmt.Sprintf(valuesHold, s.whole.variables().Filled), valuesHold, fmt.Sprintf("the set of step %d may lack values, since %s", c.step, why)}
	}
	return hold{}
}

// thinHolds leaves two pins of a kind: the one that has just been put on a step, and the newest of the others with the highest number.
func thinHolds(ctx context.Context, store, kind string, step int64) error {
	ctx, cancel := context.WithTimeout(ctx, noteWait)
	defer cancel()
	leader, err := operator.Dial(ctx, store)
	if err != nil {
		return err
	}
	defer leader.Close()
	answer, err := leader.Do(ctx, &pb.Command{Verb: pb.Command_LIST})
	worth := map[uint64]int64{}
	var best uint64
	for _, k := range slices.Backward(answer.GetCheckpoints()) {
		var number int64
		if _, other := fmt.Sscanf(k.PinNote, kind, &number); other == nil && k.Pinned && k.Step != step {
			if worth[k.Id] = number; best == 0 || number > worth[best] {
				best = k.Id
			}
		}
	}
	for id, number := range worth {
		if id != best && err == nil {
			_, err = leader.Do(ctx, &pb.Command{Verb: pb.Command_UNPIN, Id: id, Note: fmt.Sprintf(kind, number)})
		}
	}
	return err
}
