package catalog

import (
	"slices"
	"strconv"
	"strings"

	"halyard.example/kedge/internal/format/pb"
)

// A VeloC program may write each version under several names, one call for each, and restart from a version that all
// of them have. A checkpoint from the middle of such a round is of no use to it without the end of the round before.

// versionsIn reads a label such as "ice (with ocean 50, air 40)". It returns the checkpoint's own name, and every name's version.
func versionsIn(r *pb.Record) (own string, versions map[string]int64) {
	own, others, carries := strings.Cut(strings.TrimSuffix(r.Label, ")"), " (with ")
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

// roundsBefore returns, for each name that lags in k, the newest checkpoint in which k's own name had that version too.
// The newest comes first.
func (c Catalog) roundsBefore(k *pb.Checkpoint) (ends []*pb.Checkpoint) {
	own, versions := versionsIn(k.Record)
	if versions == nil {
		return nil
	}
	lagging := map[int64]bool{}
	for _, version := range versions {
		lagging[version] = version < k.Record.Step
	}
	for _, earlier := range slices.Backward(c.Checkpoints) {
		if step := earlier.Record.Step; lagging[step] && alive(earlier) && earlier.Record.Id < k.Record.Id {
			if _, then := versionsIn(earlier.Record); hasVersion(then, own, step) {
				ends, lagging[step] = append(ends, earlier), false
			}
		}
	}
	return ends
}

func hasVersion(versions map[string]int64, name string, version int64) bool {
	has, listed := versions[name]
	return listed && has == version
}

// roundEnds returns what the newest checkpoint needs beside it, and so do the one being drained and the
// newest durable ones, back to the first whose ends are durable too.
func (c Catalog) roundEnds(whole Whole) (ids []uint64) {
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
