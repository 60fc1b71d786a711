// Package ledger reads and writes what must outlive a cluster: the store log,
// manifests and leases. docs/reference/format.md gives the layout.
package ledger

import (
	"bytes"
	"cmp"
	"context"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"io/fs"

	"google.golang.org/protobuf/proto"

	"halyard.example/kedge/internal/base/vfs"
	"halyard.example/kedge/internal/format/pb"
	"halyard.example/kedge/internal/store"
)

// An encoded file is magic, a little-endian uint32 version, one protobuf message,
// and the SHA-256 of all that.
const (
	magic      = "KEDGEMSG"
	headerSize = len(magic) + 4
	twinSuffix = ".copy"
)

// Version 2 is read as version 1 is. It is there so that releases up to 0.6.0, which would miscount its epochs, refuse it.
const (
	firstVersion = 1
	version      = 2
)

// ErrDamaged marks a file that is present but does not verify.
var ErrDamaged = errors.New("damaged")

// Encode returns m as an encoded file.
func Encode(m proto.Message) []byte {
	if record, ok := m.(*pb.Record); ok {
		mustBeWhole(record)
	}
	pb.MendText(m)
	data, err := proto.MarshalOptions{Deterministic: true}.MarshalAppend(binary.LittleEndian.AppendUint32([]byte(magic), version), m)
	if err != nil {
		panic(err) // only invalid UTF-8 fails, and there is none
	}
	sum := sha256.Sum256(data)
	return append(data, sum[:]...)
}

// mustBeWhole keeps a summary from being stored, or taken for a checkpoint that lacks no file.
func mustBeWhole(record *pb.Record) {
	if record.GetSummary() != nil {
		panic(fmt.Sprintf("the summary of checkpoint %d was taken for its record", record.Id))
	}
}

// Decode verifies an encoded file and decodes it into m.
func Decode(data []byte, m proto.Message) error {
	end := len(data) - sha256.Size
	if end < headerSize || !bytes.HasPrefix(data, []byte(magic)) || sha256.Sum256(data[:end]) != [sha256.Size]byte(data[end:]) {
		return ErrDamaged
	}
	if v := binary.LittleEndian.Uint32(data[len(magic):]); v < firstVersion || v > version {
		return fmt.Errorf("format version %d is unknown to this release: use the release of Kedge that wrote it, or a later one", v)
	}
	if err := proto.Unmarshal(data[headerSize:end], m); err != nil {
		return fmt.Errorf("%w: %w", ErrDamaged, err)
	}
	return nil
}

// readTwins decodes key into m, or its twin if key cannot be read, hangs, or is not what belongs there. Both are
// small next to the data that depends on them. It calls them missing or damaged only if it knows that of both.
func readTwins(ctx context.Context, st store.Store, key string, m proto.Message, belongs func() bool) error {
	var unknown, damaged error
	for data, err := range getTwins(ctx, st, key) {
		if err == nil {
			err = Decode(data, m)
		}
		switch {
		case err == nil && belongs():
			return nil
		case err == nil, errors.Is(err, ErrDamaged), errors.Is(err, store.ErrOversized):
			damaged = ErrDamaged
		case !errors.Is(err, fs.ErrNotExist):
			unknown = cmp.Or(unknown, err)
		}
	}
	return fmt.Errorf("read %s: %w", key, cmp.Or(unknown, damaged, fs.ErrNotExist))
}

func mendTwins[M proto.Message](ctx context.Context, st store.Store, key string, m M, same func(found, m M) bool) (mended []string, err error) {
	for _, k := range []string{key, key + twinSuffix} {
		data, err := readBack(ctx, st, k)
		if fault := vfs.Classify(err); err != nil && fault != vfs.Missing && fault != vfs.Damaged {
			return mended, err
		}
		if found := m.ProtoReflect().New().Interface().(M); Decode(data, found) == nil && same(found, m) {
			continue
		}
		if err := putSmall(ctx, st, k, Encode(m)); err != nil {
			return mended, err
		}
		mended = append(mended, k)
	}
	return mended, nil
}

// readBack is Get for a check, which this node's cache must not answer.
func readBack(ctx context.Context, st store.Store, key string) ([]byte, error) {
	if _, err := st.Get(ctx, key); err != nil { // which refuses one that is too long without reading it
		return nil, err
	}
	stream, err := st.Read(ctx, key, 0, store.MaxSmall)
	if err != nil {
		return nil, err
	}
	defer stream.Close()
	return io.ReadAll(stream)
}
