package catalog

import (
	"cmp"
	"slices"
	"unicode/utf8"

	"halyard.example/kedge/internal/base/errcode"
	"halyard.example/kedge/internal/format/pb"
	"halyard.example/kedge/internal/format/retention"
)

// longestNote is in characters. Every entry of the store log repeats every note.
const longestNote = 200

// Reach is what the one who carries out a command knows beyond the catalog:
// a leader, or the command itself when it has only the store.
type Reach struct {
	Visible func(*pb.Checkpoint) bool // it may be named
	Whole   Whole
	Lost    func(*pb.Checkpoint) bool // no absent node could make it whole
	Asked   retention.Rule            // by the agents that are running
	Leads   bool                      // it is a leader, and so knows what the nodes have
	Saving  []*pb.MissedPin           // the owed pins that may yet be saved
	Where   string                    // ends "there is no checkpoint 7"
}

// Change is what a command does.
type Change struct {
	Entries []*pb.Entry
	EndsRun bool   // the current run must be ended before the entries are applied
	ID      uint64 // the checkpoint to answer with, if any
}

func (ch *Change) add(entry *pb.Entry, event *pb.Event) {
	ch.Entries = append(ch.Entries, entry, &pb.Entry{Op: &pb.Entry_Event{Event: event}})
}

// Upkeep wraps a change as an entry.
func Upkeep(change *pb.Upkeep) *pb.Entry { return &pb.Entry{Op: &pb.Entry_Upkeep{Upkeep: change}} }

// Mark returns an entry that changes nothing, and yet has the store log written.
func Mark() *pb.Entry { return Upkeep(&pb.Upkeep{Op: &pb.Upkeep_Note{Note: &pb.PinNote{}}}) }

// CheckNote fails if a pin cannot have this note.
func CheckNote(note string) error {
	if !utf8.ValidString(note) || utf8.RuneCountInString(note) > longestNote {
		return errcode.New(errcode.Invalid, "a pin's note is at most %d characters of UTF-8; shorten or retype it", longestNote)
	}
	return nil
}

// Decide works out a PIN, UNPIN, ROLLBACK, RESET or KEEP, and changes nothing.
func (c Catalog) Decide(command *pb.Command, reach Reach) (*Change, error) {
	change := &Change{ID: command.Id}
	takesID := command.Verb == pb.Command_RESET || command.Verb == pb.Command_ROLLBACK
	if err := c.IDs().Need(); err != nil && takesID {
		return nil, err
	}
	if command.Verb == pb.Command_RESET {
		if !slices.Contains(c.Next.Resets, command.Nonce) {
			change.add(&pb.Entry{Op: &pb.Entry_ResetJob{ResetJob: true}, Command: command.Nonce}, &pb.Event{Kind: "reset"})
			change.EndsRun = true
		}
		return change, nil
	}
	if id := c.RollbackOf(command); id != 0 {
		return &Change{ID: id}, nil
	}
	if command.Verb == pb.Command_KEEP {
		return c.Policy().replaceRule(command, reach)
	}
	if command.Verb == pb.Command_UNPIN && command.Missed {
		change.add(waiver(c.Next.MissedPins, reach.Saving), &pb.Event{Kind: "unpin", Detail: "the missed pins are given up"})
		return change, nil
	}
	k, err := c.Named(command, reach)
	switch {
	case command.Verb == pb.Command_UNPIN && command.Note != "" && !c.Policy().heldOnlyFor(command.Id, command.Note):
		change.Entries = append(change.Entries, Mark())
	case command.Verb == pb.Command_UNPIN && (err == nil || c.Pinned(command.Id) || slices.Contains(c.Next.Unpinned, command.Id)):
		event := &pb.Event{Kind: "unpin", Id: command.Id}
		// Only a leader knows what the nodes have, and only one who unpins what is not can mean to do without it.
		if k != nil && (reach.Leads || k.InStore()) && !reach.Whole(k) {
			event.Detail = "it is out of reach, and is given up"
			change.Entries = append(change.Entries, Upkeep(&pb.Upkeep{Op: &pb.Upkeep_GiveUp{GiveUp: command.Id}}))
		}
		change.add(&pb.Entry{Op: &pb.Entry_Unpin{Unpin: command.Id}}, event)
	case err != nil:
		return nil, err
	case command.Verb == pb.Command_ROLLBACK:
		return c.rollback(k, command, reach)
	case reach.Lost(k):
		return nil, errcode.New(errcode.Lost, "checkpoint %d is lost; if its files are back, `kedge verify` finds it again, and `kedge list` shows the others", k.Record.Id)
	default:
		change.pin(k, c.Policy().usersNote(k.Record.Id, cmp.Or(command.Note, PinNote(c.Next, k.Record.Id))), nil)
	}
	return change, CheckNote(command.Note)
}

// pin logs the note after the pin. The cluster may end between any two entries, and a blow-up's note says that it is held.
func (ch *Change) pin(k *pb.Checkpoint, note *pb.PinNote, event *pb.Event) {
	id := k.Record.Id
	ch.Entries = append(ch.Entries, &pb.Entry{Op: &pb.Entry_Pin{Pin: id}})
	if note.Id = id; note.Text != "" {
		ch.Entries = append(ch.Entries, Upkeep(&pb.Upkeep{Op: &pb.Upkeep_Note{Note: note}}))
	}
	event = cmp.Or(event, &pb.Event{Kind: "pin", Id: id, Step: k.Record.Step, Detail: note.Text})
	ch.Entries = append(ch.Entries, &pb.Entry{Op: &pb.Entry_Event{Event: event}})
}

// Named returns the checkpoint that a command names by its ID or its step. Of several with that step it takes the newest
// that is not lost. A step names an abandoned one only if the job cannot have had its own of that step.
func (c Catalog) Named(command *pb.Command, reach Reach) (*pb.Checkpoint, error) {
	if command.Step == nil {
		if k := c.Find(command.Id); k != nil && reach.Visible(k) {
			return k, nil
		}
		return nil, errcode.New(errcode.Invalid, "there is no checkpoint %d%s; `kedge list` shows those that are kept", command.Id, reach.Where)
	}
	var lost, left *pb.Checkpoint
	abandoned, replaced := c.Abandoned(), c.replaced()
	for _, k := range slices.Backward(c.Checkpoints) {
		switch {
		case Unread(k) || !reach.Visible(k) || k.Record.Step != *command.Step:
		case abandoned(k) || replaced[k.Record.Id]:
			if left == nil || left.Lost() {
				left = k
			}
		case k.Lost():
			lost = cmp.Or(lost, k)
		default:
			return k, nil
		}
	}
	switch {
	case lost != nil:
		return lost, nil
	case left != nil && c.History().standsBefore(left):
		return left, nil
	case left != nil:
		return nil, errcode.New(errcode.Invalid, "the job has no checkpoint of its own of step %d%s; checkpoint %d has that step, but was passed over, so name it by its ID if you mean it",
			*command.Step, reach.Where, left.Record.Id)
	}
	return nil, errcode.New(errcode.Invalid, "there is no checkpoint of step %d%s; `kedge list` shows those that are kept", *command.Step, reach.Where)
}

// standsBefore reports whether the job is known not to have come as far as k since it left that. The store alone cannot tell, unless no run may begin.
func (c History) standsBefore(k *pb.Checkpoint) bool {
	if c.ofAnotherTime(k) && !c.turnedFrom(k.Record) {
		return true
	}
	for _, own := range slices.Backward(c.Checkpoints) {
		if !own.PassedOver {
			return (c.AllHeard || c.HasSaved) && !Unread(own) && own.Record.Step < k.Record.Step
		}
	}
	return false
}
