package sim

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"halyard.example/kedge/internal/control/epoch"
	"halyard.example/kedge/internal/format/ledger"
	"halyard.example/kedge/internal/format/pb"
)

// fork is what the world knows of the last backup that was put back.
type fork struct {
	at      time.Time
	before  []*fact // all that were committed by then
	newest  *fact   // of those that the job had heard of and not left
	unknown []*fact // those from after the log had moved on, if the whole store is from the backup
	acted   bool    // a save, rollback or reset may have taken effect since
	chosen  time.Time

	question string      // the last that the operator was asked
	pick     *pb.Command // the last rollback with which it answered
}

// backUp copies the store as it is, and puts all of that back a while later, or its log alone.
func backUp(w *world) {
	files, taken, top, location := maps.Clone(w.files), maps.Clone(w.taken), w.ledger().Number, w.location
	prefix, facts := []string{"", "log/"}[w.rand.IntN(2)], len(w.facts)
	w.logf("back up %q at log entry %d", prefix, top)
	w.undo = append(w.undo, timed{w.now.Add(time.Duration(w.rand.IntN(15_000)) * time.Millisecond), func() {
		if w.location != location {
			return
		}
		for _, n := range w.nodes {
			cutPower(w, n)
		}
		w.logf("put %q back", prefix)
		maps.DeleteFunc(w.files, func(key string, _ []byte) bool { return strings.HasPrefix(key, prefix) })
		for key, data := range files {
			if strings.HasPrefix(key, prefix) {
				w.files[key] = data
			}
		}
		maps.Copy(w.taken, taken)
		if _, err := epoch.Salvage(context.Background(), &storeClient{w: w}, w.rand, w.now, nil); err != nil {
			w.violate("the store cannot be recovered: %v", err)
		}
		w.excuse()
		if w.noteFork(); prefix == "" {
			w.fork.unknown = slices.DeleteFunc(slices.Clone(w.facts[facts:]), func(f *fact) bool { return f.logEntry <= top })
		}
		if w.rand.IntN(2) == 0 {
			w.allocation += "'"
		}
		for _, n := range w.nodes {
			w.start(n)
		}
	}})
}

// noteFork leaves the checkpoints so far to checkFork, since the log no longer has what the other checks go by.
func (w *world) noteFork() {
	w.fork = &fork{at: w.now, before: slices.Clone(w.facts)}
	for _, f := range w.facts {
		if !f.saved.IsZero() && !f.passed && f.call.at.After(w.resetAt) {
			w.fork.newest = f
		}
		f.buriedBy, f.forStudy = nil, false
	}
	w.resetAt, w.amnesia, w.groups, w.request, w.unanswered, w.released = w.now, w.now, nil, request{}, nil, 0
	clear(w.finished)
}

// beforeFork reports whether f is from before the last backup was put back.
func (w *world) beforeFork(f *fact) bool { return w.fork != nil && slices.Contains(w.fork.before, f) }

func asksOperator(choice *pb.Choice) bool {
	return strings.Contains(choice.Error, "the store is older than the nodes")
}

// checkFork holds a leader to asking the operator when the store's history and the nodes' have parted, and only then.
func checkFork(w *world, l *leader, entry *pb.Entry) {
	choice, cat, fork := entry.GetChoose(), l.group.cat, w.fork
	if fork != nil && (entry.GetCommit() != nil || entry.GetResetJob()) {
		fork.acted = true
	}
	if fork != nil && choice != nil && asksOperator(choice) {
		fork.question = choice.Error
	}
	switch chosen := w.fact(choice.GetId()); {
	case choice == nil || cat.Round(choice.Round) != nil || cat.Epoch() != w.ledger().Epoch:
	case asksOperator(choice) && fork == nil:
		w.violate("the operator was asked to choose, though no backup was put back: %s", choice.Error)
	case asksOperator(choice) && !fork.chosen.IsZero():
		w.violate("the operator was asked to choose again: %s", choice.Error)
	case fork == nil || choice.Error != "":
	case slices.Contains(fork.unknown, chosen):
		w.violate("checkpoint %d, which the backup never had, was chosen unasked", choice.Id)
	case !fork.acted && fork.newest != nil && choice.Id < fork.newest.id && !fork.newest.excused && len(l.heard) == len(w.nodes) && w.resetAt.Equal(fork.at):
		w.violate("checkpoint %d was chosen unasked, though the nodes have all of %d", choice.Id, fork.newest.id)
	}
}

// takeSide is the operator's answer to a restore that has asked for one.
func takeSide(w *world) {
	if len(w.groups) == 0 || w.request.command != nil {
		return
	}
	cat := w.groups[len(w.groups)-1].cat
	if i := w.rand.IntN(len(cat.Checkpoints) + 1); i < len(cat.Checkpoints) {
		w.fork.pick = &pb.Command{Verb: pb.Command_ROLLBACK, Id: cat.Checkpoints[i].Record.Id}
		w.command(w.fork.pick)
	} else {
		w.command(&pb.Command{Verb: pb.Command_RESET})
	}
}

// cleanedAfterRecovery takes in the gap with which `kedge clean` gives up copies that have no record, in a store that was recovered.
// Every node must be up, and the store must have whatever the job could still go on from.
func cleanedAfterRecovery(w *world, gap *pb.Gap) bool {
	stored := w.ledger()
	cleaning := w.request.command.GetVerb() == pb.Command_CLEAN && stored.Rebuilt && gap.Before == ledger.BaseID(stored.Epoch)
	if !cleaning || len(w.request.leader.heard) < len(w.nodes) {
		return false
	}
	for _, f := range w.facts {
		if !covers([]*pb.Gap{gap}, f.id) {
			continue
		}
		current := f.call.at.After(w.resetAt) || w.fork != nil && f == w.fork.newest
		wanted := current && !f.saved.IsZero() && !f.passed && !f.expired && !f.excused
		if slices.ContainsFunc(stored.Durable, func(d *pb.DurableEntry) bool { return d.Id == f.id }) {
			continue
		} else if wanted {
			w.violate("`kedge clean` gave up checkpoint %d, which the store lacks", f.id)
		}
		f.passed = true
	}
	return true
}

// followAdvice is for an operator whose own pick has been refused. The restore's error has named one that must work.
// A pick that answered the question of an earlier fork is left refused, and the next restore asks again.
func followAdvice(w *world, refused *pb.Command, answer *pb.Answer) {
	if w.fork == nil || w.fork.question == "" || refused != w.fork.pick || !strings.Contains(answer.Error, "is not whole") {
		return
	}
	var id uint64
	_, advice, _ := strings.Cut(w.fork.question, "kedge rollback ")
	if _, err := fmt.Sscanf(advice, "%d", &id); err != nil {
		w.violate("the operator was asked to choose, and was shown no way on: %s", w.fork.question)
	}
	w.command(&pb.Command{Verb: pb.Command_ROLLBACK, Id: id})
}

// A second backup is put back before the operator has answered the question that the first one raised.
func TestALateAnswerIsRefusedAndTheOperatorIsAskedAgain(t *testing.T) {
	w := newWorld(645, nil)
	w.play()
	require.Empty(t, w.violation)
}
