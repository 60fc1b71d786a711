package plainfiles

import (
	"cmp"
	"context"
	"fmt"
	"path/filepath"

	"halyard.example/kedge/client"
	"halyard.example/kedge/internal/base/rankenv"
	"halyard.example/kedge/internal/launch/firststart"
	"halyard.example/kedge/internal/store"
)

// note says where the work in a restart directory began. Each `kedge files` is a
// run of its own, so this is all that links a save to the command before it. It
// lies beside the directory, where the program does not see it.
type note struct {
	// Releases up to 0.3.0 set no Store. The Inputs are what the directory held before the job had a checkpoint.
	firststart.Note
	// Where a store in a bucket lay, once it has a checkpoint. Its name may leave the server to the environment.
	Bucket string `json:"bucket,omitempty"`
	// The checkpoint that the directory was last restored from or saved as, and in which launch.
	ID     uint64 `json:"id,omitempty"`
	Step   int64  `json:"step,omitempty"`
	Launch launch `json:"in,omitzero"`
	// When the directory's files had last changed then, by their file system's clock.
	ChangedNs int64 `json:"changed_ns,omitempty"`
	// In place of Inputs, releases up to 0.3.0 kept one fingerprint.
	Start string `json:"start,omitempty"`
	// The directory did not exist when the job first started.
	Absent bool `json:"absent,omitempty"`
	// The directory that a restore is filling, beside this one.
	Restoring string `json:"restoring,omitempty"`
}

// launch is one start of the job's script by `kedge run`.
type launch struct {
	Name string `json:"name,omitempty"` // empty outside `kedge run`
}

func thisLaunch() launch { return launch{rankenv.Launched()} }

// next returns the note that follows n, once the directory holds t and has been restored from a checkpoint or saved as one.
func (n note) next(k *client.Client, info client.Info, t tree) note {
	next := note{Note: firststart.Note{Store: k.Store(), Inputs: n.Inputs}, ID: info.ID, Step: info.Step, Launch: thisLaunch()}
	next.Bucket = store.BucketLocation(k.Store())
	for _, e := range t.Entries {
		next.ChangedNs = max(next.ChangedNs, e.changedNs)
	}
	return next
}

// isOf reports whether the note may be of this store. Every store counts its IDs and steps from the same start.
func (n note) isOf(location string) bool {
	if here := store.BucketLocation(location); n.Bucket != "" && here != "" {
		return n.Bucket == here
	}
	return n.Store == "" || store.SameName(n.Store, location)
}

// against says why a directory with this note, saved as step, does not continue the checkpoint last. It is "" if it does.
func (n note) against(location string, last client.Info, step int64, after *uint64) string {
	switch {
	case !n.isOf(location):
		return fmt.Sprintf("it belongs to the store %s; check --store, or run `kedge files restore` before the program", cmp.Or(n.Bucket, n.Store))
	case n.ID != last.ID || n.Step != last.Step:
		return "run `kedge files restore` before the program"
	case after != nil && *after != last.ID:
		return fmt.Sprintf("that is %d, and --after names %d; run `kedge files restore` before the program, and give each save the ID that the command before it printed", last.ID, *after)
	case step < last.Step:
		return fmt.Sprintf("that is of step %d, and this is step %d; have the program start from its restart files", last.Step, step)
	}
	return ""
}

// isFollowed reports whether the note is that of the script's own last command.
func (n note) isFollowed(location string, after *uint64) bool {
	isLast := after != nil && *after == n.ID || after == nil && n.Launch == thisLaunch()
	return isLast && n.ID != 0 && n.Store != "" && n.isOf(location)
}

// doubt says why a save that nothing speaks against may still not continue the job's work, which must then be pinned. It is "" if the save does.
func (n note) doubt(o SaveOptions) string {
	switch {
	case n.Store == "":
		return "the next was saved from a directory whose note names no store"
	case o.After == nil && o.Step == nil && n.Launch != thisLaunch():
		return "the next launch saved its directory with no `kedge files restore` and no --step"
	}
	return ""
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
