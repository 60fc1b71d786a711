package stored

import (
	"context"
	"errors"
	"io"
	"io/fs"
	"slices"
	"strings"

	"halyard.example/kedge/internal/format/ledger"
	"halyard.example/kedge/internal/format/pb"
	"halyard.example/kedge/internal/store"
)

// unwritten drops what is put in it, so mending it only says what needs mending.
type unwritten struct{ store.Store }

func (unwritten) Put(context.Context, string, io.Reader) error { return nil }

// VerifyTwins returns a finding for each bad copy of the newest log entry, or of one of those manifests, whose other copy is good.
func VerifyTwins(ctx context.Context, st store.Store, all []*Checkpoint) (findings []*pb.Finding, err error) {
	note := func(id uint64, keys []string) {
		for _, key := range keys {
			findings = append(findings, &pb.Finding{Id: id, Detail: key + " is missing or damaged"})
		}
	}
	for _, k := range all {
		if k.record != nil {
			keys, err := ledger.MendManifest(ctx, unwritten{st}, k.dir, k.record)
			if note(k.Info.Id, keys); err != nil {
				return nil, err
			}
		}
	}
	entry, err := newestEntry(ctx, st)
	if err != nil {
		return nil, err
	}
	keys, err := ledger.MendEntry(ctx, unwritten{st}, entry)
	// An allocation can end between an entry and its second copy.
	keys = slices.DeleteFunc(keys, func(key string) bool {
		_, unread := st.Get(ctx, key)
		return errors.Is(unread, fs.ErrNotExist) && strings.HasSuffix(key, ".copy")
	})
	if err != nil || len(keys) == 0 {
		note(0, keys)
		return findings, err
	}
	// A leader may have written that copy between the two looks.
	still, err := ledger.MendEntry(ctx, unwritten{st}, entry)
	note(0, slices.DeleteFunc(keys, func(key string) bool { return !slices.Contains(still, key) }))
	return findings, err
}
