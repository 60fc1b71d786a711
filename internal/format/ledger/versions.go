package ledger

import (
	"bytes"
	"context"

	"google.golang.org/protobuf/proto"

	"halyard.example/kedge/internal/format/bundle"
	"halyard.example/kedge/internal/format/pb"
	"halyard.example/kedge/internal/format/versions"
	"halyard.example/kedge/internal/store"
)

// bundlesTried bounds the search in a checkpoint that has lost its files. Any one bundle would do.
const bundlesTried = 4

// addVersions completes the record of an earlier release from the index of a bundle in dir.
// If none can be read, the versions stay unknown, and the catalog keeps the checkpoint wherever it may be needed.
func addVersions(ctx context.Context, st store.Store, dir string, record *pb.Record) {
	for position, b := range record.Bundles[:min(len(record.Bundles), bundlesTried)] {
		if !versions.Missing(record) {
			return
		}
		if layout, err := bundle.Open(bundle.InStore(ctx, st, BundleKey(dir, position, b.Id))); err == nil && bytes.Equal(layout.Index.Root(), b.Root) {
			record.Versions = versions.In(layout.Index)
		}
	}
}

// isManifestOf reports whether a stored record is this one, or was before addVersions.
func isManifestOf(stored, record *pb.Record) bool {
	if stored.Versions == nil {
		stored.Versions = record.Versions
	}
	return proto.Equal(stored, record)
}
