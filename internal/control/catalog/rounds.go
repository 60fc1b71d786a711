package catalog

import (
	"cmp"
	"maps"
	"slices"
	"strconv"
	"strings"

	"halyard.example/kedge/internal/format/pb"
	"halyard.example/kedge/internal/format/retention"
)

// A VeloC program may write each version under several names, one call for each, and restart from a version that all
// of them have. A checkpoint from the middle of such a round is of no use to it without the end of the round before.

const carrying = " (with "

// versionsIn reads a label such as "ice (with ocean 50, air 40)". It returns the checkpoint's own name, and every name's version.
func versionsIn(r *pb.Record) (own string, versions map[string]int64) {
	own, others, carries := strings.Cut(strings.TrimSuffix(r.Label, ")"), carrying)
	if versions = map[string]int64{own: r.Step}; !carries {
		return own, versions
	}
	for other := range strings.SplitSeq(others, ", ") {
		name, number, _ := strings.Cut(other, " ")
		if version, err := strconv.ParseInt(number, 10, 64); err == nil {
			versions[name] = version
		}
	}
	return own, versions
}

func (c Catalog) hasSeveralNames() bool {
	return slices.ContainsFunc(c.Checkpoints, func(k *pb.Checkpoint) bool { return strings.Contains(k.Record.Label, carrying) })
}

// countsApart reports whether a name has taken a version below one that the job had reached. If none has, all go by one step.
func (c Catalog) countsApart() bool {
	var before map[string]int64
	var reached int64
	for _, k := range c.Checkpoints {
		if k.PassedOver {
			continue
		}
		_, versions := versionsIn(k.Record)
		for name, version := range versions {
			if version > k.Record.Step || version < reached && !hasVersion(before, name, version) {
				return true
			}
		}
		before, reached = versions, slices.Max(slices.Collect(maps.Values(versions)))
	}
	return false
}

// linesOf returns the checkpoints by their steps. With byName, each of several names whose version
// changes has a line of its own, by the version of it that they carry.
func linesOf(checkpoints []*pb.Checkpoint, byName bool) []line {
	lines, seen := map[string]line{}, map[string]int64{}
	owners, carried := make([]string, len(checkpoints)), make([]map[string]int64, len(checkpoints))
	for i, k := range checkpoints {
		if byName {
			owners[i], carried[i] = versionsIn(k.Record)
		}
		for name, version := range carried[i] {
			if before, known := seen[name]; known && before != version {
				lines[name] = nil
			}
			seen[name] = version
		}
	}
	var rest line
	for i, k := range checkpoints {
		if l, has := lines[owners[i]]; has {
			lines[owners[i]] = append(l, point{k, k.Record.Step})
		} else {
			rest = append(rest, point{k, k.Record.Step})
		}
		for name, version := range carried[i] {
			if l, has := lines[name]; has && name != owners[i] {
				lines[name] = append(l, point{k, version})
			}
		}
	}
	return append(slices.Collect(maps.Values(lines)), rest)
}

// goesOnWithRound reports whether later is another name's call of the same version, and so has all that earlier has.
func goesOnWithRound(later, earlier *pb.Record) bool {
	if later.Step != earlier.Step {
		return false
	}
	first, _ := versionsIn(earlier)
	own, versions := versionsIn(later)
	return own != first && hasVersion(versions, first, later.Step)
}

// rounds finds the ends of rounds in a catalog, and reads each label once.
type rounds struct {
	Catalog
	read map[*pb.Checkpoint]map[string]int64
}

func (c Catalog) rounds() rounds { return rounds{c, map[*pb.Checkpoint]map[string]int64{}} }

func (r rounds) versions(k *pb.Checkpoint) map[string]int64 {
	versions, known := r.read[k]
	if !known {
		_, versions = versionsIn(k.Record)
		r.read[k] = versions
	}
	return versions
}

// mayHideNames reports whether a label may be of release 0.3.0, which named only the call. A rollback's copy has no run, and its source's label.
func mayHideNames(r *pb.Record) bool {
	return (r.EpochNonce == 0 || r.Run == 0) && !strings.Contains(r.Label, carrying)
}

// versionsBefore returns the versions in a checkpoint before k.
// One whose label may hide names counts as having each name which has come so far.
func (r rounds) versionsBefore(k, earlier *pb.Checkpoint) map[string]int64 {
	now, step := r.versions(k), earlier.Record.Step
	if !mayHideNames(earlier.Record) {
		return r.versions(earlier)
	}
	then := map[string]int64{}
	for name, version := range now {
		if version >= step {
			then[name] = step
		}
	}
	return then
}

// before returns what a program may need in place of k, newest first. A guess at hidden names adds to what the labels show, and ousts none of it.
func (r rounds) before(k *pb.Checkpoint) []*pb.Checkpoint {
	ends := r.endsBy(k, r.versions)
	if !slices.ContainsFunc(r.Checkpoints, func(k *pb.Checkpoint) bool { return mayHideNames(k.Record) }) {
		return ends
	}
	guessed := r.endsBy(k, func(earlier *pb.Checkpoint) map[string]int64 { return r.versionsBefore(k, earlier) })
	return newestFirst(append(ends, guessed...))
}

func newestFirst(checkpoints []*pb.Checkpoint) []*pb.Checkpoint {
	slices.SortFunc(checkpoints, func(a, b *pb.Checkpoint) int { return cmp.Compare(b.Record.Id, a.Record.Id) })
	return slices.Compact(checkpoints)
}

// endsBy returns, for each group of names that differ in k, the last version which they shared, in the newest checkpoint in which the most names have it.
func (r rounds) endsBy(k *pb.Checkpoint, versions func(*pb.Checkpoint) map[string]int64) (ends []*pb.Checkpoint) {
	type end struct {
		*pb.Checkpoint
		names int
	}
	groups, crowded := groupsApart(k.Record)
	best := map[int64]end{}
	if groups == nil {
		return nil
	}
	i, _ := r.position(k.Record.Id)
	for _, earlier := range slices.Backward(r.Checkpoints[:i]) {
		// A rollback may yet go to what the job has left, or may have done so.
		if !alive(earlier) && (!Secure(earlier) || !k.PassedOver && r.Abandoned()(earlier)) {
			continue
		}
		then := versions(earlier)
		groups = slices.DeleteFunc(groups, func(group []string) bool {
			version, shared := sharedBy(group, then)
			if _, known := best[version]; shared && !known {
				best[version] = end{}
			}
			return shared
		})
		for version, found := range best {
			if names := namesAt(then, version); names > found.names {
				best[version] = end{earlier, names}
			}
		}
	}
	for _, end := range best {
		ends = append(ends, end.Checkpoint)
	}
	if ends = newestFirst(ends); crowded {
		return ends[:min(len(ends), MaxOwed)]
	}
	return ends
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

// groupsApart returns the groups of names that differ in a record: all of its names, and each pair, since a program may never read some.
// A record with over MaxOwed versions is crowded. Its program leaves names behind, as if the step is in them, so only its own name makes pairs.
func groupsApart(r *pb.Record) (groups [][]string, crowded bool) {
	own, versions := versionsIn(r)
	distinct := len(slices.Compact(slices.Sorted(maps.Values(versions))))
	if distinct < 2 {
		return nil, false
	}
	crowded = distinct > MaxOwed
	names := slices.Collect(maps.Keys(versions))
	for i, a := range names {
		for _, b := range names[:i] {
			if versions[a] != versions[b] && (!crowded || a == own || b == own) {
				groups = append(groups, []string{a, b})
			}
		}
	}
	return append(groups, names), crowded
}

func sharedBy(group []string, versions map[string]int64) (version int64, shared bool) {
	version = versions[group[0]]
	return version, !slices.ContainsFunc(group, func(name string) bool { return !hasVersion(versions, name, version) })
}

func namesAt(versions map[string]int64, version int64) (n int) {
	for _, has := range versions {
		if has == version {
			n++
		}
	}
	return n
}

func hasVersion(versions map[string]int64, name string, version int64) bool {
	has, listed := versions[name]
	return listed && has == version
}

// roundEnds returns what the pins, the rule's checkpoints and the newest one need beside them, and so do
// the one being drained and the newest durable ones, back to the first whose ends are durable too.
func (c Catalog) roundEnds(rule retention.Rule, whole Whole) (ids []uint64) {
	if !c.hasSeveralNames() {
		return nil
	}
	rounds := c.rounds()
	for _, id := range slices.Concat(append(c.namedBy(rule, whole), c.owedBy(rule, whole), c.Next.Pins)...) {
		if k := c.Find(id); k != nil {
			for _, end := range rounds.before(k) {
				ids = append(ids, end.Record.Id)
			}
		}
	}
	newest := true
	for _, k := range slices.Backward(c.Checkpoints) {
		if !alive(k) || !newest && !k.Manifest && k.Record.Id != c.Drain.Id {
			continue
		}
		enough := Secure(k) && whole(k)
		for _, end := range rounds.before(k) {
			ids, enough = append(ids, end.Record.Id), enough && Secure(end)
			// It reaches the store first, and may be the newest there for a while.
			if !end.Manifest {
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
func (c Catalog) Carried(whole Whole) (ids []uint64) {
	var versions map[string]int64
	var step int64
	for _, k := range slices.Backward(c.Checkpoints) {
		switch own, _ := versionsIn(k.Record); {
		case !alive(k):
		case versions == nil:
			if !whole(k) || !slices.ContainsFunc(c.rounds().before(k), whole) {
				return nil
			}
			_, versions = versionsIn(k.Record)
			step = k.Record.Step
		case k.Record.Step == step && hasVersion(versions, own, step) && !k.Manifest:
			ids = append(ids, k.Record.Id)
		}
	}
	return ids
}
