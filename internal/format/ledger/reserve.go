package ledger

import (
	"bytes"
	"context"
	"crypto/rand"
	"fmt"
	"io"
	"slices"

	"google.golang.org/protobuf/proto"

	"halyard.example/kedge/internal/base/errcode"
	"halyard.example/kedge/internal/format/pb"
	"halyard.example/kedge/internal/store"
)

// A full store can be freed or restored from only by writing to its log. So some
// room is held in files that mean nothing, which are deleted when a small write is refused.
const (
	reserveDir    = "reserve"
	reserveFiles  = 16
	leastReserved = 16 << 10 // in each file
	// An epoch leaves entries in the log for ever, so agents start none on fewer files. The rest are for the commands that free room.
	filesForAnEpoch = 6
)

func reserveName(i int) string { return fmt.Sprintf("%02d.reserve", i) }

// Reserve writes the reserve's missing files. Each has room for a few entries like entry.
func Reserve(ctx context.Context, st store.Store, entry *pb.Ledger) error {
	return reserve(ctx, st, entry, reserveFiles)
}

// ReserveForEpoch fails if the store is so full that agents should not claim an epoch after entry.
func ReserveForEpoch(ctx context.Context, st store.Store, entry *pb.Ledger) error {
	if entry.Job == "" { // there is nothing to free
		return nil
	}
	return reserve(ctx, st, entry, filesForAnEpoch)
}

func reserve(ctx context.Context, st store.Store, entry *pb.Ledger, files int) error {
	names, err := st.List(ctx, reserveDir)
	size := int64(max(leastReserved, 4*proto.Size(entry)))
	for i := 0; i < reserveFiles && len(names) < files && err == nil; i++ {
		if name := reserveName(i); !slices.Contains(names, name) {
			names = append(names, name)
			err = st.Put(ctx, reserveDir+"/"+name, io.LimitReader(rand.Reader, size)) // zeros might take no room
		}
	}
	return err
}

// withRoom runs write, and again with more of the reserve given up for as long as the store is full.
func withRoom(ctx context.Context, st store.Store, write func() error) error {
	err := write()
	if errcode.CodeOf(err) != errcode.NoRoom {
		return err
	}
	names, _ := st.List(ctx, reserveDir) // with none, the store stays full, which err says
	for i := 0; i < reserveFiles && errcode.CodeOf(err) == errcode.NoRoom; i++ {
		if name := reserveName(i); slices.Contains(names, name) && st.Delete(ctx, reserveDir+"/"+name) == nil {
			err = write()
		}
	}
	return err
}

// putSmall is Put, with the reserve to draw on.
func putSmall(ctx context.Context, st store.Store, key string, data []byte) error {
	return withRoom(ctx, st, func() error { return st.Put(ctx, key, bytes.NewReader(data)) })
}
