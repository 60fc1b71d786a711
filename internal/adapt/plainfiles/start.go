package plainfiles

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"sync"

	"github.com/zeebo/xxh3"
	"golang.org/x/sys/unix"

	"halyard.example/kedge/internal/base/errcode"
	"halyard.example/kedge/internal/base/rankenv"
	"halyard.example/kedge/internal/base/vfs"
	"halyard.example/kedge/internal/control/jobstate"
	"halyard.example/kedge/internal/launch/firststart"
	"halyard.example/kedge/internal/store"
)

// startAlike is the restore of a job that has no checkpoint. A launch that died before its first
// save has left half a round, or a round on some ranks only, and to go on would mix two steps. It
// returns where such work was moved to. That is never deleted, since no checkpoint has it.
func startAlike(ctx context.Context, dir, location string, asIs bool) (old string, err error) {
	now, err := versionsIn(dir)
	if err != nil {
		return "", err
	}
	launcher := firststart.LauncherOf(rankenv.Launched())
	if !asIs {
		if old, err = takeBack(ctx, dir, location, launcher, now); err == nil && old != "" {
			now, err = versionsIn(dir)
		}
		if err != nil {
			return old, err
		}
	}
	_, err = os.Lstat(dir)
	began := firststart.Begin(location, firststart.Turn{Launcher: launcher}, now)
	return old, note{Note: began, Launch: thisLaunch(), Absent: errors.Is(err, fs.ErrNotExist)}.write(ctx, dir)
}

// takeBack leaves dir as the job first found it.
func takeBack(ctx context.Context, dir, location, launcher string, now map[string]int64) (old string, err error) {
	before, err := readNote(dir)
	if err == nil && (before.ID != 0 || !before.isOf(location)) {
		return "", checkNoLeftovers(ctx, dir, before, now)
	} else if err != nil || before.Store == "" && before.Start == "" {
		return "", err
	}
	written, err := writtenSinceStart(ctx, dir, before, launcher, now)
	if err == nil && len(written) > 0 {
		old, err = moveOut(dir, written)
	}
	if err == nil && before.Absent && (old != "" || launcher != "" && launcher == before.Launcher) {
		_ = unix.Rmdir(dir) // it stays if the user has made directories in it
	}
	return old, err
}

// askStore does nothing if a store cannot be opened.
func askStore(ctx context.Context, location string, ask func(context.Context, store.Store)) {
	ctx, cancel := context.WithTimeout(ctx, maxStall)
	defer cancel()
	if st, err := store.Open(location); err == nil {
		defer st.Close()
		ask(ctx, st)
	}
}

// writtenSinceStart returns what the job has added to dir, and fails if taking that away would not give its first state.
func writtenSinceStart(ctx context.Context, dir string, before note, launcher string, now map[string]int64) ([]string, error) {
	refusal := errcode.New(errcode.Unsafe, "the job has no checkpoint, and %s has changed since it first started, so its files or the ranks may hold different steps; "+
		"put back what every rank's directory held then, or give --as-is to start from what they hold now", dir)
	if before.Start != "" {
		if sum, err := fingerprint(dir); err != nil || sum != before.Start {
			return nil, cmp.Or(err, refusal)
		}
		return nil, nil
	}
	turn := firststart.Turn{Launcher: launcher}
	if before.Base = dir; before.Launcher != "" && before.Launcher != launcher && len(now) > len(before.Inputs) {
		askStore(ctx, before.Store, before.HearStop)
	}
	// An empty directory is no reason to refuse.
	now = maps.Clone(now)
	maps.DeleteFunc(now, func(name string, version int64) bool {
		return version == 0 && before.WriterOf(name, turn) != firststart.Job
	})
	c := before.Compare(now, turn, func(string) string { return "" })
	if len(slices.Concat(c.Overwritten, c.Unknown, c.Gone)) > 0 {
		return nil, refusal
	}
	return c.Written, nil
}

// checkNoLeftovers fails if dir still has a file of an earlier job's checkpoint, in another store or from before a reset.
// What that job started from is no leftover. Unless its `kedge run` finished, so may be any file that has changed since.
func checkNoLeftovers(ctx context.Context, dir string, before note, now map[string]int64) error {
	finished := sync.OnceValue(func() (is bool) {
		if store.IsPath(before.Store) {
			askStore(ctx, before.Store, func(ctx context.Context, st store.Store) {
				last, _ := jobstate.Last(ctx, st)
				is = last.GetState() == jobstate.Finished
			})
		}
		return is
	})
	t, err := readTreeIfAny(dir)
	for _, e := range t.Entries {
		name := string(e.Path)
		if e.Mode.IsRegular() && now[name] != before.Inputs[firststart.Key(name)] && (e.changedNs <= before.ChangedNs || before.Launch.Name != "" && !finished()) {
			return errcode.New(errcode.Unsafe, "the job has no checkpoint, and %s is left from step %d of an earlier job, or was written since; that job's store is %s; "+
				"empty the directory before the restore to start over, or give --as-is to start from it, or check --store", filepath.Join(dir, name), before.Step, before.Store)
		}
	}
	return err
}

// versionsIn hashes what dir holds, by name. It leaves out the times, so that a script may copy the same input in again.
func versionsIn(dir string) (map[string]int64, error) {
	versions := map[string]int64{}
	t, err := readTreeIfAny(dir)
	for _, e := range t.Entries {
		name, sum := string(e.Path), xxh3.New()
		if fmt.Fprintf(sum, "%q", e.Target); e.Mode.IsRegular() && err == nil {
			err = readInto(sum, filepath.Join(dir, name))
		}
		if !e.Mode.IsDir() {
			versions[name] = int64(sum.Sum64() | 1)
		} else if name != "." {
			versions[name] = 0
		}
	}
	return versions, err
}

func readTreeIfAny(dir string) (tree, error) {
	if _, err := os.Lstat(dir); errors.Is(err, fs.ErrNotExist) {
		return tree{}, nil
	}
	return readTree(dir)
}

// fingerprint is the Start of a note that 0.3.0 wrote.
func fingerprint(dir string) (string, error) {
	t, err := readTreeIfAny(dir)
	sources := t.files(dir, "")
	if err != nil || len(sources) == 0 {
		return "no files", err
	}
	sum := xxh3.New()
	for _, s := range sources {
		fmt.Fprintf(sum, "%q %d\n", s.name, s.bytes)
		if err := readInto(sum, s.path); err != nil {
			return "", err
		}
	}
	return fmt.Sprintf("%x", sum.Sum128().Bytes()), nil
}

func readInto(w io.Writer, path string) error {
	f, err := os.Open(path)
	if err != nil {
		return err
	}
	_, err = io.CopyBuffer(w, struct{ io.Reader }{f}, make([]byte, 256<<10))
	return errors.Join(err, f.Close())
}

// moveOut moves names from dir to a new directory beside it.
func moveOut(dir string, names []string) (old string, err error) {
	if old, err = makeReplaced(dir); err != nil {
		return "", err
	}
	for _, name := range names {
		from, to := filepath.Join(dir, name), filepath.Join(old, name)
		if err := cmp.Or(os.MkdirAll(filepath.Dir(to), 0o700), vfs.Unlocked(func() error { return os.Rename(from, to) }, filepath.Dir(from), from)); err != nil {
			return old, err
		}
	}
	return old, nil
}
