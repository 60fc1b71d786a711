package plainfiles

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"sync/atomic"

	"golang.org/x/sync/errgroup"

	"halyard.example/kedge/internal/adapt/watched"
	"halyard.example/kedge/internal/base/errcode"
	"halyard.example/kedge/internal/base/vfs"
	"halyard.example/kedge/reader"
)

// Export writes the given ranks of c, or all, under dir, which must be new or
// empty. A file has its name there only once it is whole, verified and synced.
func Export(ctx context.Context, c *reader.Checkpoint, ranks []int, dir string) (Summary, error) {
	return export(ctx, c, ranks, dir, func(*Summary) error { return nil })
}

// export calls complete before it writes the summary, which marks an export as whole.
func export(ctx context.Context, c *reader.Checkpoint, ranks []int, dir string, complete func(*Summary) error) (Summary, error) {
	summary := Summary{Version: formatVersion, ID: c.ID, Step: c.Step, Job: c.Job, Ranks: c.Ranks, Label: c.Label, Listed: true, TakenUnixMs: c.Taken.UnixMilli()}
	if ranks = slices.Compact(slices.Sorted(slices.Values(ranks))); len(ranks) == 0 {
		for rank := range c.Ranks {
			ranks = append(ranks, rank)
		}
	}
	dir, err := vfs.Abs(dir)
	if err == nil {
		err = vfs.MakeDir(dir, 0o700)
	}
	if err != nil {
		return summary, errcode.New(errcode.Invalid, "%w; name a new or empty directory", err)
	}
	// Making it is exclusive, so two exports cannot share dir.
	unfinished := filepath.Join(dir, ".unfinished")
	if entries, err := os.ReadDir(dir); err != nil {
		return summary, err
	} else if len(entries) > 0 {
		return summary, errcode.New(errcode.Invalid, "%s already holds %s, and nothing is overwritten; name a new or empty directory", dir, entries[0].Name())
	} else if err := os.Mkdir(unfinished, 0o700); err != nil {
		return summary, err
	}
	defer os.RemoveAll(unfinished)

	var bytes atomic.Int64
	group, running := errgroup.WithContext(ctx)
	group.SetLimit(parallel)
	for _, rank := range ranks {
		group.Go(func() error { return exportRank(running, c, rank, filepath.Join(unfinished, rankDir(rank)), &bytes) })
	}
	if err := group.Wait(); err != nil {
		return summary, err
	}
	if len(ranks) == c.Ranks {
		var nodes []watched.Exported
		for _, rank := range ranks {
			nodes = append(nodes, watchedPart(unfinished, rank))
		}
		if err := watched.Join(nodes); err != nil {
			return summary, err
		}
	}
	if err := each(len(ranks), func(i int) error {
		return listContents(ctx, filepath.Join(unfinished, rankDir(ranks[i])), summary.origin(ranks[i]))
	}); err != nil {
		return summary, err
	}
	summary.Bytes = bytes.Load()
	if err := complete(&summary); err != nil {
		return summary, err
	}
	return summary, publish(ctx, unfinished, dir, ranks, summary)
}

func watchedPart(export string, rank int) watched.Exported {
	dir := filepath.Join(export, rankDir(rank))
	return watched.Exported{Record: filepath.Join(dir, regionsDir, regionFile(watched.RecordRegion)), Files: filepath.Join(dir, filesDir)}
}

// publish syncs the ranks' directories, moves them from unfinished to dir, and then writes the summary.
func publish(ctx context.Context, unfinished, dir string, ranks []int, summary Summary) error {
	if err := syncTree(unfinished); err != nil {
		return err
	}
	for _, rank := range ranks {
		if err := vfs.Rename(filepath.Join(unfinished, rankDir(rank)), filepath.Join(dir, rankDir(rank))); err != nil {
			return err
		}
	}
	// The summary says that the export is whole, so it must not outlive a rank's name.
	if err := vfs.Sync(dir); err != nil {
		return err
	}
	return putJSON(ctx, dir, summaryName, summary)
}

func exportRank(ctx context.Context, c *reader.Checkpoint, rank int, dir string, bytes *atomic.Int64) error {
	regions, err := c.Regions(ctx, rank)
	if err != nil {
		return err
	}
	if err := os.Mkdir(dir, 0o700); err != nil {
		return err
	}
	root, err := os.OpenRoot(dir)
	if err != nil {
		return err
	}
	defer root.Close()
	paths := make([]string, len(regions))
	descriptions := map[string]string{}
	for i, r := range regions {
		if r.Description != "" {
			descriptions[r.Name] = r.Description
		}
		if paths[i] = filepath.Join(regionsDir, regionFile(r.Name)); r.File {
			paths[i], err = inside(filesDir, r.Name)
		}
		if err == nil {
			err = create(root, paths[i], func(*os.File) error { return nil })
		}
		if err != nil {
			return fmt.Errorf("rank %d: %w; `kedge export --rank %d --region NAME -` writes it under no name", rank, err, rank)
		}
		bytes.Add(r.Bytes)
	}
	if len(descriptions) > 0 {
		if err := putJSON(ctx, dir, describedName, descriptions); err != nil {
			return err
		}
	}
	// A rank may have more files than a process can hold open.
	return c.Scan(ctx, rank, func(region int, offset int64, data []byte) error {
		f, err := root.OpenFile(paths[region], os.O_WRONLY, 0)
		if err != nil {
			return err
		}
		_, err = f.WriteAt(data, offset)
		startWriteback(f, offset, len(data))
		return errors.Join(err, f.Close())
	})
}

func readSummary(dir string) (summary Summary, err error) {
	path := filepath.Join(dir, summaryName)
	text, err := readList(path, vfs.MaxSettings)
	if errors.Is(err, fs.ErrNotExist) {
		return summary, errcode.New(errcode.Invalid, "%s is missing, so this is not a whole export; for restart files of your own, use --region or --file", path)
	} else if err != nil {
		return summary, err
	}
	if err := json.Unmarshal(text, &summary); err != nil {
		return summary, errcode.New(errcode.Invalid, "%s: %w", path, err)
	}
	if summary.Version != formatVersion {
		return summary, errcode.New(errcode.Invalid, "%s has version %d, and this kedge reads version %d", path, summary.Version, formatVersion)
	}
	return summary, nil
}
