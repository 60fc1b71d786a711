package cluster

import (
	"bytes"
	"context"
	"math/rand/v2"

	"halyard.example/kedge/internal/format/ledger"
	"halyard.example/kedge/internal/format/pb"
	"halyard.example/kedge/internal/store"
)

// diskKey is the file that tells a node's disk from one that has been wiped or replaced since.
const diskKey = "records/disk"

// diskID is what the store log's roster knows a disk by. A new one can only cost a later restore a wait, so any doubt makes one.
type diskID struct {
	value   uint64
	written bool
}

func newDiskID() diskID { return diskID{value: rand.Uint64() | 1} }

func readDiskID(ctx context.Context, disk store.Store) diskID {
	member := &pb.Member{}
	if data, err := disk.Get(ctx, diskKey); err != nil || ledger.Decode(data, member) != nil {
		return newDiskID()
	}
	return diskID{member.Disk, true}
}

// write tries to keep a new ID for the node's next process.
func (id *diskID) write(ctx context.Context, disk store.Store) {
	if disk != nil && !id.written {
		id.written = disk.Put(ctx, diskKey, bytes.NewReader(ledger.Encode(&pb.Member{Disk: id.value}))) == nil
	}
}
