package archive

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"

	"golang.org/x/sync/errgroup"

	"halyard.example/kedge/client"
	"halyard.example/kedge/internal/base/errcode"
	"halyard.example/kedge/internal/base/vfs"
)

// SaveOptions are the settings of SaveDir.
type SaveOptions struct {
	Step         *int64 // nil: one more than the newest checkpoint's
	Pin, Durable bool
	AllowEmpty   bool
}

// SaveDir commits a directory of each process as one checkpoint. A %d in dir
// stands for the process's rank.
func SaveDir(ctx context.Context, p Process, dir string, o SaveOptions) (Summary, error) {
	return interruptible(ctx, func() (Summary, error) {
		dir, err := locate(expand(dir, p.Index))
		if err != nil {
			return Summary{}, err
		}
		t, unfit := savable(dir, o.AllowEmpty)
		if unfit != nil && p.Count == 1 {
			return Summary{}, unfit
		}
		k, err := p.open("", "", p.Index, p.Count)
		if err != nil {
			return Summary{}, cmp.Or(unfit, err)
		}
		defer k.Close()
		if unfit != nil {
			// So that the other ranks fail now, and not at their deadline. Without a step, only they can name a missed pin.
			_ = k.SkipCall(*cmp.Or(o.Step, new(int64)), flagsFor(o.Pin && o.Step != nil, false), "its directory cannot be saved")
			return Summary{}, unfit
		}
		saved, err := save(ctx, k, dir, t, o)
		return Summary{Version: formatVersion, ID: saved.ID, Step: saved.Step, Ranks: p.Count, Bytes: total(t.files(dir, ""))}, err
	})
}

func savable(dir string, allowEmpty bool) (tree, error) {
	if err := checkOnlyRestartFiles(dir); err != nil {
		return tree{}, err
	}
	t, err := readTree(dir)
	if err == nil && !allowEmpty && len(t.files(dir, "")) == 0 {
		err = errcode.New(errcode.Invalid, "%s holds no files, and saving it would push out a checkpoint that does; check the path, or give --allow-empty if some ranks write none", dir)
	}
	return t, err
}

func save(ctx context.Context, k *client.Client, dir string, t tree, o SaveOptions) (saved client.Info, err error) {
	described, err := json.Marshal(t)
	if err != nil {
		return saved, err
	}
	began, err := readNote(dir)
	if err != nil {
		return saved, err
	}
	// With a step given, whether to save over checkpoints that cannot be read is the leader's to judge.
	last, err := k.Probe()
	if err != nil && !errors.Is(err, client.ErrNone) && (o.Step == nil || !errors.Is(err, client.ErrUnreachable)) {
		return saved, err
	}
	// This run restores nothing, so the leader refuses it unless it vouches for the directory.
	continues := last.ID != 0 && began == noteOf(last)
	if err = k.Protect(treeRegion, described); err == nil {
		err = take(k, t.files(dir, ""), *cmp.Or(o.Step, new(last.Step+1)), flagsFor(o.Pin, continues))
	}
	if err == nil {
		saved, err = k.Wait(client.Saved, client.Forever)
	}
	if errors.Is(err, client.ErrUnsafe) && last.ID != 0 && !continues {
		return saved, fmt.Errorf("%s does not go on from the job's newest checkpoint; run `kedge files restore` before the program (%w)", dir, err)
	} else if err != nil {
		return saved, err
	}
	if err := noteOf(saved).write(ctx, dir); err != nil || !o.Durable {
		return saved, err
	}
	return k.Wait(client.Durable, client.Forever)
}

// RestoreOptions are the settings of RestoreDir.
type RestoreOptions struct {
	Delete     bool // what the directory held, instead of keeping it aside
	AsIs       bool // with no checkpoint, start from whatever the directory holds
	Relaunched bool // by `kedge run`, after a failure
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
		dir, err := replaceable(expand(dir, p.Index))
		if err != nil {
			return r, err
		}
		k, err := p.open("", "", p.Index, p.Count)
		if err != nil {
			return r, err
		}
		defer k.Close()
		info, entries, described, err := restore(k)
		for errors.Is(err, client.ErrLost) { // each time, one more checkpoint is ruled out
			info, entries, described, err = restore(k)
		}
		if errors.Is(err, client.ErrNone) || errors.Is(err, client.ErrReplaced) && p.overtaken(ctx) {
			if p.Count == 1 {
				return r, nil
			}
			r.Old, err = startAlike(ctx, dir, o)
			return r, err
		} else if err != nil {
			return r, err
		}
		fresh, err := makeFresh(dir)
		if err != nil {
			return r, err
		}
		if r.Bytes, err = build(k, fresh, entries, described); err == nil {
			r.Old, err = replace(dir, fresh)
		}
		if err != nil {
			if r.Old != fresh {
				err = errors.Join(err, os.RemoveAll(fresh))
			}
			return r, err
		}
		r.ID, r.Step = info.ID, info.Step
		if err = noteOf(info).write(ctx, dir); err == nil && o.Delete && r.Old != "" {
			r.Old, err = "", os.RemoveAll(r.Old)
		}
		return r, err
	})
}

// replaceable locates dir, and makes its parent.
func replaceable(dir string) (string, error) {
	dir, err := locate(dir)
	if err != nil {
		return "", err
	}
	if holds(dir, "/proc/self/cwd") {
		return "", errcode.New(errcode.Invalid, "%s is replaced as a whole, which would leave your script in the old one; run this from outside it", dir)
	}
	if err := checkOnlyRestartFiles(dir); err != nil {
		return "", err
	}
	return dir, vfs.MakeDir(filepath.Dir(dir), 0o777)
}

func makeFresh(dir string) (string, error) {
	return os.MkdirTemp(filepath.Dir(dir), "."+filepath.Base(dir)+".restoring-")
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

// build fills the new directory dir.
func build(k *client.Client, dir string, files []client.Entry, described []byte) (bytes int64, err error) {
	var copies errgroup.Group
	copies.SetLimit(parallel)
	for _, f := range files {
		src, unread := k.ReadPath(f.Name)
		dst, unsafe := inside(dir, f.Name)
		if err = errors.Join(unread, unsafe); err != nil {
			break
		}
		bytes += f.Bytes
		copies.Go(func() error { return copyFile(dst, src, f.Bytes) })
	}
	if err := errors.Join(err, copies.Wait()); err != nil {
		return 0, err
	}
	if described != nil {
		var t tree
		if err := json.Unmarshal(described, &t); err != nil {
			return 0, err
		}
		if err := t.apply(dir); err != nil {
			return 0, err
		}
	}
	return bytes, nil
}
