// Package floats counts the NaNs and infinities in typed float regions, and
// tells a model that blows up from one that has a mask of them.
package floats

import (
	"cmp"
	"fmt"
	"hash/crc32"
	"maps"
	"slices"
	"sort"
	"strings"
	"sync/atomic"

	"halyard.example/kedge/internal/format/bundle"
	"halyard.example/kedge/internal/format/pb"
)

// maxNames bounds every report and record. Past it, regions are counted in this many groups, by a hash of their names.
const maxNames = 1024

// Counter counts in one shard. A nil Counter counts nothing.
type Counter struct{ regions []*region }

type region struct {
	name        string
	offset, end int64
	format      *format
	nonfinite   atomic.Int64
}

// NewCounter returns a Counter for a shard with these regions, or nil if none holds floats.
func NewCounter(regions []bundle.Region) *Counter {
	var found []*region
	for _, r := range regions {
		if f := formatOf(r.Description); f != nil {
			// A block may have another name on each layout, and its array has not.
			name := cmp.Or(property(r.Description, "array="), r.Name)
			found = append(found, &region{name: strings.ToValidUTF8(name, "?"), offset: r.Offset, end: r.Offset + r.Bytes - r.Bytes%f.bytes, format: f})
		}
	}
	if len(found) == 0 {
		return nil
	}
	sort.SliceStable(found, func(i, j int) bool { return found[i].end < found[j].end })
	return &Counter{found}
}

// Count looks at the piece of the shard that starts at offset, a multiple of 8. Each byte
// must be given once, and is best given while it is in the cache. Calls may run at the same time.
func (c *Counter) Count(offset int64, piece []byte) {
	if c == nil {
		return
	}
	end := offset + int64(len(piece))
	for _, r := range c.regions[sort.Search(len(c.regions), func(i int) bool { return c.regions[i].end > offset }):] {
		if r.offset == r.end {
			continue
		} else if r.offset >= end {
			break
		}
		from := max(r.offset, offset)
		if n := r.format.countFrom(from-r.offset, piece[from-offset:min(r.end, end)-offset]); n > 0 {
			r.nonfinite.Add(n)
		}
	}
}

// Report returns what the counters of a bundle's shards have found, for pb.Bundle.Floats.
func Report(counters []*Counter) []*pb.Floats {
	t := tally{}
	for _, c := range counters {
		if c == nil {
			continue
		}
		for _, r := range c.regions {
			t.addRegion(r.name, (r.end-r.offset)/r.format.bytes, r.nonfinite.Load())
		}
	}
	return t.list()
}

// Sum adds up the reports of a checkpoint's bundles. Where the ranks are placed does not change the result.
func Sum(bundles []*pb.Bundle) []*pb.Floats {
	t := tally{}
	for _, b := range bundles {
		t.addAll(b.Floats)
	}
	return t.list()
}

type tally map[string]*pb.Floats

func (t tally) addRegion(name string, values, nonfinite int64) {
	t.add(name, &pb.Floats{Values: values, Nonfinite: nonfinite, Regions: 1, Affected: min(nonfinite, 1)})
}

func (t tally) add(name string, f *pb.Floats) {
	if t[name] == nil {
		t[name] = &pb.Floats{Name: name}
	}
	t[name].Values += f.Values
	t[name].Nonfinite += f.Nonfinite
	t[name].Regions += f.Regions
	t[name].Affected += f.Affected
	t[name].Names += f.Names
	t[name].AffectedNames += f.AffectedNames
}

func (t tally) addAll(all []*pb.Floats) {
	for _, f := range all {
		t.add(f.Name, f)
	}
}

// list returns the counts in order, by name or in groups.
func (t tally) list() []*pb.Floats {
	all := slices.SortedFunc(maps.Values(t), func(a, b *pb.Floats) int { return strings.Compare(a.Name, b.Name) })
	if len(all) > maxNames || grouped(all) {
		return group(all)
	}
	return all
}

// isGroup goes by a character that is in no region's name, and sorts before all that are.
func isGroup(name string) bool { return strings.HasPrefix(name, "\t") }

func grouped(sorted []*pb.Floats) bool { return len(sorted) > 0 && isGroup(sorted[0].Name) }

func group(sorted []*pb.Floats) []*pb.Floats {
	if len(sorted) == 0 || isGroup(sorted[len(sorted)-1].Name) {
		return sorted
	}
	t := tally{}
	for _, f := range sorted {
		if isGroup(f.Name) {
			t.add(f.Name, f)
			continue
		}
		sum := crc32.ChecksumIEEE([]byte(f.Name))
		name := fmt.Sprint("\t", sum%maxNames)
		t.add(name, f)
		t[name].Names += sum * uint32(f.Regions)
		t[name].AffectedNames += sum * uint32(f.Affected)
	}
	return t.list()
}
