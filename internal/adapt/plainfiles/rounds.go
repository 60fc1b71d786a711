package plainfiles

import (
	"context"
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"strings"

	"halyard.example/kedge/internal/base/errcode"
	"halyard.example/kedge/internal/format/ledger"
	"halyard.example/kedge/internal/format/pb"
	"halyard.example/kedge/internal/store"
	"halyard.example/kedge/reader"
)

// A VeloC program may restart only from a version that its names share. So the export of a checkpoint from the middle of a round
// has the end of the round before as another export inside it, and an import commits that first.

const earlierPrefix = "earlier-"

// carried finds the other names in a label such as "ice (with ocean 40, log 3)".
var carried = regexp.MustCompile(`(?:\(with|,) ([\w.]+) (\d+)`)

func versionsOf(label string, step int64) map[string]int64 {
	own, _, _ := strings.Cut(label, " (with ")
	versions := map[string]int64{own: step}
	for _, found := range carried.FindAllStringSubmatch(label[len(own):], -1) {
		versions[found[1]], _ = strconv.ParseInt(found[2], 10, 64) // no checkpoint has a step that does not fit
	}
	return versions
}

func earlierDir(id uint64) string { return fmt.Sprintf("%s%020d", earlierPrefix, id) }

// ExportAll is Export of every rank, with the earlier checkpoints that a restart may need.
func ExportAll(ctx context.Context, location string, c *reader.Checkpoint, dir string) (summary Summary, earlier []Summary, err error) {
	summary, err = export(ctx, c, nil, dir, func(s *Summary) (err error) {
		earlier, err = exportEarlier(ctx, location, c, dir)
		for _, e := range earlier {
			s.Earlier = append(s.Earlier, e.ID)
		}
		return err
	})
	return summary, earlier, err
}

// Earlier returns, for each two names that differ in k, the last durable checkpoint in which they have one version. It fails if that is lost, or may be.
func Earlier(ctx context.Context, st store.Store, log *pb.Ledger, k *pb.CheckpointInfo) (ids []uint64, err error) {
	var apart [][2]string
	now := versionsOf(k.Label, k.Step)
	for a := range now {
		for b := range now {
			if now[a] < now[b] {
				apart = append(apart, [2]string{a, b})
			}
		}
	}
	var unread uint64 // a lost one that may be such
	for _, d := range slices.Backward(log.Durable) {
		if d.Id >= k.Id || d.PassedOver && !k.PassedOver && !log.Rejoined()(d.Id) || len(apart) == 0 {
			continue
		}
		record, err := ledger.FindListed(ctx, st, log, d)
		if err != nil {
			return nil, err
		} else if record == nil {
			unread = d.Id
			continue
		}
		then, pairs := versionsOf(record.GetLabel(), record.GetStep()), len(apart)
		apart = slices.DeleteFunc(apart, func(names [2]string) bool {
			a, hasA := then[names[0]]
			b, hasB := then[names[1]]
			return hasA && hasB && a == b
		})
		if len(apart) < pairs && d.Lost {
			return nil, errLostEnd(k, d.Id)
		} else if len(apart) < pairs {
			ids = append(ids, d.Id)
		} else if !slices.ContainsFunc(apart, func(names [2]string) bool { return then[names[1]] <= now[names[0]] }) {
			unread = 0 // the names were apart for good before it
		}
	}
	if len(apart) > 0 && unread != 0 {
		return nil, errLostEnd(k, unread)
	}
	return ids, nil
}

func errLostEnd(k *pb.CheckpointInfo, end uint64) error {
	return errcode.New(errcode.Lost, "a restart from checkpoint %d may need checkpoint %d, the end of the round before it, which is lost; "+
		"put its files back and run `kedge verify`, or choose a checkpoint in which all names have one version", k.Id, end)
}

// exportEarlier adds those to the export of c, in dir.
func exportEarlier(ctx context.Context, location string, c *reader.Checkpoint, dir string) (added []Summary, err error) {
	st, err := store.Open(location)
	if err != nil {
		return nil, err
	}
	defer st.Close()
	log, err := ledger.Read(ctx, st)
	if err != nil {
		return nil, err
	}
	ids, err := Earlier(ctx, st, log, &pb.CheckpointInfo{Id: c.ID, Step: c.Step, Label: c.Label, PassedOver: c.PassedOver})
	for _, id := range ids {
		summary, err := exportByID(ctx, location, id, filepath.Join(dir, earlierDir(id)))
		if err != nil {
			return added, fmt.Errorf("the export lacks checkpoint %d, which a restart may need: %w", id, err)
		}
		added = append(added, summary)
	}
	return added, err
}

func exportByID(ctx context.Context, location string, id uint64, dir string) (Summary, error) {
	c, err := reader.Open(ctx, location, id)
	if err != nil {
		return Summary{}, err
	}
	defer c.Close()
	return Export(ctx, c, nil, dir)
}

// ImportAll commits files as one checkpoint, after the earlier ones of an export.
func ImportAll(ctx context.Context, p Process, o ImportOptions) (Summary, error) {
	entries, _ := os.ReadDir(o.Dir) // Import says what is wrong with it
	if oneByOne := p.Count > 1 && o.Force; o.Dir != "" && !o.Edited && !oneByOne {
		summary, err := readSummary(o.Dir)
		if err != nil {
			return Summary{}, err
		}
		for _, id := range summary.Earlier {
			if _, err := os.Stat(filepath.Join(o.Dir, earlierDir(id), summaryName)); err != nil {
				return Summary{}, notAsExported("the export lacks an earlier checkpoint that a restart may need: %v", err)
			}
		}
	}
	p = p.marked(o)
	// Every file is looked at before a first rank fences anything.
	var all []*share
	for _, e := range entries {
		if !strings.HasPrefix(e.Name(), earlierPrefix) {
			continue
		}
		earlier, itsRun := o, p
		earlier.Dir, earlier.Step, itsRun.run = filepath.Join(o.Dir, e.Name()), nil, p.run+"+"+e.Name()[len(earlierPrefix):]
		if p.Count > 1 {
			return Summary{}, errcode.New(errcode.Invalid, "the export has several checkpoints, which only one process can import at once; move %s out of it, import that, and then the rest with --force", earlier.Dir)
		}
		s, err := shareOf(itsRun, earlier)
		if err != nil {
			return Summary{}, err
		}
		all, o.Force = append(all, s), true
	}
	last, err := shareOf(p, o)
	for _, s := range all {
		if err == nil {
			_, err = s.commit(ctx)
		}
	}
	if err != nil {
		return Summary{}, err
	}
	return last.commit(ctx)
}
