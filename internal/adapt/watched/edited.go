package watched

import (
	"maps"
	"slices"

	"halyard.example/kedge/client"
	"halyard.example/kedge/internal/base/errcode"
)

// fit makes a record describe the files of its checkpoint. An export that was edited and imported still has the record that was exported.
func (r *record) fit(entries []client.Entry) error {
	sizes := map[string]int64{}
	for _, e := range entries {
		if e.File {
			sizes[e.Name] = e.Bytes
		}
	}
	added := maps.Clone(sizes)
	for i, s := range r.Slices {
		bytes, found := sizes[s.savedName()]
		delete(added, s.savedName())
		if found && s.Length == s.Bytes {
			r.Slices[i].Length, r.Slices[i].Bytes = bytes, bytes
		} else if !found || bytes != s.Length {
			return errcode.New(errcode.Mismatch, "the checkpoint lacks some or all of %s; roll back to another, or correct the export that it came from", s.Path)
		}
	}
	if len(added) > 0 {
		return errcode.New(errcode.Mismatch, "the checkpoint has %s, which was no part of its set; roll back to another, or take that file out of the export that it came from",
			slices.Min(slices.Collect(maps.Keys(added))))
	}
	return nil
}
