package cluster

import (
	"testing"

	"github.com/stretchr/testify/require"

	"halyard.example/kedge/internal/format/pb"
)

func TestOnlyEqualRecordsShareTheirMemory(t *testing.T) {
	var in inheritance
	bring := func(nonce uint64) *pb.Record {
		first := &pb.Up{Bringing: 1}
		require.NoError(t, in.gather(first, func(up *pb.Up) error {
			up.Inherited = []*pb.Record{{Id: 1, EpochNonce: nonce}}
			return nil
		}))
		return first.Inherited[0]
	}
	record := bring(1)
	require.Same(t, record, bring(1))
	require.NotSame(t, record, bring(2))
}
