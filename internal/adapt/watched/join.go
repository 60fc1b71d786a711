package watched

import (
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
)

// Exported is where an export has one node's part of a checkpoint.
type Exported struct {
	Record string // the region RecordRegion
	Files  string // a directory
}

// Join makes the files of an exported set whole. Each goes to the node that had its first
// slice, and the records say so, so that the export can still be imported.
// A checkpoint of another kind is left as it is.
func Join(nodes []Exported) error {
	type head struct {
		*slice
		path string
	}
	heads, records := map[string]head{}, make([]record, len(nodes))
	for i, node := range nodes {
		text, err := os.ReadFile(node.Record)
		if errors.Is(err, fs.ErrNotExist) {
			return nil
		} else if err = cmp.Or(err, json.Unmarshal(text, &records[i])); err != nil {
			return err
		}
		kept := make([]slice, 0, len(records[i].Slices))
		for _, s := range records[i].Slices {
			path := filepath.Join(node.Files, s.savedName())
			if s.Offset == 0 {
				kept = append(kept, s)
				heads[s.Path] = head{&kept[len(kept)-1], path}
				continue
			}
			h := heads[s.Path]
			if h.slice == nil || h.Length != s.Offset || !filepath.IsLocal(s.savedName()) || !filepath.IsLocal(h.savedName()) {
				return errors.New("the slices of " + s.Path + " do not fit together")
			} else if err := cmp.Or(appendFile(h.path, path, s.Length), os.Remove(path)); err != nil {
				return err
			}
			if h.Length += s.Length; h.Length == h.Bytes {
				if err := os.Rename(h.path, filepath.Join(filepath.Dir(h.path), filepath.Base(h.savedName()))); err != nil {
					return err
				}
			}
		}
		records[i].Slices = kept
	}
	for i, node := range nodes {
		text, err := json.Marshal(records[i])
		if err = cmp.Or(err, os.WriteFile(node.Record, text, 0o600)); err != nil {
			return err
		}
	}
	return nil
}

// Doubt says why an exported set may be unfinished, if this is the first node's part. A launch reports a record that cannot be read.
func (e Exported) Doubt() string {
	var r record
	if text, err := os.ReadFile(e.Record); err != nil || json.Unmarshal(text, &r) != nil {
		return ""
	}
	return r.Model.Doubt.Why
}

// CheckSizes fails unless each file of an exported set has the size that the record gives it.
func (e Exported) CheckSizes() error {
	var r record
	text, err := os.ReadFile(e.Record)
	if err = cmp.Or(err, json.Unmarshal(text, &r)); err != nil {
		return fmt.Errorf("%s is missing or damaged: %w", e.Record, err)
	}
	for _, s := range r.Slices {
		path := filepath.Join(e.Files, s.savedName())
		if info, err := os.Stat(path); err != nil {
			return err
		} else if info.Size() != s.Length {
			return fmt.Errorf("%s has %d bytes, and was exported with %d", path, info.Size(), s.Length)
		}
	}
	return nil
}

func appendFile(to, from string, bytes int64) error {
	f, err := os.OpenFile(to, os.O_WRONLY|os.O_APPEND, 0)
	if err != nil {
		return err
	}
	return errors.Join(copyRange(f, from, 0, bytes), f.Close())
}
