package watched

import (
	"cmp"
	"encoding/json"
	"errors"
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"slices"

	"halyard.example/kedge/internal/base/vfs"
)

// firstName is a note of what a directory held when the job first started. It stands in for a checkpoint.
const firstName = ".kedge-first.json"

type firstNote struct {
	Store   string           `json:"store"`
	Output  []string         `json:"output"` // the patterns
	Restart []string         `json:"restart"`
	Lengths map[string]int64 `json:"lengths"`
}

// firstState says what the directories should hold while the job has no checkpoint.
func (w *watcher) firstState(own []string) (belongs func(string) bool, lengths map[string]int64, err error) {
	lengths, inputs := map[string]int64{}, map[string]bool{}
	for _, dir := range w.dirs() {
		path := filepath.Join(dir, firstName)
		if !w.cares(path) {
			continue
		}
		here := where(own, func(path string) bool { return filepath.Dir(path) == dir })
		var first firstNote
		text, err := os.ReadFile(path)
		if err != nil && !errors.Is(err, fs.ErrNotExist) {
			return nil, nil, err
		}
		known := json.Unmarshal(text, &first) == nil && first.Store == w.Store && slices.Equal(first.Output, w.Output)
		if !known {
			first = firstNote{Store: w.Store, Output: w.Output, Lengths: map[string]int64{}}
		}
		// Between two runs the user may have brought restart files to start from, or shortened an output.
		for _, output := range where(here, w.isOutput) {
			if bytes := stampOf(output).bytes; !known || !w.Relaunched && bytes < first.Lengths[output] {
				first.Lengths[output] = bytes
			}
		}
		if !known || !w.Relaunched {
			first.Restart = where(here, w.isRestart)
		}
		if text, err = json.Marshal(first); err != nil {
			return nil, nil, err
		}
		if err := cmp.Or(os.WriteFile(path, text, 0o666), vfs.Sync(path)); err != nil {
			return nil, nil, err
		}
		maps.Copy(lengths, first.Lengths)
		for _, input := range first.Restart {
			inputs[input] = true
		}
	}
	return func(path string) bool { return inputs[path] }, lengths, nil
}
