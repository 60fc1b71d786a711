package ledger

import (
	"bytes"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	"halyard.example/kedge/internal/format/pb"
)

// tears returns what a power cut can leave of data, for each length that reached the
// disk: a short file, one with zeros for the rest, and one with an older file's bytes.
func tears(data, older []byte) (torn [][]byte) {
	older = slices.Concat(older, make([]byte, len(data)))
	for n := range data {
		torn = append(torn, data[:n], slices.Concat(data[:n], make([]byte, len(data)-n)), slices.Concat(data[:n], older[n:len(data)]))
	}
	return slices.DeleteFunc(torn, func(b []byte) bool { return bytes.Equal(b, data) })
}

func TestATornFileIsReadFromItsTwinOrNotAtAll(t *testing.T) {
	st, dir := openStore(t)
	older, entry := &pb.Ledger{Number: 1, Floor: 6}, &pb.Ledger{Number: 2, Floor: 7, Durable: []*pb.DurableEntry{{Id: 7, Dir: Dir(7, 1)}}}
	record := &pb.Record{Id: 7, Job: "ocean", Bundles: []*pb.Bundle{{Id: 1, Root: []byte("root")}}}
	require.NoError(t, Append(t.Context(), st, older))
	require.NoError(t, Append(t.Context(), st, entry))
	require.NoError(t, WriteManifest(t.Context(), st, Dir(7, 1), record))

	for _, file := range []struct {
		key  string
		want proto.Message
		read func() (proto.Message, error)
	}{
		{logKey(2), entry, func() (proto.Message, error) { return Read(t.Context(), st) }},
		{manifestKey(Dir(7, 1), 7), record, func() (proto.Message, error) { return ReadManifest(t.Context(), st, entry.Durable[0]) }},
	} {
		path := filepath.Join(dir, file.key)
		for _, twin := range []bool{true, false} {
			if !twin {
				require.NoError(t, os.Remove(path+twinSuffix))
			}
			for _, torn := range tears(Encode(file.want), Encode(older)) {
				require.NoError(t, os.WriteFile(path, torn, 0o600))
				if got, err := file.read(); twin {
					require.NoError(t, err)
					require.True(t, proto.Equal(file.want, got))
				} else {
					require.ErrorIs(t, err, ErrDamaged)
				}
			}
		}
	}
}
