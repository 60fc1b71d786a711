package watched

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"reflect"
	"slices"

	"halyard.example/kedge/internal/base/errcode"
)

// A job with no checkpoint starts from the highest set that is there, once what its earlier launches wrote has been moved aside.
// That set is judged like any other, and every later launch must find it again, unless the user has brought or named another.

// noInput is the --start-from of a job that needs no restart files.
const noInput = "none"

const startAdvice = "name the set to start from with --start-from LABEL, or give --start-from " + noInput

// takeStock returns a restart file that the user has brought since the last run, on any node. It changes none of the program's files.
func (s *Session) takeStock(ctx context.Context) (brought string, err error) {
	reports, err := s.ask(ctx, func(int) order { return order{Verb: takeStock, Shared: s.shared} })
	for _, r := range reports {
		brought = cmp.Or(brought, r.Brought)
	}
	if err == nil && s.naming != byRename {
		_, err = s.look(ctx)
	}
	if err == nil && brought != "" {
		err = recordInput(ctx, s.Files, nil)
	}
	return brought, err
}

// start returns the starting set's label, and the key that the program's own sets must be later than.
func (s *Session) start(ctx context.Context, fetched []report) (label, floor string, err error) {
	brought, err := s.takeStock(ctx)
	if err != nil {
		return "", "", err
	}
	if err = s.putBack(ctx, fetched, brought); err == nil {
		return s.findStart(ctx)
	} else if errcode.CodeOf(err) == errcode.Unsafe {
		// A start note has asked the user, and the record must not overrule the answer.
		err = errors.Join(err, recordInput(ctx, s.Files, nil))
	}
	return "", "", err
}

func (s *Session) findStart(ctx context.Context) (label, floor string, err error) {
	before, err := recordedInput(ctx, s.Files, s.Patterns)
	relaunch := before != nil && before.Launcher == s.Turn.Launcher
	aside := relaunch && before.Aside && s.StartFrom == ""
	if aside {
		_, err = s.ask(ctx, func(int) order { return order{Verb: retrieve, Key: s.naming.key(before.Label), Certain: true} })
	}
	if err != nil {
		return "", "", err
	}
	sets, err := s.candidates(ctx, before, relaunch)
	if err != nil {
		return "", "", err
	}
	start, lower := s.highest(sets)
	now := input{Restart: sorted(s.Restart), Floor: start.label, Launcher: s.Turn.Launcher, Aside: aside}
	for _, count := range start.files {
		now.Files += count
	}
	if s.lacks(start) == "" {
		now.Label = start.label
	}
	known := before != nil && before.Floor == now.Floor && before.Label == now.Label && before.Files <= now.Files
	if known && s.StartFrom == "" {
		if now.doubtedSet = before.doubtedSet; !relaunch {
			now.WrittenNs = unconfirmed // the user may have changed the model since
		}
	}
	s.input = &now
	var why string
	switch {
	case before != nil && !known && (relaunch || s.StartFrom == ""):
		why = fmt.Sprintf("it began with %s, and now finds %s; put its restart files back as they were", before, now)
	case s.StartFrom == noInput && now.Label != "":
		why = now.Label + " is there; move it away"
	case s.StartFrom != noInput && s.StartFrom != "" && (now.Label == "" || s.naming.key(now.Label) != s.naming.key(s.StartFrom)):
		why = "there is no whole set " + s.StartFrom + "; bring it"
	case s.StartFrom == "" && (!known || aside) && start.key != "":
		why, err = s.judgeInput(ctx, start, lower)
	}
	if why != "" {
		err = errcode.New(errcode.Unsafe, "the job has no checkpoint, and %s, or %s", why, startAdvice)
	}
	if err == nil && s.naming != byRename {
		label, err = now.Label, s.settle(ctx, start, relaunch || s.StartFrom != "")
	}
	if err == nil && !reflect.DeepEqual(before, &now) {
		err = recordInput(ctx, s.Files, &now)
	}
	return label, start.key, err
}

// candidates returns the labels that the job may start from, oldest first. A fixed name counts as its own label.
func (s *Session) candidates(ctx context.Context, before *input, relaunch bool) ([]set, error) {
	if s.naming == byRename {
		reports, err := s.askAll(ctx, weigh)
		if len(slices.Concat(filesIn(reports)...)) == 0 {
			return nil, err
		}
		return []set{{label: s.fixedName(), files: map[part]int{{}: 1}}}, nil
	}
	sets, err := s.look(ctx)
	for i, c := range sets {
		if relaunch && c.key > s.naming.key(before.Floor) || s.StartFrom != "" && c.key > s.naming.key(s.StartFrom) && s.lacks(c) == "" {
			return sets[:i], err
		}
	}
	return sets, err
}

// highest returns the last set, and the one before it. With no set among them, the files may be an input of another layout, and all stay.
func (s *Session) highest(sets []set) (start, lower set) {
	var partial set
	for _, c := range sets {
		if s.lacks(c) == "" {
			start, lower = c, start
		} else if c.partsOf(s.watches) < len(c.files) {
			partial = c
		}
	}
	if start.label == "" {
		return partial, lower
	}
	return start, lower
}

// judgeInput says what shows that a starting set is not whole, and what to do about that.
func (s *Session) judgeInput(ctx context.Context, start, lower set) (string, error) {
	torn := func(why string) string {
		if why == "" {
			return ""
		}
		return fmt.Sprintf("its highest set, %s, may not be whole: %s; mend it or move it away", start.label, why)
	}
	if lacks := s.lacks(start); lacks != "" {
		for i := range s.watches {
			if start.partsOf(i) == 0 || start.key == s.naming.key("0") {
				return "", nil // an initial state
			}
		}
		return torn(lacks), nil
	} else if s.isMarked(lower) && !s.isMarked(start) {
		return torn("it has no " + s.Done), nil
	}
	earlier, err := s.weigh(ctx, lower.key)
	if err != nil {
		return "", err
	}
	own, err := s.weigh(ctx, start.key)
	if err != nil || own == nil {
		return "", err
	} else if s.Checker == "" {
		less, _ := s.differences(own, earlier)
		return torn(cmp.Or(less, unfilled(s.Patterns, own, earlier))), nil
	}
	against, err := s.judgeByCheck(ctx, own, earlier, "the set "+lower.label)
	return torn(cmp.Or(against.why, unfilled(s.Patterns, own, earlier))), err
}

// weigh returns the shape of a set that was there before the launch, or nil if it cannot be told.
func (s *Session) weigh(ctx context.Context, key string) (shape, error) {
	reports, err := s.ask(ctx, func(int) order { return order{Verb: weigh, Key: key} })
	if err != nil || s.objections(reports).why != "" {
		return nil, err
	}
	return s.shapeOf(key, filesIn(reports)), nil
}

// settle puts aside what is later than the starting set. Unless that set is certain, an output's later records speak against it.
func (s *Session) settle(ctx context.Context, start set, certain bool) error {
	_, err := s.ask(ctx, func(int) order { return order{Verb: settle, Key: start.key, Certain: certain} })
	if err != nil || start.key == "" {
		return err
	}
	if s.sayStart("with the label " + start.label); s.lacks(start) == "" && s.Checker == "" {
		s.whole, err = s.weigh(ctx, start.key)
	}
	return err
}

func (s *Session) sayStart(which string) {
	s.Say("the job has no checkpoint, so it takes the restart files " + which + " for its input")
}

// settle leaves nothing in this node's care that is later than the starting set.
func (w *watcher) settle(key string, certain bool) (r report, err error) {
	sizes, err := w.ownOutputs()
	if err != nil {
		return r, err
	}
	marks := map[string]mark{}
	for path, bytes := range sizes {
		if bytes == 0 {
			continue
		}
		offset, label, err := w.laterRecord(path, key, 0)
		if err == nil && label != "" && (certain || slices.Contains(w.begunAnew, path)) {
			marks[path], _, err = markOf(path, offset)
		} else if err == nil && label != "" {
			err = errcode.New(errcode.Unsafe, "the job has no checkpoint, and %s has a record of %s, which is later than any set that it can start from; "+
				"move that output away, or bring the restart files that it ends at", path, label)
		}
		if err != nil {
			return r, err
		}
	}
	notes, err := w.rewind(marks)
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
	return report{Notes: append(notes, moved...)}, err
}

// laterRecord finds an output's first record after a set, from a line's offset on. With no set, only records up to 0 belong to the start.
func (w *watcher) laterRecord(path, key string, from int64) (offset int64, label string, err error) {
	key = cmp.Or(key, w.matcher.naming.key("0"))
	offset, err = w.eachRecord(path, from, func(found, text string) bool {
		if found > key || len(found) != len(key) {
			label = text
		}
		return label == ""
	})
	return offset, label, err
}

// eachRecord is scan for an output's name.
func (w *watcher) eachRecord(path string, from int64, visit func(key, label string) bool) (end int64, err error) {
	f, _, err := open(path)
	if err != nil {
		return 0, fmt.Errorf("read an output: %w", err)
	}
	defer f.Close()
	return w.matcher.output[w.matcher.outputOf(path)].scan(f, from, func(_ int64, label, _ string) bool { return visit(w.matcher.naming.key(label), label) })
}
