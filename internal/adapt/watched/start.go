package watched

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"reflect"
	"slices"
	"strings"

	"halyard.example/kedge/internal/adapt/formats"
	"halyard.example/kedge/internal/base/errcode"
)

// A job with no checkpoint says what it starts from, since a set that its script has copied in looks like the model's own.
// It also needs a yardstick for its first set, since a stump looks like a smaller array. That is the starting set, or else --check.
// Every later launch must find the same start again, once what the earlier ones wrote has been moved aside.

// noInput is the --start-from of a job that needs no set.
const noInput = "none"

// checkAdvice names the forms of --check.
var checkAdvice = "--check BYTES, where BYTES is the size of all the files of one set together; if that varies, give --check a format (" +
	strings.Join(formats.Names(), ", ") + `) or a command that succeeds only if the files "$@" are whole`

func errStart(format string, args ...any) error {
	return errcode.New(errcode.Unsafe, "the job has no checkpoint, and %s", fmt.Sprintf(format, args...))
}

// starter finds the start of a Session's job that has no checkpoint.
type starter struct{ s *Session }

// takeStock returns a restart file that the user has brought since the last run, on any node. It changes none of the program's files.
func (st starter) takeStock(ctx context.Context) (brought string, err error) {
	reports, err := st.s.ask(ctx, func(int) order { return order{Verb: takeStock, Shared: st.s.shared} })
	for _, r := range reports {
		brought = cmp.Or(brought, r.Brought)
	}
	if err == nil && brought != "" {
		err = recordInput(ctx, st.s.Files, nil)
	}
	return brought, err
}

// start returns the starting set's label, and the key that the program's own sets must be later than.
func (st starter) start(ctx context.Context, fetched []report) (label, floor string, err error) {
	brought, err := st.takeStock(ctx)
	if err == nil {
		err = st.checkDeclared(ctx)
	}
	if err != nil {
		return "", "", err
	}
	if err = st.s.putBack(ctx, fetched, brought); err == nil {
		return st.findStart(ctx)
	} else if errcode.CodeOf(err) == errcode.Unsafe {
		// A start note has asked the user, and the record must not overrule the answer.
		err = errors.Join(err, recordInput(ctx, st.s.Files, nil))
	}
	return "", "", err
}

// checkDeclared names the flags that the job lacks, before any of its files is changed.
func (st starter) checkDeclared(ctx context.Context) error {
	s := st.s
	sets, err := st.inputs(ctx)
	if err != nil {
		return err
	} else if s.StartFrom == noInput && s.Checker == "" {
		return errStart("no starting set shows what a whole one is like; add %s", checkAdvice)
	} else if s.StartFrom != "" {
		return nil
	}
	before, err := recordedInput(ctx, s.Files, s.Patterns)
	highest, _ := st.highest(sets)
	likely, which := st.labelOf(highest), "the newest set that is there"
	if before != nil { // a later set may be the job's own, and torn
		likely, which = before.Label, "the set that it began with"
	}
	const must = "must say what it starts from; "
	if err != nil {
		return err
	} else if likely != "" {
		return errStart(must+"add --start-from %s to go on from %s, or name another", likely, which)
	}
	return errStart(must+"bring a set and name it with --start-from, or to start without one, add --start-from %s%s", noInput, st.lackingCheck())
}

func (st starter) lackingCheck() string {
	if st.s.Checker != "" {
		return ""
	}
	return " " + checkAdvice
}

func (st starter) findStart(ctx context.Context) (label, floor string, err error) {
	s := st.s
	before, err := recordedInput(ctx, s.Files, s.Patterns)
	if err != nil {
		return "", "", err
	}
	sets, err := st.inputs(ctx)
	if err != nil {
		return "", "", err
	}
	newest, _ := st.highest(sets)
	relaunch := before != nil && before.Launcher == s.Turn.Launcher
	if later := slices.IndexFunc(sets, func(c set) bool {
		isLaterSet := c.key > s.naming.key(s.StartFrom) && s.lacks(c) == ""
		return isLaterSet || relaunch && c.key > s.naming.key(before.Floor)
	}); later >= 0 {
		sets = sets[:later]
	}
	start, lower := st.highest(sets)
	now := input{Restart: sorted(s.Restart), Label: st.labelOf(start), Floor: start.label, Launcher: s.Turn.Launcher}
	for _, count := range start.files {
		now.Files += count
	}
	// Only sets that the job itself may have written are moved aside for a start from nothing.
	inTheWay := before == nil || s.naming == byRename
	switch again := before != nil && before.Label == now.Label; {
	case s.StartFrom == noInput && inTheWay && st.labelOf(newest) != "":
		err = errStart("is to start from nothing, but the set %s is there; give --start-from %[1]s to go on from it, or move the sets away", newest.label)
	case s.StartFrom != noInput && (now.Label == "" || s.naming.key(now.Label) != s.naming.key(s.StartFrom)):
		err = errStart("there is no whole set %s; bring it before the run, or correct --start-from", s.StartFrom)
	case again && (before.Floor != now.Floor || before.Files > now.Files):
		err = errStart("it began with %s, and now finds %s; put its restart files back as they were, or use a new store", before, now)
	case now.Label != "":
		err = st.takeInput(ctx, start, lower, again)
	}
	if err == nil && s.naming != byRename {
		// With no set to go by, an output's records are cut only if the job itself may have written them.
		o := order{Verb: settle, Key: start.key, Certain: now.Label != "" || before != nil}
		label = now.Label
		_, err = s.ask(ctx, func(int) order { return o })
	}
	if err == nil && start.label != "" {
		s.Say("the job has no checkpoint, so it takes the restart files " + st.titleOf(start) + " for its input")
	}
	if err == nil && !reflect.DeepEqual(before, &now) {
		err = recordInput(ctx, s.Files, &now)
	}
	return label, start.key, err
}

// inputs returns the labels that are there, oldest first. A fixed name counts as its own label.
func (st starter) inputs(ctx context.Context) ([]set, error) {
	s := st.s
	if s.naming != byRename {
		return s.look(ctx)
	}
	reports, err := s.askAll(ctx, weigh)
	if len(slices.Concat(filesIn(reports)...)) == 0 {
		return nil, err
	}
	return []set{{label: s.Restart[0], files: map[part]int{{}: 1}}}, nil
}

// labelOf returns what --start-from would call some files, or "" if they are no set.
func (st starter) labelOf(c set) string {
	if st.s.lacks(c) != "" {
		return ""
	}
	return c.label
}

func (st starter) titleOf(c set) string {
	if st.s.naming == byRename {
		return "named " + c.label
	}
	return "with the label " + c.label
}

// highest returns the last set, and the one before it. With no set among them, it returns an initial state, if there is one.
func (st starter) highest(sets []set) (start, lower set) {
	var initial set
	for _, c := range sets {
		if st.s.lacks(c) == "" {
			start, lower = c, start
		} else if st.isInitial(c) {
			initial = c
		}
	}
	if start.label == "" {
		return initial, lower
	}
	return start, lower
}

// isInitial reports whether files that are no set may be an input of another layout, as OpenFOAM's directory 0 is. Those stay.
func (st starter) isInitial(c set) bool {
	onlyMarkers, lacksPattern := c.partsOf(st.s.watches) == len(c.files), false
	for i := range st.s.watches {
		lacksPattern = lacksPattern || c.partsOf(i) == 0
	}
	return !onlyMarkers && (lacksPattern || c.key == st.s.naming.key("0"))
}

// takeInput makes the starting set the yardstick. The first time, it refuses one that looks torn.
func (st starter) takeInput(ctx context.Context, start, lower set, again bool) (err error) {
	s := st.s
	var earlier shape
	if !again && lower.key != "" {
		if earlier, err = s.weigh(ctx, lower.key); err != nil {
			return err
		}
	}
	own, err := s.weigh(ctx, start.key)
	if err != nil {
		return err
	} else if own == nil && s.Checker == "" {
		return errStart("the files of its set %s cannot all be read, so nothing shows what a whole one is like; add %s", start.label, checkAdvice)
	} else if !s.readsFiles() {
		s.whole = own
	}
	var against objection
	switch {
	case again || own == nil:
		return nil
	case s.isMarked(lower) && !s.isMarked(start):
		against.why = "it has no " + s.Done
	case s.readsFiles():
		against, err = s.judgeByCheck(ctx, own, earlier, "the set "+lower.label)
	default:
		against.why, _ = s.differences(own, earlier)
	}
	why := cmp.Or(against.why, unfilled(s.Patterns, own, earlier))
	if err != nil || why == "" {
		return err
	} else if lower.label == "" {
		return errStart("its set %s may not be whole: %s; mend it, or give a command as --check that passes it", start.label, why)
	}
	return errStart("its set %s may not be whole: %s; give --start-from %s, or if it is whole, move the earlier sets away", start.label, why, lower.label)
}

// weigh returns the shape of a set that was there before the launch, or nil if it cannot be told.
func (s *Session) weigh(ctx context.Context, key string) (shape, error) {
	reports, err := s.ask(ctx, func(int) order { return order{Verb: weigh, Key: key} })
	if err != nil || s.objections(reports).why != "" {
		return nil, err
	}
	return s.shapeOf(key, filesIn(reports)), nil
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
		offset, label, err := fileOf(w.matcher, path).laterRecord(key)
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
	for path := range sizes { // the program may pack these rows before its first set
		if start, _, unread := markOf(path, stampOf(path).Bytes); err == nil && unread == nil {
			err = w.spares.keep(path, "", start)
		}
	}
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
