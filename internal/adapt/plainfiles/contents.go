package plainfiles

import (
	"context"
	"encoding/json"
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"slices"

	"github.com/zeebo/xxh3"

	"halyard.example/kedge/internal/adapt/watched"
	"halyard.example/kedge/internal/base/errcode"
	"halyard.example/kedge/internal/base/vfs"
	"halyard.example/kedge/internal/launch/firststart"
)

// content is what an export wrote to one file.
type content struct {
	Bytes int64  `json:"bytes"`
	Sum   string `json:"xxh3"`
}

// contents is what an export wrote to a rank's directory, and whose it is.
type contents struct {
	origin
	Files map[string]content `json:"files"`
}

// origin tells a rank of one checkpoint from any other, also of another store with the same IDs.
type origin struct {
	ID          uint64 `json:"id"`
	Step        int64  `json:"step"`
	TakenUnixMs int64  `json:"taken_unix_ms"`
	Rank        int    `json:"rank"`
}

func (s Summary) origin(rank int) origin { return origin{s.ID, s.Step, s.TakenUnixMs, rank} }

// contentsOf reads the files in a rank's directory that an import would, and returns them by name.
func contentsOf(dir string) (map[string]content, error) {
	t, err := readTree(dir)
	if err != nil {
		return nil, err
	}
	all := map[string]content{}
	for _, s := range t.files(dir, "") {
		if filepath.Dir(s.name) == "." && s.name != describedName {
			continue
		}
		sum := xxh3.New()
		if err := readInto(sum, s.path); err != nil {
			return nil, err
		}
		all[firststart.Key(s.name)] = content{s.bytes, fmt.Sprintf("%016x", sum.Sum64())}
	}
	return all, nil
}

func listContents(ctx context.Context, dir string, from origin) error {
	all, err := contentsOf(dir)
	if err != nil {
		return err
	}
	return putJSON(ctx, dir, contentsName, contents{from, all})
}

func notAsExported(format string, args ...any) error {
	return errcode.New(errcode.Invalid, "%s; copy the export again, or give --edited if you have changed it on purpose", fmt.Sprintf(format, args...))
}

// readList reads one of an export's JSON files. A FIFO in its place would never answer.
func readList(path string, limit int64) ([]byte, error) {
	if info, err := os.Stat(path); err == nil && !info.Mode().IsRegular() {
		return nil, errcode.New(errcode.Invalid, "%s is not a plain file", path)
	}
	return vfs.ReadText(path, limit)
}

// checkContents fails unless a rank's directory holds what its export wrote.
func checkContents(dir string, from origin) error {
	var listed contents
	path := filepath.Join(dir, contentsName)
	text, err := readList(path, vfs.MaxListing)
	if err == nil {
		err = json.Unmarshal(text, &listed)
	}
	if err != nil {
		return notAsExported("%s is missing or damaged: %v", path, err)
	}
	if listed.origin != from {
		return notAsExported("%s is of another export than %s: it has rank %d of checkpoint %d (step %d)", dir, summaryName, listed.Rank, listed.ID, listed.Step)
	}
	want := listed.Files
	got, err := contentsOf(dir)
	if err != nil {
		return err
	}
	for _, name := range slices.Concat(slices.Sorted(maps.Keys(want)), slices.Sorted(maps.Keys(got))) {
		switch was, is, path := want[name], got[name], filepath.Join(dir, name); {
		case was == content{}:
			return notAsExported("%s is not part of the export", path)
		case is == content{}:
			return notAsExported("%s is missing", path)
		case is.Bytes != was.Bytes:
			return notAsExported("%s has %d bytes, and was exported with %d", path, is.Bytes, was.Bytes)
		case is != was:
			return notAsExported("%s does not hold what was exported", path)
		}
	}
	return nil
}

// checkSummary fails unless the ranks' contents can show that an export is whole. A directory that was made by hand has no ID.
func checkSummary(dir string, summary Summary) error {
	if _, err := os.Stat(filepath.Join(dir, rankDir(summary.Ranks))); err == nil {
		return notAsExported("%s has %s, but its %s gives only %d ranks", dir, rankDir(summary.Ranks), summaryName, summary.Ranks)
	}
	if !summary.Listed && summary.Bytes > 0 {
		if err := checkTotal(dir, summary); err != nil {
			return err
		}
	}
	_, unwatched := os.Stat(watchedPart(dir, 0).Record) // that record lists its rank's files
	if !summary.Listed && summary.ID != 0 && (unwatched != nil || summary.Ranks > 1) {
		return errcode.New(errcode.Invalid, "%s lists no checksums, as an export by release 0.3.0 or earlier, so nothing shows that its files are of one checkpoint; "+
			"export it again, or give --edited if you know that it is whole", dir)
	}
	return nil
}

// checkTotal is all that can be checked of an export by 0.3.0 or earlier, which listed nothing.
func checkTotal(dir string, summary Summary) error {
	var bytes int64
	for rank := range summary.Ranks {
		sources, err := exportedSources(filepath.Join(dir, rankDir(rank)))
		if err != nil {
			return err
		} else if slices.ContainsFunc(sources, func(s source) bool { return !s.file && s.name == watched.RecordRegion }) {
			return checkWatched(dir, summary.Ranks)
		}
		bytes += total(sources)
	}
	if bytes != summary.Bytes {
		return notAsExported("%s holds %d bytes, and was exported with %d", dir, bytes, summary.Bytes)
	}
	return nil
}

// checkWatched goes by the records of a watched set, since its export rewrote them after it had counted them.
func checkWatched(dir string, ranks int) error {
	for rank := range ranks {
		if err := watchedPart(dir, rank).CheckSizes(); err != nil {
			return notAsExported("%v", err)
		}
	}
	return nil
}
