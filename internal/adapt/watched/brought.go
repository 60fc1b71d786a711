package watched

import (
	"cmp"
	"context"
	"fmt"
	"io/fs"
	"maps"
	"math"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"halyard.example/kedge/client"
	"halyard.example/kedge/internal/base/errcode"
	"halyard.example/kedge/internal/base/vfs"
)

// A script may bring the job's input during a launch, and only once. If that launch saves nothing, the next moves the input aside as
// the job's own work. So a set that was read, or came with an old time, must be accounted for before the job's first save.

// unconfirmed is the time of a set that has a file which nobody has read since it was last written.
const unconfirmed = math.MaxInt64

// testify adds to a census what this node knows of where the launch's sets came from.
func (w *watcher) testify(r *report) {
	if r.ReadSet = w.overlaps.firstRead(); w.overlaps == nil {
		return
	}
	_ = w.lister.list() // the last listing will do
	w.lister.date()
	r.WrittenNs = w.overlaps.unconfirmedSets()
	for key, c := range w.lister.sets {
		if c.Older && !c.Linked && key >= w.matcher.naming.key(r.ReadSet) {
			r.ReadSet, r.Brought, r.WrittenNs[key] = c.Label, c.Label, 0
		}
		for _, path := range c.paths {
			r.WrittenNs[key] = max(r.WrittenNs[key], stampOf(path).ModifiedNs)
		}
	}
}

// recordRead takes the census of a launch that has saved nothing, or nil if some node has not answered.
func (in *input) recordRead(s *Session, census []report) error {
	if in == nil || in.Read != "" || s.readSet == "" {
		return nil
	}
	key := s.naming.key(s.readSet)
	keys := s.ledger.keys()
	for _, r := range census {
		keys = slices.AppendSeq(keys, maps.Keys(r.WrittenNs))
		in.Old = in.Old || r.Brought == s.readSet
		in.WrittenNs = max(in.WrittenNs, r.WrittenNs[key])
	}
	in.Read, in.First = s.readSet, slices.Min(append(keys, key)) == key
	return recordInput(context.Background(), s.Files, in)
}

// checkRemade takes the job's first whole set. It fails if the launch has gone on without a set that an earlier one may have started from.
// If that set is whole too, and of this `kedge run`, it is right to start from it whoever made it, unless outputs lack the rows before it.
func (in *input) checkRemade(ctx context.Context, s *Session, whole shape) error {
	if in == nil || in.Read == "" || in.Read == s.readSet || s.ledger.entries[s.naming.key(in.Read)] != nil {
		return nil
	}
	key, first := s.naming.key(in.Read), s.ledger.keys()[0]
	reports, err := s.ask(ctx, func(int) order { return order{Verb: retrieve, Key: key} })
	aside := s.shapeOf(key, filesIn(reports))
	less, more := s.differences(aside, whole)
	isWhole := less+more == "" && writtenNs(filesIn(reports)) == in.WrittenNs
	hasHabit := s.readSet != "" && s.naming.key(s.readSet) <= first // such as taking checksums
	switch {
	case err != nil:
		return err
	case isWhole && len(s.output) == 0:
		s.input = nil
		return cmp.Or(recordInput(ctx, s.Files, &input{Restart: in.Restart, Label: in.Read, Floor: in.Read, Files: aside.files(), Launcher: in.Launcher, Aside: true}),
			fmt.Errorf("this launch has gone on without the set %s, which may be the job's input, so the next starts from that", in.Read))
	case !in.Old && (hasHabit || first < key && (!isWhole || !in.First)):
		return nil
	}
	return errcode.New(errcode.Unsafe, "an earlier launch read the set %s, which is now in a %s* directory, and this one has gone on without it; "+
		"if that is the job's input, bring it before the run, or else %s", in.Read, asidePrefix, startAdvice)
}

// retrieve describes the files of a set that were last moved aside, or else moves them back.
func (l *lister) retrieve(key string, move bool, checkCurrent func() error) (r report, err error) {
	for _, dir := range l.own {
		entries, unlisted := os.ReadDir(dir)
		found := false
		for _, e := range slices.Backward(entries) {
			aside := filepath.Join(dir, e.Name())
			if found || !strings.HasPrefix(e.Name(), asidePrefix) || client.IsStrangers(aside) {
				continue
			}
			// A set that cannot be read is not whole.
			_ = walk(aside, func(path string, e fs.DirEntry) bool {
				home := moved(path, aside, dir)
				n, _ := l.parse(home)
				if found = found || n.key == key; n.key == key && move && !exists(home) {
					if err = cmp.Or(err, checkCurrent()); err == nil {
						err = cmp.Or(os.MkdirAll(filepath.Dir(home), private), vfs.Unlocked(func() error { return os.Rename(path, home) }, path))
					}
				} else if now := stampOf(path); n.key == key && !n.marker && !e.IsDir() {
					r.Files = append(r.Files, slice{Path: home, Bytes: now.Bytes, ModifiedNs: now.ModifiedNs})
				}
				return e.IsDir() && (n.key == "" || n.key == key)
			})
		}
		err = cmp.Or(err, unlisted)
	}
	return r, err
}
