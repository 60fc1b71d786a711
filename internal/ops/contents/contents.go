// Package contents lists what a durable checkpoint holds, for `kedge show`.
package contents

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"maps"
	"slices"
	"strings"
	"sync"
	"text/tabwriter"

	"github.com/dustin/go-humanize/english"
	"golang.org/x/sync/errgroup"

	"halyard.example/kedge/internal/base/units"
	"halyard.example/kedge/internal/format/ranks"
	"halyard.example/kedge/internal/ops/console"
	"halyard.example/kedge/reader"
)

// ranksAtOnce hides the store's latency without crowding it.
const ranksAtOnce = 16

// Contents is a checkpoint's global arrays, and whatever else its ranks saved.
type Contents struct {
	ID      uint64         `json:"id"`
	Step    int64          `json:"step"`
	Job     string         `json:"job"`
	Ranks   int            `json:"ranks"`
	Arrays  []reader.Array `json:"arrays"`
	Regions []*Region      `json:"regions"`
	// PassedOver says that a rollback has left it behind.
	PassedOver bool `json:"passed_over"`
}

// Region stands for the regions or files of one name and type, on any ranks.
type Region struct {
	Name  string  `json:"name"`
	Type  string  `json:"type"`  // "bytes", "text", "json", "file", or as NumPy spells it
	Shape []int64 `json:"shape"` // null if it differs between ranks
	Bytes int64   `json:"bytes"` // in all
	Ranks string  `json:"ranks"`

	ranks []uint32
}

// Of returns the contents with only the global arrays, which takes no reading.
func Of(c *reader.Checkpoint) *Contents {
	return &Contents{c.ID, c.Step, c.Job, c.Ranks, append([]reader.Array{}, c.Arrays()...), []*Region{}, c.PassedOver}
}

// AddRegions adds what is no part of a global array.
func (all *Contents) AddRegions(ctx context.Context, c *reader.Checkpoint) error {
	if c.Portable() {
		return nil
	}
	var mu sync.Mutex
	found := map[[2]string]*Region{}
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(ranksAtOnce)
	for rank := range c.Ranks {
		group.Go(func() error {
			regions, err := c.Regions(ctx, rank)
			mu.Lock()
			defer mu.Unlock()
			for _, r := range slices.DeleteFunc(regions, reader.Region.Global) {
				array := r.Array()
				if r.File {
					array.Type = "file"
				} else if r.Description == "" {
					array.Type = "bytes"
				} else {
					array.Type = typeOf(array)
				}
				key := [2]string{r.Name, array.Type}
				if found[key] == nil {
					found[key] = &Region{Name: r.Name, Type: array.Type, Shape: array.Shape}
				}
				f := found[key]
				if f.Bytes, f.ranks = f.Bytes+r.Bytes, append(f.ranks, uint32(rank)); !slices.Equal(f.Shape, array.Shape) {
					f.Shape = nil
				}
			}
			return err
		})
	}
	err := group.Wait()
	all.Regions = slices.AppendSeq(all.Regions, maps.Values(found))
	slices.SortFunc(all.Regions, func(a, b *Region) int { return cmp.Or(cmp.Compare(a.Name, b.Name), cmp.Compare(a.Type, b.Type)) })
	for _, r := range all.Regions {
		r.Ranks = ranks.String(ranks.Spans(r.ranks))
	}
	return err
}

// Print writes the contents as a table.
func (all *Contents) Print(out io.Writer) error {
	resumes := "any number of ranks"
	if len(all.Regions) > 0 || len(all.Arrays) == 0 {
		resumes = "the same ranks"
	}
	fmt.Fprintf(out, "Checkpoint %d of job %q, step %d, from %s. It resumes on %s.\n\n", all.ID, all.Job, all.Step, english.Plural(all.Ranks, "rank", ""), resumes)
	table := tabwriter.NewWriter(out, 0, 0, 2, ' ', 0)
	fmt.Fprintln(table, "NAME\tTYPE\tSHAPE\tSIZE\tSAVED")
	row := func(name, kind string, shape []int64, bytes int64, saved string) {
		kind, _, _ = strings.Cut(kind, " ")
		fmt.Fprintf(table, "%s\t%s\t%s\t%v\t%s\n", console.Printable(name), console.Printable(kind), spell(shape), units.Size(bytes), saved)
	}
	for _, a := range all.Arrays {
		saved := "in blocks"
		if a.Same {
			saved = "the same on each rank"
		} else if a.Uncovered {
			saved = "in blocks, with some absent"
		}
		row(a.Name, typeOf(a), a.Shape, a.Bytes, saved)
	}
	for _, r := range all.Regions {
		row(r.Name, r.Type, r.Shape, r.Bytes, "by "+english.PluralWord(len(r.ranks), "rank", "")+" "+r.Ranks)
	}
	return table.Flush()
}

// typeOf names an array's elements, or what they encode.
func typeOf(a reader.Array) string {
	if slices.Contains([]string{"bytes", "text", "json"}, a.Value) {
		return a.Value
	}
	return a.Type
}

func spell(shape []int64) string {
	if shape == nil {
		return "varies"
	}
	return cmp.Or(strings.ReplaceAll(strings.Trim(fmt.Sprint(shape), "[]"), " ", " x "), "scalar")
}
