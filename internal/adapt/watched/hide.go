package watched

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"github.com/zeebo/xxh3"
	"golang.org/x/sys/unix"

	"halyard.example/kedge/internal/base/errcode"
	"halyard.example/kedge/internal/base/vfs"
)

// A rank on a node that was given up may wake, and open a shared output by its name. So after the loss of a node,
// each launch has that name lead through a link that only its own nodes have:
//
//	DIR/NAME           -> DIR/.kedge-live-ID/NAME
//	DIR/.kedge-live-ID -> /dev/shm/kedge-live-ID-N, which on those nodes leads to
//	DIR/kedge-live-ID/    where the files are

const (
	livePrefix = "kedge-live-"
	// waitingLinks is the directory in which each link waits for its name. One that is left there shows which name a kill has left empty.
	waitingLinks = ".kedge-links"
)

// hiding is that of one launch, or is empty.
type hiding struct {
	name    string          // kedge-live-ID
	dirs    []string        // the shared ones that have outputs
	repeats map[string]bool // by pattern, once a hidden file has had two records: whether any two had one label
}

func newHiding(run string, m matcher, shared []string) hiding {
	isShared := func(dir string) bool { return slices.Contains(shared, dir) }
	return hiding{fmt.Sprintf("%s%016x", livePrefix, xxh3.HashString(run)), where(m.output.dirs(), isShared), map[string]bool{}}
}

func (h hiding) pass(i int) string { return fmt.Sprintf("/dev/shm/%s-%d", h.name, i) }

// admit lets this machine's processes through. Several watchers may share it.
func (h hiding) admit() error {
	for i, dir := range h.dirs {
		files, err := vfs.Real(filepath.Join(dir, h.name))
		if err == nil {
			err = os.Symlink(files, h.pass(i))
		}
		if errors.Is(err, fs.ErrExist) {
			err = checkOwn(h.pass(i))
		}
		if err != nil {
			return fmt.Errorf("keep the ranks of lost nodes from the outputs: %w", err)
		}
	}
	return nil
}

// checkAdmitted keeps the outputs from passing for deleted ones after a cleaner has emptied /dev/shm.
func (h hiding) checkAdmitted() error {
	for i := range h.dirs {
		if !isLink(h.pass(i)) {
			return fmt.Errorf("%s has been deleted, so this node cannot reach the outputs", h.pass(i))
		}
	}
	return nil
}

// begin is a watcher's last step of a restore. It leaves out the finished files of a series.
func (h hiding) begin(ctx context.Context, w *watcher) (notes []string, err error) {
	context.AfterFunc(ctx, func() { h.leave(w) }) // the watcher may be waiting for a save that never ends
	if err := h.admit(); err != nil || w.Rank != 0 {
		return nil, err
	}
	outputs, err := w.ownOutputs()
	unfinished := w.spans.unfinished(w.matcher, outputs)
	for i, dir := range h.dirs {
		here := where(unfinished, func(path string) bool { return filepath.Dir(path) == dir && exists(path) })
		if files := filepath.Join(dir, h.name); len(here) > 0 && err == nil && unix.Access(dir, unix.W_OK) == nil {
			err = hideIn(w, files, h.pass(i), here)
			notes = append(notes, "keeps the outputs in "+files+" until this launch ends, out of the reach of a lost node's ranks; "+
				"read them there, since their names are links that only the job's nodes can follow. "+
				"A script that packs one must follow the link too, as gzip -f and tar -h do. "+
				"If all of Kedge is killed, run the job again to get the names back, or else: mv "+filepath.Join(files, "*")+" "+dir)
		}
	}
	return notes, err
}

// hideIn only ever renames a file, so that is whole in one of its two places whenever the watcher is killed.
func hideIn(w *watcher, files, pass string, outputs []string) error {
	gate, err := vfs.Abs(gateOf(files))
	do := func(change func(from, to string) error, from, to string) {
		if err = cmp.Or(err, w.checkCurrent()); err == nil {
			err = change(from, to)
		}
	}
	err = cmp.Or(err, os.Mkdir(files, 0o755), os.Mkdir(filepath.Join(files, waitingLinks), private)) // each file has its own rights
	do(os.Symlink, pass, gate)
	for i := 0; i < len(outputs) && err == nil; i++ {
		path, name := outputs[i], filepath.Base(outputs[i])
		link := filepath.Join(files, waitingLinks, name)
		if do(os.Symlink, filepath.Join(gate, name), link); isLink(path) {
			do(os.Symlink, filepath.Join("..", filepath.Base(gate)+"."+name), filepath.Join(files, name))
		}
		do(os.Rename, path, placeOf(files, name))
		if do(os.Rename, link, path); err != nil && !isLink(link) && !isLink(path) && !exists(path) {
			_ = os.Rename(placeOf(files, name), path) // the launch is ending, and has taken the link away
		}
		if left, known := w.rewound[path]; err == nil && known && stampOf(path).Bytes != left {
			err = fmt.Errorf("%w: %s has changed since it was cut", errIntruder, path)
		}
	}
	w.movedAside = append(w.movedAside, outputs...)
	return cmp.Or(err, vfs.Sync(files), vfs.Sync(filepath.Dir(files)))
}

func gateOf(files string) string { return filepath.Join(filepath.Dir(files), "."+filepath.Base(files)) }

// placeOf returns where a hidden output lies. One that is a link of the user's may be relative, so it stays in its directory.
func placeOf(files, name string) string {
	if isLink(filepath.Join(files, name)) {
		return gateOf(files) + "." + name
	}
	return filepath.Join(files, name)
}

// unhidden takes a path that leads through no link, and returns the one that it had before it was hidden.
func unhidden(path string) string {
	if strings.HasPrefix(filepath.Base(filepath.Dir(path)), livePrefix) {
		return filepath.Join(path, "../..", filepath.Base(path))
	}
	return path
}

// checkRecord takes each record of a launch that follows another, and says whether it has the same label. An old rank computes the same steps as
// the live one, so it adds a copy of a record to a file that the launch has begun. The next launch hides that file.
// A repeat counts only if the pattern's hidden files, which no old rank can reach, have records and no repeat.
func (h hiding) checkRecord(file outputFile, isHidden bool, label string, again bool, isCopy func() bool) error {
	repeats, isKnown := h.repeats[file.text]
	switch {
	case !slices.Contains(h.dirs, file.dir):
	case isHidden:
		h.repeats[file.text] = repeats || again
	case again && isKnown && !repeats && isCopy():
		return fmt.Errorf("%w: %s has the record of %s twice", errIntruder, file.path, label)
	}
	return nil
}

// isCopy reports whether the bytes from last to next come again at next. It is true if the last record's place is not known.
func isCopy(f io.ReaderAt, last, next int64) bool {
	if last < 0 {
		return true
	}
	const most = 4096
	first, second := make([]byte, min(next-last, most)), make([]byte, min(next-last, most))
	_, unread := f.ReadAt(first, last)
	_, err := f.ReadAt(second, next)
	return unread == nil && err == nil && bytes.Equal(first, second)
}

// checkRenamed fails if the program has renamed a hidden output, and a later file has then been renamed over it, as by an old rank that ends the same month.
// The link comes back first. If that rename was the program's own, it is done again after the restore.
func (h hiding) checkRenamed(w *watcher) error {
	_, renamed := w.departures.since("")
	for name, output := range renamed {
		file := fileOf(w.matcher, output)
		files := filepath.Join(file.dir, h.name)
		if refreshName(name); !slices.Contains(h.dirs, file.dir) || isLink(name) {
			continue
		}
		hidden := placeOf(files, filepath.Base(output))
		last := outputFile{file.output, hidden}.lastRecord(stampOf(hidden).Bytes).key
		if last == "" || (outputFile{file.output, name}).firstKey() <= last {
			continue
		} else if links, err := linksThrough(gateOf(files)); err != nil || links[filepath.Base(output)] != "" {
			continue
		} else if os.Mkdir(filepath.Join(files, waitingLinks, waitingLinks), private) != nil {
			continue // another watcher has heard the same, or the launch is ending
		}
		gate, _ := vfs.Abs(gateOf(files))
		_, err := w.moveAside(map[string][]string{"": {name}})
		return cmp.Or(err, os.Symlink(filepath.Join(gate, filepath.Base(output)), name), fmt.Errorf("%w: a later file has been renamed over %s", errIntruder, name))
	}
	return nil
}

var errIntruder = errors.New("a rank of a lost node may have written to an output, which the next launch cuts back")

// errDisorder is for records that are out of order. It ends the job, unless a stray rank may have opened an output that has no link.
func errDisorder(lostNodes bool, format string, args ...any) error {
	if lostNodes {
		return fmt.Errorf("%w: %s", errIntruder, fmt.Sprintf(format, args...))
	}
	return errcode.New(errcode.Unsafe, format, args...)
}
