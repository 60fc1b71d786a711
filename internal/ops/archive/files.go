package archive

import (
	"context"
	"encoding/json"
	"errors"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"golang.org/x/sync/errgroup"

	"halyard.example/kedge/client"
	"halyard.example/kedge/internal/base/fault"
)

// SaveOptions are the settings of SaveDir.
type SaveOptions struct {
	Step         *int64 // nil: one more than the newest checkpoint's
	Pin, Durable bool
}

// SaveDir commits a directory of each process as one checkpoint. A %d in dir
// stands for the process's rank.
func SaveDir(ctx context.Context, p Process, dir string, o SaveOptions) (Summary, error) {
	return interruptible(ctx, func() (Summary, error) {
		dir := expand(dir, p.Index)
		t, err := readTree(dir)
		if err != nil {
			return Summary{}, err
		}
		sources := t.files(dir, "")
		if len(sources) == 0 && p.Count == 1 {
			return Summary{}, fault.New(fault.Invalid, "%s holds no files, and saving it would push out a checkpoint that does; check the path", dir)
		}
		described, err := json.Marshal(t)
		if err != nil {
			return Summary{}, err
		}
		k, err := p.open("", "", p.Index, p.Count)
		if err != nil {
			return Summary{}, err
		}
		defer k.Close()
		if o.Step == nil {
			last, err := k.Probe()
			if err != nil && !errors.Is(err, client.ErrNone) {
				return Summary{}, err
			}
			o.Step = new(last.Step + 1)
		}
		if err := k.Protect(treeRegion, described); err != nil {
			return Summary{}, err
		}
		if err := take(k, sources, *o.Step, o.Pin); err != nil {
			return Summary{}, err
		}
		level := client.Saved
		if o.Durable {
			level = client.Durable
		}
		saved, err := k.Wait(level, client.Forever)
		return Summary{Version: formatVersion, ID: saved.ID, Step: saved.Step, Ranks: p.Count, Bytes: total(sources)}, err
	})
}

// Restored is the result of RestoreDir. Its ID is 0 if the job has no checkpoint yet.
type Restored struct {
	Summary
	Old string `json:"old,omitempty"` // where the directory's earlier contents are
}

// RestoreDir makes dir hold exactly the files of the newest checkpoint, or leaves
// it as it is. What it held is moved aside, and deleted only if discard is set.
func RestoreDir(ctx context.Context, p Process, store, dir string, discard bool) (Restored, error) {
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
		if errors.Is(err, client.ErrNone) || errors.Is(err, client.ErrReplaced) && p.overtaken(ctx, store) {
			return r, nil
		} else if err != nil {
			return r, err
		}
		fresh, err := os.MkdirTemp(filepath.Dir(dir), "."+filepath.Base(dir)+".restoring-")
		if err != nil {
			return r, err
		}
		if r.Bytes, err = build(k, fresh, entries, described); err == nil {
			r.Old, err = replace(dir, fresh)
		}
		if err != nil {
			return r, errors.Join(err, os.RemoveAll(fresh))
		}
		r.ID, r.Step = info.ID, info.Step
		if err = syncPath(filepath.Dir(dir)); err == nil && discard && r.Old != "" {
			r.Old, err = "", os.RemoveAll(r.Old)
		}
		return r, err
	})
}

// replaceable resolves dir, and makes its parent.
func replaceable(dir string) (string, error) {
	if dir == "" {
		return "", fault.New(fault.Invalid, "the directory's name is empty")
	}
	dir, err := filepath.Abs(dir)
	if err != nil {
		return "", err
	}
	if resolved, err := filepath.EvalSymlinks(dir); err == nil {
		dir = resolved
	}
	if here, err := filepath.EvalSymlinks("/proc/self/cwd"); err == nil && strings.HasPrefix(here+"/", strings.TrimSuffix(dir, "/")+"/") {
		return "", fault.New(fault.Invalid, "%s is replaced as a whole, which would leave your script in the old one; run this from outside it", dir)
	}
	return dir, os.MkdirAll(filepath.Dir(dir), 0o777)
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
		return info, nil, nil, fault.New(fault.Mismatch, "the newest checkpoint holds memory regions and no files; `kedge export` writes those")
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
	return bytes, syncTree(dir)
}
