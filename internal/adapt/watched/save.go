package watched

import (
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"slices"

	"github.com/zeebo/xxh3"
	"golang.org/x/sync/errgroup"
	"golang.org/x/sys/unix"

	"halyard.example/kedge/client"
	"halyard.example/kedge/internal/node/tier"
)

const (
	// RecordRegion holds a node's record, beside its slices.
	RecordRegion  = "kedge-watch.json"
	recordVersion = 2
)

// record says what a node's part of a checkpoint is.
type record struct {
	Version    int           `json:"version"`
	Patterns   savedPatterns `json:"patterns"`
	Step       int64         `json:"step"`
	Label      string        `json:"label"`
	Slices     []slice       `json:"slices"`
	Dirs       []string      `json:"dirs,omitempty"`    // the set's directories in this node's care
	Began      int64         `json:"began,omitempty"`   // the step that the launch was given
	Run        string        `json:"run,omitempty"`     // the launch
	Host       string        `json:"host,omitempty"`    // the node that saved this part
	Foreign    bool          `json:"foreign,omitempty"` // the job did not write the set, so --prune leaves it
	Marks      marks         `json:"lengths"`
	Ended      marks         `json:"ended,omitempty"`      // the months that left their names just after the set: see ended.go
	Emptied    marks         `json:"emptied,omitempty"`    // and how those began that were emptied just after it: see emptied.go
	Finished   marks         `json:"finished,omitempty"`   // the outputs that were taken to be finished files of a series
	Superseded []string      `json:"superseded,omitempty"` // the labels of the sets that --prune may not yet have deleted
	Model      struct {
		Doubt doubt `json:"habits,omitzero"`
		Read  bool  `json:"read,omitempty"` // the launch was seen to read the set that it was given
	} `json:"model,omitzero"`
}

// staging is the slices that have been copied, and are not yet saved.
type staging struct {
	slices []slice
	copies []string
	sums   []uint64 // of the slices
	dirs   []string // of the set, which the program may delete before the commit
}

// stage copies slices to where the agent takes them from. The program may be
// writing over them, so they count only after another inspection.
func (w *watcher) stage(wanted []slice) (report, error) {
	w.discard()
	// The output that the checkpoint counts must not die with this node's cache.
	if err := w.syncOutputs(); err != nil {
		return report{}, err
	}
	var bytes int64
	for _, s := range wanted {
		bytes += s.Length
	}
	err := tier.CheckStaging(bytes)
	if err != nil {
		return report{Against: err.Error()}, nil //nolint:nilerr // there may be room for a later set
	}
	w.staged = staging{slices: wanted, sums: make([]uint64, len(wanted)), dirs: w.inspected.dirs}
	var copies errgroup.Group
	copies.SetLimit(parallel)
	for i, s := range wanted {
		var to string
		if to, err = w.k.WritePath(s.savedName()); err != nil {
			break
		}
		w.staged.copies = append(w.staged.copies, to)
		copies.Go(func() (err error) {
			w.staged.sums[i], err = w.copySlice(to, s)
			return err
		})
	}
	if err = cmp.Or(copies.Wait(), err); err != nil {
		return unread(err), nil
	}
	return report{}, nil
}

func (w *watcher) copySlice(to string, s slice) (sum uint64, err error) {
	f, err := os.Create(to)
	if err != nil {
		return 0, err
	}
	hash := xxh3.New()
	if s.Text != "" {
		_, err = f.WriteString(s.Text[s.Offset:][:s.Length])
	} else {
		err = w.copyUnchanged(io.MultiWriter(f, hash), s)
	}
	if errors.Is(err, unix.ENOSPC) {
		err = fmt.Errorf("%w; set KEDGE_STAGING to a directory with more room", err)
	}
	return hash.Sum64(), errors.Join(err, f.Close())
}

// copyUnchanged fails if this node finds another version of the file than the one that was examined.
func (w *watcher) copyUnchanged(to io.Writer, s slice) error {
	f, info, err := open(s.Path)
	if err != nil {
		return err
	}
	defer f.Close()
	if info.Size() != s.Bytes || info.ModTime().UnixNano() != s.ModifiedNs {
		return fmt.Errorf("%s changed while it was read", s.Path)
	}
	return copyOpened(to, f, s.Offset, s.Length)
}

func (w *watcher) discard() {
	for i, path := range w.staged.copies {
		// Neither exists if the copy never began.
		_, _ = os.Remove(path), w.k.Unprotect(w.staged.slices[i].savedName())
	}
	w.staged = staging{}
}

func (w *watcher) commit(o order) (report, error) {
	defer w.discard()
	emptied := w.spares.withPacked(o.Paths)
	w.spares.leaveOutLater(o.Later, o.Ended)
	saved := record{Version: recordVersion, Patterns: savedPatterns{w.Restart, w.OutputFiles()}, Step: o.Step, Label: o.Label,
		Slices: w.staged.slices, Dirs: w.staged.dirs, Began: o.Began, Foreign: o.Foreign, Run: w.Run, Host: w.Host, Marks: w.spares.marks, Ended: w.spares.ended,
		Emptied: emptied, Superseded: o.Superseded}
	if saved.Model.Read = o.Read; !w.Flushed && !w.spares.needless {
		saved.Finished = w.unproven
	}
	text, err := json.Marshal(saved)
	if err == nil {
		err = w.k.Protect(RecordRegion, text)
	}
	if err == nil && o.Hold != "" {
		w.k.Hold(o.Hold)
	}
	if err == nil {
		err = w.k.Checkpoint(o.Step, client.Required)
	}
	if err == nil {
		_, err = w.k.Wait(client.Saved, client.Forever)
	}
	if err == nil {
		w.last = savedSet{slices.Clone(w.staged.slices), w.staged.sums}
	}
	// The program goes on, as one that called Kedge would.
	if errors.Is(err, client.ErrSkipped) || errors.Is(err, client.ErrTimeout) {
		return report{Against: err.Error(), Kind: outage}, nil
	}
	return report{}, err
}
