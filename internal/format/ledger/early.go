package ledger

import (
	"bytes"
	"context"
	"errors"

	"halyard.example/kedge/internal/base/vfs"
	"halyard.example/kedge/internal/format/pb"
	"halyard.example/kedge/internal/store"
)

// earlyName is the file in which a drain leaves its commit record before the first bundle. Unlike a manifest, it says nothing of the other files.
const earlyName = "record"

// WriteEarlyRecord writes that file.
func WriteEarlyRecord(ctx context.Context, st store.Store, dir string, record *pb.Record) error {
	return st.Put(ctx, dir+"/"+earlyName, bytes.NewReader(Encode(record)))
}

// FindEarlyRecord returns nil if a drain has left none, or it is damaged.
func FindEarlyRecord(ctx context.Context, st store.Store, u *pb.Unfinished) (*pb.Record, error) {
	record := &pb.Record{}
	data, err := st.Get(ctx, u.Dir+"/"+earlyName)
	if err == nil {
		err = Decode(data, record)
	}
	if fault := vfs.Classify(err); fault == vfs.Missing || fault == vfs.Damaged || errors.Is(err, ErrDamaged) {
		return nil, nil
	} else if err != nil || record.Id != u.Id {
		return nil, err
	}
	return record, nil
}
