package catalog

import (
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
	if !carries {
		return own, nil
	}
	versions = map[string]int64{own: r.Step}
	for other := range strings.SplitSeq(others, ", ") {
		name, number, _ := strings.Cut(other, " ")
		if version, err := strconv.ParseInt(number, 10, 64); err == nil {
			versions[name] = version
		}
	}
	return own, versions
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

// roundsBefore returns, for each name that lags in k, the newest checkpoint in which k's own name had that version too.
// The newest comes first.
func (c Catalog) roundsBefore(k *pb.Checkpoint) (ends []*pb.Checkpoint) {
	own, versions := versionsIn(k.Record)
	lagging := slices.DeleteFunc(slices.Collect(maps.Values(versions)), func(version int64) bool { return version >= k.Record.Step })
	i, _ := c.position(k.Record.Id)
	for i--; i >= 0 && len(lagging) > 0; i-- {
		earlier := c.Checkpoints[i]
		step := earlier.Record.Step
		// A rollback may yet go to what the job has left, or may have done so.
		if !slices.Contains(lagging, step) || !alive(earlier) && (!Secure(earlier) || !k.PassedOver && c.Abandoned()(earlier)) {
			continue
		}
		if _, then := versionsIn(earlier.Record); hasVersion(then, own, step) {
			ends, lagging = append(ends, earlier), slices.DeleteFunc(lagging, func(version int64) bool { return version == step })
		}
	}
	return ends
}

func hasVersion(versions map[string]int64, name string, version int64) bool {
	has, listed := versions[name]
	return listed && has == version
}

// roundEnds returns what the pins, the rule's checkpoints and the newest one need beside them, and so do
// the one being drained and the newest durable ones, back to the first whose ends are durable too.
func (c Catalog) roundEnds(rule retention.Rule, whole Whole) (ids []uint64) {
	if !slices.ContainsFunc(c.Checkpoints, func(k *pb.Checkpoint) bool { return strings.Contains(k.Record.Label, carrying) }) {
		return nil
	}
	for _, id := range slices.Concat(append(c.namedBy(rule, whole), c.owedBy(rule, whole), c.Next.Pins)...) {
		if k := c.Find(id); k != nil {
			for _, end := range c.roundsBefore(k) {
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
		for _, end := range c.roundsBefore(k) {
			ids, enough = append(ids, end.Record.Id), enough && Secure(end)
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
			if !whole(k) || !slices.ContainsFunc(c.roundsBefore(k), whole) {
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
