package epoch

import (
	"context"
	"slices"

	"halyard.example/kedge/internal/format/ledger"
	"halyard.example/kedge/internal/format/pb"
	"halyard.example/kedge/internal/store"
)

// Namesake is a checkpoint that the log cannot list, since it lists another under that ID. A backup that is copied over a store can leave one.
type Namesake struct {
	Dir    string
	Record *pb.Record
}

// Namesakes returns those that the store has.
func Namesakes(ctx context.Context, st store.Store) (namesakes []Namesake, err error) {
	entry, err := ledger.Read(ctx, st)
	if err != nil {
		return nil, err
	}
	found, _, err := (&salvage{st: st, entry: entry}).survey(ctx)
	for _, d := range found {
		i, listed := slices.BinarySearchFunc(entry.Durable, d, byID)
		if !listed || entry.Durable[i].Dir == d.Dir || slices.Contains(entry.Tombstones, d.Dir) {
			continue
		}
		if record, err := ledger.FindManifest(ctx, st, d); err != nil {
			return nil, err
		} else if record != nil {
			namesakes = append(namesakes, Namesake{d.Dir, record})
		}
	}
	return namesakes, err
}
