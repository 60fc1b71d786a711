package rehearse

import (
	"cmp"
	"context"
	"encoding/binary"
	"encoding/json"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"time"

	"github.com/zeebo/xxh3"

	"halyard.example/kedge/internal/adapt/watched"
	"halyard.example/kedge/internal/base/errcode"
	"halyard.example/kedge/internal/format/pb"
	"halyard.example/kedge/internal/ops/stored"
	"halyard.example/kedge/internal/store"
	"halyard.example/kedge/reader"
)

// slabBytes is about how much of a global array is read at once.
const slabBytes = 64 << 20

// scrRecord is the region that every checkpoint of the SCR drop-in has.
const scrRecord = "scr1"

// errOnlyStepZero ends a take that has nothing to resume from.
var errOnlyStepZero = found(Unproven, "the job had saved nothing past step 0 when it was killed. Give it more checkpoints")

// records are the regions in which the watchers and the SCR drop-in describe files, with their times.
var records = []string{watched.RecordRegion, scrRecord}

// velocToken matches a VeloC marker's name, whose token differs in every run.
var velocToken = regexp.MustCompile(`^([^:]+:veloc1@\d+/\d+)/[0-9a-f]+/\d+$`)

// checkpoint is what is left of one for a comparison.
type checkpoint struct {
	at      string // names the same moment of the job in every run; empty if nothing does
	label   string // of a watched set
	step    int64
	bySCR   bool
	items   []item
	taken   time.Time
	lengths map[string]int64 // of the appended outputs
}

// watcherRecord is what a rehearsal needs of a watcher's record.
type watcherRecord struct {
	Label  string
	Slices []struct {
		ModifiedNs int64 `json:"modified_ns"`
	}
	Lengths map[string]struct{ Bytes int64 }
	Model   struct{ Read bool }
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

// datesDir has a file for each step, which each rank of a leg that is to be killed touches at its checkpoint call.
func (t *take) datesDir() string { return t.dir + ".dates" }

// noteResume records where a killed job will go on.
func (r *rehearsal) noteResume(ctx context.Context, location string, t *take, kept int, fault string) error {
	all, err := durable(ctx, location)
	if err != nil {
		return err
	} else if len(all) == 0 || all[len(all)-1].Step == 0 {
		return errOnlyStepZero
	}
	last := all[len(all)-1]
	k, err := reader.Open(ctx, location, last.Id)
	if err != nil {
		return err
	}
	defer k.Close()
	c, err := r.describe(ctx, k, t, false)
	if err == nil {
		_, err = r.digest(ctx, k, t, c.lengths)
	}
	if err != nil {
		return err
	}
	t.resumed, t.resume = true, resume{from: last.Step, taken: c.taken, cutTo: c.lengths, notFirst: len(all) > 1, kept: kept, logged: len(lines(t.log))}
	t.stepRepeats = t.notFirst && all[len(all)-2].Step == last.Step
	if date, err := os.Stat(filepath.Join(t.datesDir(), fmt.Sprint(last.Step))); err == nil {
		t.taken = date.ModTime() // a record has only the first rank's call, by the leader's clock
	}
	t.label = cmp.Or(c.label, fmt.Sprint(last.Step))
	if t.notFirst {
		if t.takenBefore, err = r.takenAt(ctx, location, all[len(all)-2].Id); err != nil {
			return err
		}
	}
	r.killed = t
	if t.atKill, err = r.written(r.work); err != nil {
		return err
	}
	r.Say(fmt.Sprintf("%s; resuming from step %d", fault, t.from))
	return nil
}

func (r *rehearsal) takenAt(ctx context.Context, location string, id uint64) (time.Time, error) {
	k, err := reader.Open(ctx, location, id)
	if err != nil {
		return time.Time{}, err
	}
	defer k.Close()
	c, err := r.describe(ctx, k, &take{}, false)
	return c.taken, err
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
		c, err := r.describe(ctx, k, t, i+1 == len(all) && !t.stopped)
		if err != nil {
			return err
		} else if c.items, err = r.digest(ctx, k, t, c.lengths); err != nil {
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
		t.ranks = k.Ranks
		t.checkpoints, t.portable = append(t.checkpoints, c), k.Portable() || len(r.Watch.Restart) > 0
	}
	return nil
}

// describe returns all of a checkpoint but its items. A watched set is as old as its files, and is saved later.
func (r *rehearsal) describe(ctx context.Context, k *reader.Checkpoint, t *take, last bool) (checkpoint, error) {
	c := checkpoint{step: k.Step, taken: k.Taken, lengths: map[string]int64{}}
	regions, err := k.Regions(ctx, 0)
	if err != nil {
		return c, err
	}
	for _, region := range regions {
		c.bySCR = c.bySCR || region.Name == scrRecord
	}
	var written int64
	for rank := 0; rank < k.Ranks && len(r.Watch.Restart) > 0; rank++ {
		var record watcherRecord
		text, err := k.Read(ctx, rank, watched.RecordRegion)
		if err != nil {
			return c, err
		} else if err := json.Unmarshal(text, &record); err != nil {
			return c, err
		}
		for _, s := range record.Slices {
			written = max(written, s.ModifiedNs)
		}
		for path, mark := range record.Lengths {
			c.lengths[path] = mark.Bytes
		}
		c.label, c.taken, t.readSet = record.Label, time.Unix(0, written), t.readSet || record.Model.Read
	}
	c.at = r.moment(k.Step, c.label, last)
	return c, nil
}

// moment says when in the job a checkpoint was taken. Kedge numbers watched sets that have no step
// as it saves them, and may save other ones in each run, so those numbers say nothing.
func (r *rehearsal) moment(step int64, label string, last bool) string {
	switch patterns := strings.Join(r.Watch.Restart, " "); {
	case patterns == "" || strings.Contains(patterns, "{step}"):
		return fmt.Sprint("step ", step)
	case strings.Contains(patterns, "{time}"):
		return "time " + label
	case last:
		return "the job's end"
	}
	return ""
}

// digest sums all of a checkpoint that the job's state decides, in a way that does not depend on the layout of global arrays.
// It adds the protected outputs to lengths.
func (r *rehearsal) digest(ctx context.Context, k *reader.Checkpoint, t *take, lengths map[string]int64) (items []item, err error) {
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
				mark, err := k.Read(ctx, rank, region.Name)
				if err != nil {
					return nil, err
				}
				path := r.outputPath(region.Name)
				var length int64 // a mark begins with it
				if _, err := binary.Decode(mark, binary.NativeEndian, &length); err != nil {
					return nil, err
				}
				marks, t.protected, lengths[path] = append(marks, region.Name), append(t.protected, path), length
			} else if !region.Global() && !slices.Contains(records, region.Name) {
				name, shown, whose := region.Name, velocToken.ReplaceAllString(region.Name, "$1"), fmt.Sprint(" of rank ", rank)
				if len(r.Watch.Restart) > 0 {
					name, _, _ = strings.Cut(name, "@") // a slice's offset follows
					shown, whose = region.Name, ""
				}
				add(name, fmt.Sprintf("%s %q%s", kind, shown, whose), func(w io.Writer) error { return k.Copy(ctx, w, rank, region.Name, 0, -1) })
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

// outputPath returns the file that an output's region stands for.
func (r *rehearsal) outputPath(region string) string {
	return filepath.Clean(strings.TrimPrefix(region, r.work+"/"))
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
