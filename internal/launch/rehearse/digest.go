package rehearse

import (
	"context"
	"encoding/json"
	"fmt"
	"io"
	"path/filepath"
	"slices"
	"strings"

	"github.com/zeebo/xxh3"

	"halyard.example/kedge/internal/base/errcode"
	"halyard.example/kedge/internal/format/pb"
	"halyard.example/kedge/internal/launch/watched"
	"halyard.example/kedge/internal/ops/stored"
	"halyard.example/kedge/internal/store"
	"halyard.example/kedge/reader"
)

// slabBytes is about how much of a global array is read at once.
const slabBytes = 64 << 20

// records are the regions in which the watchers and the SCR drop-in describe files, with their times.
var records = []string{watched.RecordRegion, "scr1"}

// checkpoint is what is left of one for a comparison.
type checkpoint struct {
	at    string // names the same moment of the job in every run; empty if nothing does
	items []item
}

// item is a global array, or a rank's region or file.
type item struct {
	what string
	sum  xxh3.Uint128
}

func durable(ctx context.Context, location string) (all []*pb.CheckpointInfo, err error) {
	st, err := store.Open(location)
	if err != nil {
		return nil, err
	}
	defer st.Close()
	listed, err := stored.List(ctx, st)
	for _, k := range listed {
		all = append(all, k.Info)
	}
	if errcode.CodeOf(err) == errcode.NoAgent {
		err = nil // the store was never used
	}
	return all, err
}

// noteResume records where a killed job will go on.
func (r *rehearsal) noteResume(ctx context.Context, location string, t *take) error {
	all, err := durable(ctx, location)
	if err != nil {
		return err
	} else if len(all) == 0 || all[len(all)-1].Step == 0 {
		return found(Unproven, "the job had saved nothing past step 0 when it was killed. Give it more checkpoints")
	}
	t.from, t.resumed = all[len(all)-1].Step, true
	r.Say(fmt.Sprintf("killed a node; resuming from step %d", t.from))
	return nil
}

// read digests the checkpoints that a take saved after its resume.
func (r *rehearsal) read(ctx context.Context, location string, t *take) error {
	all, err := durable(ctx, location)
	if err != nil {
		return err
	}
	var before []checkpoint // older than the one that it resumed from
	for i, info := range all {
		if t.resumed && info.Step == t.from {
			continue
		}
		k, err := reader.Open(ctx, location, info.Id)
		if err != nil {
			return err
		}
		defer k.Close()
		c := checkpoint{}
		if c.at, err = r.moment(ctx, k, i+1 == len(all) && !t.stopped); err != nil {
			return err
		} else if c.items, err = r.digest(ctx, k, t); err != nil {
			return err
		}
		if t.resumed && info.Step < t.from {
			before = append(before, c)
			continue
		}
		// A job that starts again ends with the right answer. Where steps are known, `kedge run` has refused it.
		if c.at == "" && len(c.items) > 0 && slices.ContainsFunc(before, func(b checkpoint) bool { return slices.Equal(b.items, c.items) }) {
			return found(BadRestart, "the job was given its set %d, but wrote an earlier one again. Have it read its restart files", t.from)
		}
		t.checkpoints, t.portable = append(t.checkpoints, c), k.Portable() || len(r.Watch.Restart) > 0
	}
	return nil
}

// moment says when in the job a checkpoint was taken. Kedge numbers watched sets that have no step
// as it saves them, and may save other ones in each run, so those numbers say nothing.
func (r *rehearsal) moment(ctx context.Context, k *reader.Checkpoint, last bool) (string, error) {
	switch patterns := strings.Join(r.Watch.Restart, " "); {
	case patterns == "" || strings.Contains(patterns, "{step}"):
		return fmt.Sprint("step ", k.Step), nil
	case strings.Contains(patterns, "{time}"):
		var record struct{ Label string }
		text, err := k.Read(ctx, 0, watched.RecordRegion)
		if err == nil {
			err = json.Unmarshal(text, &record)
		}
		return "time " + record.Label, err
	case last:
		return "the job's end", nil
	}
	return "", nil
}

// digest sums all of a checkpoint that the job's state decides, in a way that does not depend on the layout of global arrays.
func (r *rehearsal) digest(ctx context.Context, k *reader.Checkpoint, t *take) (items []item, err error) {
	add := func(name, what string, write func(io.Writer) error) {
		if sum := xxh3.New(); err == nil && !matches(r.Ignore, name) {
			err = write(sum)
			items = append(items, item{what, sum.Sum128()})
		}
	}
	var marks []string // of outputs, which hold inode numbers
	for rank := range k.Ranks {
		regions, err := k.Regions(ctx, rank)
		if err != nil {
			return nil, err
		}
		for _, region := range regions {
			kind := map[bool]string{false: "region", true: "file"}[region.File]
			if slices.Contains(strings.Split(region.Description, "\n"), "output=1") {
				marks = append(marks, region.Name)
				t.protected = append(t.protected, filepath.Clean(strings.TrimPrefix(region.Name, r.work+"/")))
			} else if !region.Global() && !slices.Contains(records, region.Name) {
				name, whose := region.Name, fmt.Sprint(" of rank ", rank)
				if len(r.Watch.Restart) > 0 {
					name, _, _ = strings.Cut(name, "@") // a slice's offset follows
					whose = ""
				}
				add(name, fmt.Sprintf("%s %q%s", kind, region.Name, whose), func(w io.Writer) error { return k.Copy(ctx, w, rank, region.Name, 0, -1) })
			}
		}
	}
	for _, a := range k.Arrays() {
		if !slices.Contains(marks, a.Name) {
			add(a.Name, fmt.Sprintf("array %q", a.Name), func(w io.Writer) error { return copyArray(ctx, w, k, a) })
		}
	}
	return items, err
}

// copyArray writes a global array in slabs of its slowest dimension.
func copyArray(ctx context.Context, w io.Writer, k *reader.Checkpoint, a reader.Array) error {
	slice, slowest, rows := reader.Slice{Fortran: a.Fortran}, 0, int64(1)
	for d, extent := range a.Shape {
		if slice.Ranges = append(slice.Ranges, reader.Range{Count: extent, Step: 1}); d == 0 || a.Fortran {
			slowest, rows = d, extent
		}
	}
	for done := int64(0); done < rows && a.Bytes > 0; {
		count := min(rows-done, slabBytes/(a.Bytes/rows)+1)
		if slice.Ranges != nil {
			slice.Ranges[slowest] = reader.Range{Start: done, Count: count, Step: 1}
		}
		slab := make([]byte, a.Bytes/rows*count)
		if err := k.ReadArray(ctx, a.Name, slice, slab); err != nil {
			return err
		} else if _, err := w.Write(slab); err != nil {
			return err
		}
		done += count
	}
	return nil
}
