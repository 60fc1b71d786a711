package watched

import (
	"cmp"
	"context"
	"fmt"
	"slices"

	"halyard.example/kedge/internal/base/errcode"
)

// A job with no checkpoint starts from the highest set that is there, once what its earlier launches wrote has been moved aside.

// findStart returns that set's label, and the key that the program's own sets must be later than.
func (s *Session) findStart(ctx context.Context) (label, floor string, err error) {
	if s.naming == byRename {
		return "", "", nil
	}
	sets, err := s.look(ctx)
	if err != nil {
		return "", "", err
	}
	var start set
	for _, c := range sets {
		// With no set among them, the files may be an input of another layout, and all stay.
		if s.lacks(c) == "" {
			start, label = c, c.label
		} else if label == "" && c.partsOf(s.watches) < len(c.files) {
			start = c
		}
	}
	reports, err := s.ask(ctx, func(int) order { return order{Verb: settle, Key: start.key} })
	if err != nil || start.key == "" {
		return "", "", err
	}
	if s.sayStart("with the label " + start.label); label != "" && s.Checker == "" && s.objections(reports).why == "" {
		s.whole = s.shapeOf(start.key, filesIn(reports))
	}
	return label, start.key, nil
}

func (s *Session) sayStart(which string) {
	s.Say("the job has no checkpoint, so it takes the restart files " + which + " for its input; to start over instead, remove those that an earlier run wrote, and its outputs")
}

// settle leaves nothing in this node's care that is later than the starting set, and describes that.
func (w *watcher) settle(key string) (r report, err error) {
	sizes, err := w.ownOutputs()
	if err != nil {
		return r, err
	}
	marks := map[string]mark{}
	for path, bytes := range sizes {
		if bytes == 0 {
			continue
		}
		offset, label, err := w.laterRecord(path, key)
		if err == nil && label != "" && slices.Contains(w.begunAnew, path) {
			marks[path], _, err = markOf(path, offset)
		} else if err == nil && label != "" {
			err = errcode.New(errcode.Unsafe, "the job has no checkpoint, and %s has a record of %s, which is later than any set that it can start from; "+
				"move that output away, or bring the restart files that it ends at", path, label)
		}
		if err != nil {
			return r, err
		}
	}
	notes, err := w.rewind(marks, func(string) bool { return false })
	stale := map[string][]string{}
	for _, dir := range w.lister.own {
		err = cmp.Or(err, w.survey(dir, func(path string, n name, _ bool) bool {
			if _, hasFiles := w.lister.sets[n.key]; hasFiles && n.key > key {
				stale[dir] = append(stale[dir], path)
			}
			return n.key == ""
		}))
	}
	if err != nil {
		return r, err
	}
	moved, err := w.moveAside(stale)
	var unknown error
	if r.Files, unknown = w.examineAll(key); unknown != nil {
		r.Against = unknown.Error()
	}
	r.Notes = append(notes, moved...)
	return r, err
}

// laterRecord finds an output's first record after a starting set. With no such set, only records up to 0 belong to the start.
func (w *watcher) laterRecord(path, key string) (offset int64, label string, err error) {
	f, _, err := open(path)
	if err != nil {
		return 0, "", fmt.Errorf("read an output: %w", err)
	}
	defer f.Close()
	key = cmp.Or(key, w.matcher.naming.key("0"))
	offset, err = w.matcher.output[w.matcher.outputOf(path)].scan(f, 0, func(_ int64, text, _ string) bool {
		if found := w.matcher.naming.key(text); found > key || len(found) != len(key) {
			label = text
		}
		return label == ""
	})
	return offset, label, err
}
