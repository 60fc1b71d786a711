package plainfiles

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"strings"

	"github.com/zeebo/xxh3"
	"golang.org/x/sync/errgroup"
	"golang.org/x/sys/unix"

	"halyard.example/kedge/client"
	"halyard.example/kedge/internal/base/errcode"
	"halyard.example/kedge/internal/base/vfs"
)

// SaveOptions are the settings of SaveDir.
type SaveOptions struct {
	Step         *int64  // nil: one more than the newest checkpoint's
	After        *uint64 // the checkpoint that the script goes on from, or 0 for none; nil only under `kedge run`
	Pin, Durable bool
	AllowEmpty   bool
}

// printedID is a line with an ID, after any rank that `srun --label`, `mpirun --tag-output` or `mpiexec -l` has put before it.
var printedID = regexp.MustCompile(`^\s*(?:\d+: |(?:\[[^]]*\])+(?:<stdout>:)? ?)?(\d+)\s*$`)

// ParseAfter returns the ID in what an earlier command printed. A site's task prolog may have added lines of its own.
func ParseAfter(printed string) (uint64, error) {
	var ids []uint64
	for line := range strings.Lines(printed) {
		if id, err := strconv.ParseUint(printedID.ReplaceAllString(line, "$1"), 10, 64); err == nil {
			ids = append(ids, id)
		}
	}
	if len(ids) != 1 {
		return 0, errcode.New(errcode.Invalid, "--after is %.200q; give the ID that the script's last `kedge files restore` or `save` printed", printed)
	}
	return ids[0], nil
}

// SaveDir commits a directory of each process as one checkpoint. A %d in dir
// stands for the process's rank. The summary has an ID if the checkpoint was saved, even beside an error.
func SaveDir(ctx context.Context, p Process, dir string, o SaveOptions) (Summary, error) {
	return interruptible(ctx, func() (Summary, error) {
		d, unfit := savable(dir, p.Index, o.AllowEmpty)
		if o.After == nil && thisLaunch().Name == "" {
			unfit = errcode.New(errcode.Invalid, "outside `kedge run`, a save needs --after, since nothing else shows that the script has not begun again; "+
				`start with at=$(kedge files restore DIR), and save with at=$(kedge files save --after "$at" DIR)`)
		}
		if unfit != nil && p.Count == 1 && !o.Pin {
			return Summary{}, unfit
		}
		k, err := p.open("", "", p.Index, p.Count)
		if err != nil {
			return Summary{}, cmp.Or(unfit, err)
		}
		defer k.Close()
		// With a step given, whether to save over checkpoints that cannot be read is the leader's to judge.
		last, err := k.Probe()
		if errors.Is(err, client.ErrNone) && o.After != nil && *o.After != 0 {
			unfit = errcode.New(errcode.Invalid, "--after names checkpoint %d, but the job has none; check --store, or start with `kedge files restore`", *o.After)
		}
		// The checkpoint before may be lost by now, or a newer one may be back which the restore had to pass over.
		unseen := errors.Is(err, client.ErrUnreachable) || err == nil && last.ID > d.began.ID
		if d.unvouched = unseen && d.began.isFollowed(k.Store(), o.After); d.unvouched {
			last, err = client.Info{ID: d.began.ID, Step: d.began.Step}, nil
		}
		if errors.Is(err, client.ErrNone) || o.Step != nil && errors.Is(err, client.ErrUnreachable) {
			err = nil
		}
		step, pin := *cmp.Or(o.Step, new(last.Step+1)), o.Pin && (err == nil || o.Step != nil)
		if err = cmp.Or(unfit, err); err == nil {
			err = k.Protect(treeRegion, d.described)
		}
		if err != nil {
			// So that the other ranks fail now, and not at their deadline, and a missed pin is remembered.
			_ = k.SkipCall(step, flagsFor(pin, false), "its directory cannot be saved")
			return Summary{}, err
		}
		saved, err := d.save(ctx, k, last, step, o)
		return Summary{Version: formatVersion, ID: saved.ID, Step: saved.Step, Ranks: p.Count, Bytes: total(d.files)}, err
	})
}

// restartDir is a directory that is fit to be saved.
type restartDir struct {
	path      string
	files     []source
	tree      tree
	described []byte // that tree
	began     note
	unvouched bool // only the leader can tell whether the job still goes on from that
}

func savable(dir string, rank int, allowEmpty bool) (d restartDir, err error) {
	if d.path, err = locate(dir, rank); err != nil {
		return d, err
	} else if err := checkOnlyRestartFiles(d.path); err != nil {
		return d, err
	}
	t, err := readTree(d.path)
	if err != nil {
		return d, err
	} else if d.files = t.files(d.path, ""); len(d.files) == 0 && !allowEmpty {
		return d, errcode.New(errcode.Invalid, "%s holds no files, and saving it would push out a checkpoint that does; check the path, or give --allow-empty if some ranks write none", d.path)
	}
	d.tree = t
	if d.described, err = json.Marshal(t); err == nil {
		d.began, err = readNote(d.path)
	}
	return d, err
}

func (d restartDir) save(ctx context.Context, k *client.Client, last client.Info, step int64, o SaveOptions) (saved client.Info, err error) {
	// This run restores nothing, so the leader refuses it unless it vouches for the directory.
	against := d.began.against(k.Store(), last, step, o.After)
	continues := last.ID != 0 && against == ""
	if doubt := d.began.doubt(o); continues && doubt != "" {
		k.Hold(doubt)
	}
	if continues && d.unvouched {
		k.GoOnFrom(last.ID)
		continues, against = false, "run `kedge files restore` before the program"
	}
	if err = take(k, d.files, step, flagsFor(o.Pin, continues)); errors.Is(err, client.ErrUnrecorded) {
		err, o.Durable = nil, true // a script would take any status but 0 for a failure
	}
	if err == nil {
		if saved, err = k.Wait(client.Saved, client.Forever); errors.Is(err, client.ErrUnrecorded) {
			err = nil // it waits for the store below
		}
	}
	if errors.Is(err, client.ErrUnsafe) && last.ID != 0 && !continues {
		return saved, fmt.Errorf("%s does not go on from the job's newest checkpoint; %s (%w)", d.path, against, err)
	} else if err != nil {
		return saved, err
	}
	if err = d.began.next(k, saved, d.tree).write(ctx, d.path); err == nil && o.Durable {
		_, err = k.Wait(client.Durable, client.Forever)
	}
	return saved, err
}

// RestoreOptions are the settings of RestoreDir.
type RestoreOptions struct {
	Delete bool // what the directory held, instead of keeping it aside
	AsIs   bool // with no checkpoint, start from whatever the directory holds
}

// Restored is the result of RestoreDir. Its ID is 0 if the job has no checkpoint yet.
type Restored struct {
	Summary
	Old string `json:"old,omitempty"` // where the directory's earlier contents are
}

// RestoreDir makes dir hold exactly the files of the newest checkpoint, or leaves
// it as it is. What it held is moved aside.
func RestoreDir(ctx context.Context, p Process, dir string, o RestoreOptions) (Restored, error) {
	return interruptible(ctx, func() (Restored, error) {
		r := Restored{Summary: Summary{Version: formatVersion, Ranks: p.Count}}
		dir, unfit := replaceable(dir, p.Index)
		if unfit != nil && p.Count == 1 {
			return r, unfit
		}
		k, err := p.open("", "", p.Index, p.Count)
		if err != nil {
			return r, cmp.Or(unfit, err)
		}
		defer k.Close()
		var fresh string
		var staked stake
		if _, err = k.Probe(); unfit == nil && (err == nil || errors.Is(err, client.ErrLost)) {
			if staked, unfit = p.stake(dir); unfit == nil {
				fresh, unfit = p.claim(ctx, dir)
			}
		}
		defer func() {
			if fresh != "" && r.Old != fresh {
				_ = removeAll(fresh) // the next restore moves away what stays
			}
		}()
		// A rank that is unfit still takes part, or the others would wait for it.
		info, entries, described, err := restore(k)
		for errors.Is(err, client.ErrLost) { // each time, one more checkpoint is ruled out
			info, entries, described, err = restore(k)
		}
		leads, unlike := staked.settle(ctx, func() string { return sumOfPart(k, entries, described) })
		if err = cmp.Or(err, unlike); unfit != nil {
			return r, unfit
		} else if !leads && err == nil {
			r.ID, r.Step = info.ID, info.Step
			return r, nil
		} else if errors.Is(err, client.ErrNone) || errors.Is(err, client.ErrReplaced) && p.overtaken(ctx) {
			r.Old, err = startAlike(ctx, dir, k.Store(), o.AsIs)
			return r, err
		} else if err == nil && fresh == "" { // only the first probe failed
			fresh, err = p.claim(ctx, dir)
		}
		if err == nil {
			r.Bytes, err = build(k, fresh, dir, entries, described)
		}
		if err == nil {
			r.Old, err = replace(dir, fresh)
		}
		if err != nil {
			return r, err
		}
		r.ID, r.Step = info.ID, info.Step
		before, _ := readNote(dir) // one that cannot be read is replaced
		t, _ := readTree(dir)      // if the user may not read all of it, the note goes by the rest
		// The job can go on beside an old directory that will not go.
		if err = before.next(k, info, t).write(ctx, dir); err == nil && o.Delete && r.Old != "" && removeAll(r.Old) == nil {
			r.Old = ""
		}
		return r, err
	})
}

// replaceable locates dir, and makes its parent.
func replaceable(dir string, rank int) (string, error) {
	dir, err := locate(dir, rank)
	if err != nil {
		return "", err
	}
	if holds(dir, "/proc/self/cwd") {
		return "", errcode.New(errcode.Invalid, "%s is replaced as a whole, which would leave your script in the old one; run this from outside it", dir)
	}
	if err := checkOnlyRestartFiles(dir); err != nil {
		return "", err
	}
	return dir, vfs.MakeDir(filepath.Dir(dir), 0o700)
}

// claim makes the directory that will take dir's place. It moves away that of an earlier run's
// restore, which may only be frozen, and would put an old step in place when it thawed.
func (p Process) claim(ctx context.Context, dir string) (fresh string, err error) {
	parent, prefix := filepath.Dir(dir), "."+filepath.Base(dir)+".restoring-"
	own := fmt.Sprintf("%s%08x-", prefix, uint32(xxh3.HashString(p.run)))
	n, unread := readNote(dir)
	if unread != nil {
		n = note{} // a restore replaces it
	}
	if earlier := filepath.Base(n.Restoring); strings.HasPrefix(earlier, prefix) && !strings.HasPrefix(earlier, own) {
		// It is kept, since it holds dir's old contents for a moment.
		old, err := makeReplaced(dir)
		if err != nil {
			return "", err
		} else if err := unix.Rename(filepath.Join(parent, earlier), old); errors.Is(err, unix.ENOENT) {
			os.Remove(old)
		} else if err != nil {
			return "", errors.Join(renameError(earlier, err), os.Remove(old))
		}
	}
	if fresh, err = os.MkdirTemp(parent, own); err != nil {
		return "", err
	}
	n.Restoring = filepath.Base(fresh)
	return fresh, n.write(ctx, dir)
}

// restore returns the restored files, and their tree if SaveDir made the checkpoint.
func restore(k *client.Client) (info client.Info, files []client.Entry, described []byte, err error) {
	if _, err = k.Probe(); err != nil {
		return info, nil, nil, err
	}
	entries, err := k.SavedEntries()
	if err != nil {
		return info, nil, nil, err
	}
	files = slices.DeleteFunc(slices.Clone(entries), func(e client.Entry) bool { return !e.File })
	if i := slices.IndexFunc(entries, func(e client.Entry) bool { return e.Name == treeRegion }); i >= 0 {
		described = make([]byte, entries[i].Bytes)
		if err := k.Protect(treeRegion, described); err != nil {
			return info, nil, nil, err
		}
		defer func() { err = errors.Join(err, k.Unprotect(treeRegion)) }()
	} else if len(files) == 0 {
		return info, nil, nil, errcode.New(errcode.Mismatch, "the newest checkpoint holds memory regions and no files; `kedge export` writes those")
	}
	info, err = k.Restore()
	return info, files, described, err
}

// build fills the new directory dir, which is to take the place of old.
func build(k *client.Client, dir, old string, files []client.Entry, described []byte) (bytes int64, err error) {
	root, err := os.OpenRoot(dir)
	if err != nil {
		return 0, err
	}
	defer root.Close()
	var copies errgroup.Group
	copies.SetLimit(parallel)
	for _, f := range files {
		src, unread := k.ReadPath(f.Name)
		dst, unsafe := inside(".", f.Name)
		if err = errors.Join(unread, unsafe); err != nil {
			break
		}
		bytes += f.Bytes
		copies.Go(func() error { return copyFile(root, dst, src, f.Bytes) })
	}
	if err := errors.Join(err, copies.Wait()); err != nil {
		return 0, err
	}
	if described != nil {
		var t tree
		if err := json.Unmarshal(described, &t); err != nil {
			return 0, err
		}
		if err := t.apply(dir, old); err != nil {
			return 0, err
		}
	}
	return bytes, nil
}
