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

// passingHold is the note of such a pin.
const passingHold = "a launch ended here after %d sets, and nothing proves that the next went on from it"

// hold says why the save of a set must pin the checkpoint before it, and whether the user should hear of that.
func (s *Session) hold() (why string, loud bool) {
	switch f := s.fixed; {
	case s.naming == byStep || s.step < 0:
	case s.resumed == unreadSet:
		return "the job was not seen to read the set that it was given, so its next set may not continue that", true
	case f.candidateAt.Known && f.savedAt.Known && f.candidateAt.Step < f.savedAt.Step:
		return fmt.Sprintf("%s has gone back from step %d to step %d, so the program may have started over", s.fixedName(), f.savedAt.Step, f.candidateAt.Step), true
	case s.step == s.began && (!f.candidateAt.Known || !f.savedAt.Known):
		return fmt.Sprintf(passingHold, s.lasted), false
	}
	return "", false
}

// thinHolds leaves two of those pins: that of this launch's start, and that at the end of the longest launch before.
func thinHolds(ctx context.Context, store string, began int64) error {
	ctx, cancel := context.WithTimeout(ctx, noteWait)
	defer cancel()
	leader, err := operator.Dial(ctx, store)
	if err != nil {
		return err
	}
	defer leader.Close()
	answer, err := leader.Do(ctx, &pb.Command{Verb: pb.Command_LIST})
	lasted := map[uint64]int64{}
	var longest uint64
	for _, k := range slices.Backward(answer.GetCheckpoints()) {
		var sets int64
		if _, other := fmt.Sscanf(k.PinNote, passingHold, &sets); other == nil && k.Pinned && k.Step != began {
			if lasted[k.Id] = sets; longest == 0 || sets > lasted[longest] {
				longest = k.Id
			}
		}
	}
	for id, sets := range lasted {
		if id != longest && err == nil {
			_, err = leader.Do(ctx, &pb.Command{Verb: pb.Command_UNPIN, Id: id, Note: fmt.Sprintf(passingHold, sets)})
		}
	}
	return err
}
