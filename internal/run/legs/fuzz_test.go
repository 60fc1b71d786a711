package legs

import (
	"testing"

	"github.com/stretchr/testify/require"

	"halyard.example/kedge/internal/format/ledger"
	"halyard.example/kedge/internal/format/pb"
)

// FuzzParse has every leg that is taken be one that can be stored, and that comes back from the form in which messages name it.
func FuzzParse(f *testing.F) {
	for _, leg := range []string{"007", "2030-01..2030-02", " 1 .. 02", "18446744073709551615", "1.5..2.", "a...b"} {
		f.Add(leg)
	}
	f.Fuzz(func(t *testing.T, leg string) {
		r, err := Parse(leg, leg)
		if err != nil {
			return
		}
		require.Equal(t, r.Start, r.First)
		require.NoError(t, ledger.Decode(ledger.Encode(&pb.Leg{Start: r.Start, End: r.End}), &pb.Leg{}))
		again, err := Parse(r.String(), r.String())
		require.NoError(t, err)
		require.Equal(t, r, again)
	})
}
