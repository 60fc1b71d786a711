package catalog

import (
	"cmp"
	"maps"
	"slices"
	"sync"

	"halyard.example/kedge/internal/format/pb"
	"halyard.example/kedge/internal/format/retention"
)

// A VeloC program may write each version under several names, one call for each, and restart from a version that all
// of them have. A checkpoint from the middle of such a round is of no use to it without the end of the round before.

// crowd is the most versions of a checkpoint that are each taken for a round of their own.
const crowd = 8

// setVersions completes a record of an earlier release.
func setVersions(k *pb.Checkpoint, versions *pb.Versions) {
	if k.Record.Versions == nil && versions != nil {
		k.Record = shallow(k.Record)
		k.Record.Versions = versions
	}
}

// unnamed reports whether k may have names, but its manifest is unread, or it is of an earlier release and none of its bundles has been read yet.
// It may then need any checkpoint that has several, and be needed by any.
func unnamed(k *pb.Checkpoint) bool {
	return k.Record.Versions == nil && (k.Record.Label != "" || Unread(k))
}

func namesOf(k *pb.Checkpoint) []*pb.Version { return k.Record.Versions.GetNames() }

func mayHaveSeveralNames(k *pb.Checkpoint) bool { return len(namesOf(k)) > 1 || unnamed(k) }

func (c Policy) hasSeveralNames() bool {
	return slices.ContainsFunc(c.Checkpoints, mayHaveSeveralNames)
}

// countsApart reports whether a name has taken a version below one that the job had reached. If none has, all go by one step.
func (c Policy) countsApart() bool {
	var before *pb.Versions
	var reached int64
	for _, k := range c.Checkpoints {
		if k.PassedOver || len(namesOf(k)) == 0 {
			continue
		}
		for _, v := range namesOf(k) {
			if v.Number > k.Record.Step || v.Number < reached && !before.Has(v.Name, v.Number) {
				return true
			}
		}
		before, reached = k.Record.Versions, k.Record.Step
	}
	return false
}

// linesOf returns the checkpoints by their steps. With byName, each of several names whose version
// changes has a line of its own, by the version of it that they carry.
func linesOf(checkpoints []*pb.Checkpoint, byName bool) []line {
	lines, seen := map[string]line{}, map[string]int64{}
	for _, k := range checkpoints {
		for _, v := range namesOf(k) {
			if before, known := seen[v.Name]; byName && known && before != v.Number {
				lines[v.Name] = nil
			}
			seen[v.Name] = v.Number
		}
	}
	var rest line
	for _, k := range checkpoints {
		byStep := false
		for _, v := range namesOf(k) {
			if l, has := lines[v.Name]; has {
				lines[v.Name], byStep = append(l, point{Checkpoint: k, step: v.Number}), byStep || v.Number == k.Record.Step
			}
		}
		if !byStep {
			rest = append(rest, point{k, k.Record.Step, Unread(k)})
		}
	}
	return append(slices.Collect(maps.Values(lines)), rest)
}

// carriesStep reports whether later has the step of earlier, and every version of that step which earlier has.
func carriesStep(later, earlier *pb.Record) bool {
	lacks := func(v *pb.Version) bool { return v.Number == earlier.Step && !later.Versions.Has(v.Name, v.Number) }
	return later.Step == earlier.Step && len(earlier.Versions.GetNames()) > 0 && !slices.ContainsFunc(earlier.Versions.Names, lacks)
}

// goesOnWithRound reports whether later is another name's call of the same version, and so has all that earlier has.
func goesOnWithRound(later, earlier *pb.Record) bool {
	return carriesStep(later, earlier) && namesAt(later.Versions, later.Step) > namesAt(earlier.Versions, earlier.Step)
}

// rounds finds the ends of rounds in a catalog.
type rounds struct {
	Catalog
	courses func() map[string]int  // a number that names share if they have the same version in every checkpoint
	pairs   func() map[[2]int]bool // of courses that have the same version in some checkpoint
}

func (c Policy) rounds() rounds {
	courses := sync.OnceValue(c.courses)
	return rounds{c.cat(), courses, sync.OnceValue(func() map[[2]int]bool { return c.pairs(courses()) })}
}

func (c Policy) pairs(courses map[string]int) map[[2]int]bool {
	pairs := map[[2]int]bool{}
	for _, k := range c.Checkpoints {
		at := map[int64][]int{}
		for _, v := range namesOf(k) {
			if course := courses[v.Name]; !slices.Contains(at[v.Number], course) {
				for _, other := range at[v.Number] {
					pairs[[2]int{min(course, other), max(course, other)}] = true
				}
				at[v.Number] = append(at[v.Number], course)
			}
		}
	}
	return pairs
}

func (c Policy) courses() map[string]int {
	type turn struct {
		course, checkpoint int
		version            int64
	}
	courses, turns := map[string]int{}, map[turn]int{}
	for i, k := range c.Checkpoints {
		for _, v := range namesOf(k) {
			next := turn{courses[v.Name], i, v.Number}
			turns[next] = cmp.Or(turns[next], len(turns)+1)
			courses[v.Name] = turns[next]
		}
	}
	return courses
}

func newestFirst(checkpoints []*pb.Checkpoint) []*pb.Checkpoint {
	slices.SortFunc(checkpoints, func(a, b *pb.Checkpoint) int { return cmp.Compare(b.Record.Id, a.Record.Id) })
	return slices.Compact(checkpoints)
}

// before returns what a program may need in place of k, newest first. For each group of names that differ in k,
// that is the last version which they shared, in the newest checkpoint that has it, unless an earlier one has it of those names and more.
func (r rounds) before(k *pb.Checkpoint) (ends []*pb.Checkpoint) {
	type end struct {
		*pb.Checkpoint
		version int64
	}
	groups, crowded := r.groupsApart(k)
	if groups == nil && !unnamed(k) {
		return nil
	}
	var best []end
	var unknown []*pb.Checkpoint
	i, _ := r.position(k.Record.Id)
	for _, earlier := range slices.Backward(r.Checkpoints[:i]) {
		// A rollback may yet go to what the job has left, or may have done so.
		if !alive(earlier) && (!earlier.Durable() || !k.PassedOver && r.Abandoned()(earlier)) {
			continue
		}
		if unnamed(k) && mayHaveSeveralNames(earlier) || unnamed(earlier) && len(groups) > 0 {
			unknown = append(unknown, earlier)
		}
		then := earlier.Record.Versions
		if !alive(earlier) && !Secure(earlier) { // its files may be back tomorrow, so it stays beside the one that stands in for it
			if slices.ContainsFunc(groups, func(group []string) bool { _, shared := sharedBy(group, then); return shared }) {
				unknown = append(unknown, earlier)
			}
			continue
		}
		for i, found := range best {
			if hasMoreAt(then, found.Record.Versions, found.version) {
				best[i].Checkpoint = earlier
			}
		}
		groups = slices.DeleteFunc(groups, func(group []string) bool {
			version, shared := sharedBy(group, then)
			if found := (end{earlier, version}); shared && !slices.Contains(best, found) && (!crowded || !isLeftBehind(group, k.Record.Versions, then)) {
				best = append(best, found)
			}
			return shared
		})
	}
	for _, end := range best {
		ends = append(ends, end.Checkpoint)
	}
	if ends = newestFirst(ends); crowded {
		ends = ends[:min(len(ends), crowd)]
	}
	return newestFirst(append(ends, unknown...))
}

// isLeftBehind reports whether a new name has taken some other's place in a group that shared a version then. A checkpoint's own name may still be waiting for it.
func isLeftBehind(group []string, now, then *pb.Versions) bool {
	return !slices.Contains(group, now.Own) && slices.ContainsFunc(now.Names, func(v *pb.Version) bool {
		_, known := then.Of(v.Name)
		return !known && slices.ContainsFunc(group, func(name string) bool { return now.Has(name, v.Number) })
	})
}

// hasMoreAt reports whether a has a version under every name that b has it under, and under another.
func hasMoreAt(a, b *pb.Versions, version int64) bool {
	lacks := func(v *pb.Version) bool { return v.Number == version && !a.Has(v.Name, version) }
	return namesAt(a, version) > namesAt(b, version) && !slices.ContainsFunc(b.GetNames(), lacks)
}

// firstToDrain returns k, unless it needs the end of a round that the store lacks.
func (r rounds) firstToDrain(k *pb.Checkpoint, whole Whole) *pb.Checkpoint {
	for _, end := range slices.Backward(r.before(k)) {
		if r.Drainable(end) && whole(end) {
			return r.firstToDrain(end, whole)
		}
	}
	return k
}

// groupsApart returns the groups of names that differ in k: all of its names, and each pair that has shared a version, since a program may never
// read some. One name stands for all of its course. A checkpoint with over crowd versions is crowded. Its program may leave names
// behind, as if the step is in them, so only so many ends count.
func (r rounds) groupsApart(k *pb.Checkpoint) (groups [][]string, crowded bool) {
	numbers := map[int64]bool{}
	for _, v := range namesOf(k) {
		numbers[v.Number] = true
	}
	if len(numbers) < 2 {
		return nil, false
	}
	crowded = len(numbers) > crowd
	byCourse := map[int]*pb.Version{}
	for _, v := range namesOf(k) {
		byCourse[r.courses()[v.Name]] = v
	}
	var names []string
	for _, a := range byCourse {
		names = append(names, a.Name)
	}
	for pair := range r.pairs() {
		if a, b := byCourse[pair[0]], byCourse[pair[1]]; a != nil && b != nil && a.Number != b.Number {
			groups = append(groups, []string{a.Name, b.Name})
		}
	}
	return append(groups, names), crowded
}

func sharedBy(group []string, versions *pb.Versions) (version int64, shared bool) {
	version, _ = versions.Of(group[0])
	return version, !slices.ContainsFunc(group, func(name string) bool { return !versions.Has(name, version) })
}

func namesAt(versions *pb.Versions, version int64) (n int) {
	for _, v := range versions.GetNames() {
		if v.Number == version {
			n++
		}
	}
	return n
}

// roundEnds returns what the pins, the rule's checkpoints and the newest one need beside them, and so do
// the one being drained and the newest durable ones, back to the first whose ends are durable too.
func (c Policy) roundEnds(rule retention.Rule, whole Whole) (ids []uint64) {
	if !c.hasSeveralNames() {
		return nil
	}
	rounds := c.rounds()
	for _, id := range slices.Concat(append(c.namedBy(rule, whole), c.owedBy(rule, whole), c.Next.Pins)...) {
		if k := c.cat().Find(id); k != nil {
			for _, end := range rounds.before(k) {
				ids = append(ids, end.Record.Id)
			}
		}
	}
	newest := true
	for _, k := range slices.Backward(c.Checkpoints) {
		if !alive(k) || !newest && !k.InStore() && k.Record.Id != c.Drain.Id {
			continue
		}
		enough := Secure(k) && whole(k)
		for _, end := range rounds.before(k) {
			ids, enough = append(ids, end.Record.Id), enough && Secure(end)
			// It reaches the store first, and may be the newest there for a while.
			if !end.InStore() {
				for _, its := range rounds.before(end) {
					ids = append(ids, its.Record.Id)
				}
			}
		}
		if enough {
			break
		}
		newest = newest && !whole(k)
	}
	return ids
}

// Carried returns the earlier calls of a round that the newest checkpoint is in the middle of. That one has all of their
// versions, and the end of the round before is what the program would fall back to, so nothing is lost with them.
func (c Policy) Carried(whole Whole) (ids []uint64) {
	var newest *pb.Record
	for _, k := range slices.Backward(c.Checkpoints) {
		switch {
		case !alive(k):
		case newest == nil:
			if !whole(k) || !slices.ContainsFunc(c.rounds().before(k), whole) {
				return nil
			}
			newest = k.Record
		case carriesStep(newest, k.Record) && !k.InStore():
			ids = append(ids, k.Record.Id)
		}
	}
	return ids
}
