package archive

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"strings"

	"halyard.example/kedge/internal/base/errcode"
	"halyard.example/kedge/reader"
)

// A VeloC program may restart only from a version that its names share. So the export of a checkpoint from the middle of a round
// has the end of the round before as another export inside it, and an import commits that first.

const earlierPrefix = "earlier-"

// carried finds the other names in a label such as "ice (with ocean 40, log 3)".
var carried = regexp.MustCompile(`(?:\(with|,) ([\w.]+) (\d+)`)

func versionsOf(c *reader.Checkpoint) map[string]int64 {
	own, _, _ := strings.Cut(c.Label, " (with ")
	versions := map[string]int64{own: c.Step}
	for _, found := range carried.FindAllStringSubmatch(c.Label[len(own):], -1) {
		versions[found[1]], _ = strconv.ParseInt(found[2], 10, 64) // no checkpoint has a step that does not fit
	}
	return versions
}

// ExportEarlier adds to the export of c, in dir, each kept checkpoint in which names that differ in c have one version.
func ExportEarlier(ctx context.Context, location string, c *reader.Checkpoint, dir string) (added []Summary, err error) {
	now := versionsOf(c)
	for _, version := range slices.Compact(slices.Sorted(maps.Values(now))) {
		if version == slices.Max(slices.Collect(maps.Values(now))) {
			break
		}
		end, err := reader.OpenStep(ctx, location, version)
		if errors.Is(err, reader.ErrNotFound) {
			continue
		} else if err != nil {
			return added, fmt.Errorf("the export lacks version %d, which a restart may need: %w", version, err)
		}
		defer end.Close()
		for name, then := range versionsOf(end) {
			if then == version && now[name] > version {
				summary, err := Export(ctx, end, nil, filepath.Join(dir, fmt.Sprintf("%s%010d", earlierPrefix, version)))
				if err != nil {
					return added, err
				}
				added = append(added, summary)
				break
			}
		}
	}
	return added, nil
}

// ImportAll is Import, after that of the earlier checkpoints in an export. A store that has checkpoints gets only the last.
func ImportAll(ctx context.Context, p Process, o ImportOptions) (Summary, error) {
	entries, _ := os.ReadDir(o.Dir) // Import says what is wrong with it
	if o.Force {
		entries = nil
	}
	for _, e := range entries {
		if !strings.HasPrefix(e.Name(), earlierPrefix) {
			continue
		}
		earlier, itsRun := o, p
		earlier.Dir, earlier.Step, itsRun.run = filepath.Join(o.Dir, e.Name()), nil, p.run+"+"+e.Name()[len(earlierPrefix):]
		if p.Count > 1 {
			return Summary{}, errcode.New(errcode.Invalid, "the export has several checkpoints, which only one process can import at once; import %s first, and then the next with --force", earlier.Dir)
		} else if _, err := Import(ctx, itsRun, earlier); err != nil {
			return Summary{}, err
		}
		o.Force = true
	}
	return Import(ctx, p, o)
}
