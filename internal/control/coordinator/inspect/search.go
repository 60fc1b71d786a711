package inspect

import (
	"slices"
	"time"

	"halyard.example/kedge/internal/control/catalog"
	"halyard.example/kedge/internal/control/coordinator/tasks"
	"halyard.example/kedge/internal/control/storejob"
	"halyard.example/kedge/internal/format/pb"
)

// search reads again what made a checkpoint unusable, since a file that was missing may be
// back. It reads no more than that: whoever then uses the checkpoint verifies the rest.
type search struct {
	*Verification
	started time.Time
}

func (s *search) over() bool { return len(s.queue) == 0 && s.running == 0 }

// Reconsidering reports whether a round that was asked for at the given time
// should wait, because a checkpoint newer than its choice may be whole again. It waits while the search moves.
func (in *Inspector) Reconsidering(asked time.Time) bool {
	var newer []*pb.Checkpoint
	for _, k := range slices.Backward(in.cat.Checkpoints) {
		if !k.Saved() || k.PassedOver || k.Record.Id < in.cat.Next.Floor {
			continue
		} else if in.copies.Whole(k) {
			break
		}
		newer = append(newer, k)
	}
	mends := func(t *tasks.Task) bool {
		return t.Kind == pb.Task_DRAIN && !t.Ended() && slices.Contains(newer, t.Checkpoint) && catalog.IsBad(t.Checkpoint, t.Position)
	}
	busy := in.Searching(newer, asked) || len(newer) > 0 && slices.ContainsFunc(in.tasks.All(), mends)
	for _, t := range in.tasks.All() {
		if t.Kind == pb.Task_CHECK && t.Done() > 0 && t.Moved().After(in.searched) && slices.Contains(newer, t.Checkpoint) {
			in.searched = t.Moved()
		}
	}
	// One node's file may take far longer to read than nodes take to return.
	return busy && min(in.term.Still(in.tasks.Upkeep(), asked), in.term.Since(in.searched)) < in.term.RestoreWait()
}

// Searching has each of the checkpoints searched for once since the given time, and reports whether that goes on.
func (in *Inspector) Searching(checkpoints []*pb.Checkpoint, since time.Time) (busy bool) {
	for _, k := range checkpoints {
		s := in.searches[k.Record.Id]
		if s == nil || s.over() && s.started.Before(since) {
			s = in.startSearch(k)
			in.searches[k.Record.Id] = s
		}
		busy = busy || !s.over() || k.Health.Unsearched && !k.Lost()
	}
	return busy
}

func (in *Inspector) startSearch(k *pb.Checkpoint) *search {
	s := &search{newVerification(), in.term.Now()}
	for position, b := range k.Record.Bundles {
		if k.Lost() && b.Id == k.Health.LostBundle || in.copies.IsRotten(k, position) || catalog.IsBad(k, position) && len(in.copies.Holders(b)) == 0 {
			s.queue = append(s.queue, in.checksOf(k, position)...)
		}
	}
	switch {
	case catalog.Unread(k):
		s.running++
		in.term.AskStore(&storejob.ReadManifest{Stored: in.cat.Stored, Entry: &pb.DurableEntry{Id: k.Record.Id, Dir: k.Dir}})
	case k.Lost() && k.Health.LostBundle == 0 && in.copies.HealthOf(k).Unreachable() == 0:
		in.copies.NoteFound(k.Record)
	}
	if len(s.queue) > 0 {
		in.term.StepAgain()
	}
	return s
}

func (in *Inspector) FinishReread(job *storejob.ReadManifest, err error) {
	if s := in.searches[job.Entry.Id]; s != nil {
		s.running--
	}
	if k := in.cat.Find(job.Entry.Id); job.Record != nil && k.Lost() && k.Record.Summary.Admits(job.Record) {
		in.term.Log(catalog.Mended(&pb.Upkeep_Files{Id: job.Entry.Id, Manifest: true}))
		in.copies.NoteFound(job.Record)
	} else if err == nil && catalog.Glanced(k) {
		in.term.Log(catalog.Upkeep(&pb.Upkeep{Op: &pb.Upkeep_Resumed_{Resumed: &pb.Upkeep_Resumed{Id: job.Entry.Id}}}))
		in.term.Log(catalog.Flawed(&pb.Upkeep_Files{Id: job.Entry.Id, Manifest: true}))
	}
}

// Rereading gives each unread old manifest one search, since the claim only glanced at it. It reports whether any may still prove whole.
func (in *Inspector) Rereading() bool {
	var glanced []*pb.Checkpoint
	for _, k := range in.cat.Checkpoints {
		if catalog.Unread(k) && k.Record.Id < in.cat.Stored.Floor {
			glanced = append(glanced, k)
		}
	}
	return in.Searching(glanced, time.Time{})
}

// StepSearches starts the checks of nodes' copies that searches have queued.
func (in *Inspector) StepSearches() {
	in.Rereading()
	for _, k := range in.cat.Checkpoints {
		if s := in.searches[k.Record.Id]; s != nil {
			in.startChecks(tasks.Room{}, s.Verification, 1)
		}
	}
	for id := range in.searches {
		if in.cat.Find(id) == nil {
			delete(in.searches, id)
		}
	}
}
