package cluster

import (
	"bytes"
	"context"
	"math/rand/v2"
	"os"
	"path/filepath"

	"halyard.example/kedge/internal/format/ledger"
	"halyard.example/kedge/internal/format/pb"
	"halyard.example/kedge/internal/store"
)

// DiskKey is the file in Config.Dir that tells a node's disk from one that has been wiped or replaced since.
const DiskKey = "records/disk"

// diskID is what the store log's roster knows a disk by. A new one can only cost a later restore a wait, so any doubt makes one.
type diskID struct {
	value   uint64
	written bool
}

func newDiskID() diskID { return diskID{value: rand.Uint64() | 1} }

// DiskFile returns what DiskKey holds.
func DiskFile(id uint64) []byte { return ledger.Encode(&pb.Member{Disk: id}) }

// openDiskID gives one ID to two nodes that share dir, so that the leader admits only one. It syncs nothing.
func openDiskID(dir string) diskID {
	id, path := newDiskID(), filepath.Join(dir, DiskKey)
	_ = os.MkdirAll(filepath.Dir(path), 0o700) // write makes up for whatever fails here
	if file, err := os.OpenFile(path, os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o600); err == nil {
		_, _ = file.Write(DiskFile(id.value))
		file.Close()
		return id
	}
	member := &pb.Member{}
	if data, err := os.ReadFile(path); err != nil || ledger.Decode(data, member) != nil {
		return id
	}
	return diskID{member.Disk, true}
}

// write tries to keep a new ID for the node's next process.
func (id *diskID) write(ctx context.Context, disk store.Store) {
	if disk != nil && !id.written {
		id.written = disk.Put(ctx, DiskKey, bytes.NewReader(DiskFile(id.value))) == nil
	}
}
