package archive

import (
	"context"
	"fmt"
	"path/filepath"
	"slices"

	"halyard.example/kedge/client"
	"halyard.example/kedge/internal/control/operator"
	"halyard.example/kedge/internal/format/pb"
	"halyard.example/kedge/internal/launch/firststart"
	"halyard.example/kedge/internal/store"
)

// note says where the work in a restart directory began. Each `kedge files` is a
// run of its own, so this is all that links a save to the command before it. It
// lies beside the directory, where the program does not see it.
type note struct {
	// Releases up to 0.3.0 set no Store. The Inputs are what the directory held before the job had a checkpoint.
	firststart.Note
	// The checkpoint that the directory was last restored from or saved as, and in which launch.
	ID     uint64 `json:"id,omitempty"`
	Step   int64  `json:"step,omitempty"`
	Launch launch `json:"in,omitzero"`
	// The checkpoint that needs a pin if that save turns out to have begun a launch.
	Before uint64 `json:"before,omitempty"`
	// When the directory's files had last changed then, by their file system's clock.
	ChangedNs int64 `json:"changed_ns,omitempty"`
	// In place of Inputs, releases up to 0.3.0 kept one fingerprint.
	Start string `json:"start,omitempty"`
	// The directory that a restore is filling, beside this one.
	Restoring string `json:"restoring,omitempty"`
}

// next returns the note that follows n, once the directory holds t and has been restored from a checkpoint or saved as one.
func (n note) next(k *client.Client, info client.Info, t tree, l launch) note {
	next := note{Note: firststart.Note{Store: k.Store(), Inputs: n.Inputs}, ID: info.ID, Step: info.Step, Launch: l}
	for _, e := range t.Entries {
		next.ChangedNs = max(next.ChangedNs, e.changedNs)
	}
	return next
}

// isOf reports whether the note may be of this store. Every store counts its IDs and steps from the same start.
func (n note) isOf(location string) bool { return n.Store == "" || store.SameName(n.Store, location) }

// against says why a directory with this note, saved as step, does not continue the checkpoint last. It is "" if it does.
func (n note) against(location string, last client.Info, step int64) string {
	switch {
	case !n.isOf(location):
		return fmt.Sprintf("it belongs to the store %s; check --store, or run `kedge files restore` before the program", n.Store)
	case n.ID != last.ID || n.Step != last.Step:
		return "run `kedge files restore` before the program"
	case step < last.Step:
		return fmt.Sprintf("that is of step %d, and this is step %d; have the program start from its restart files", last.Step, step)
	}
	return ""
}

// keepDoubted pins the job's work if a save that nothing speaks against may still be of a launch that began again.
// It returns the Launch and the Before of the next note.
func (n note) keepDoubted(ctx context.Context, k *client.Client, continues, stepGiven bool) (launch, uint64) {
	const unrestored = "the next launch saved its directory with no `kedge files restore` and no --step"
	now, kin := thisLaunch().after(n.Launch)
	switch {
	case !continues:
	case n.Store == "":
		k.Hold("the next was saved from a directory whose note names no store")
	case kin == secondSave && n.Before != 0 && !pinIfKept(ctx, k.Store(), n.Before, unrestored):
		now.Script = n.Launch.Script // so the next save tries again
		return now, n.Before
	case stepGiven:
	case kin == newLaunch:
		k.Hold(unrestored)
	default:
		return now, n.ID
	}
	return now, 0
}

// pinIfKept reports whether the leader has pinned a checkpoint, or no longer has it.
func pinIfKept(ctx context.Context, location string, id uint64, why string) bool {
	ctx, cancel := context.WithTimeout(ctx, clusterWait)
	defer cancel()
	leader, err := operator.Dial(ctx, location)
	if err != nil {
		return false
	}
	defer leader.Close()
	answer, err := leader.Do(ctx, &pb.Command{Verb: pb.Command_LIST})
	if slices.ContainsFunc(answer.GetCheckpoints(), func(k *pb.CheckpointInfo) bool { return k.Id == id && !k.Pinned && k.State != "lost" }) {
		_, err = leader.Do(ctx, &pb.Command{Verb: pb.Command_PIN, Id: id, Note: why})
	}
	return err == nil
}

func noteName(dir string) string { return "." + filepath.Base(dir) + ".kedge" }

// readNote returns the empty note, which proves nothing, if dir has none.
func readNote(dir string) (n note, err error) {
	_, err = firststart.Read(filepath.Join(filepath.Dir(dir), noteName(dir)), &n)
	return n, err
}

func (n note) write(ctx context.Context, dir string) error {
	if err := putJSON(ctx, filepath.Dir(dir), noteName(dir), n); err != nil {
		return fmt.Errorf("%w; the next save needs it, so keep the directory where you can write beside it", err)
	}
	return nil
}
