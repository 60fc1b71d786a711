package legs

import (
	"bytes"
	"testing"

	"github.com/stretchr/testify/require"

	"halyard.example/kedge/internal/base/errcode"
	"halyard.example/kedge/internal/control/setup"
	"halyard.example/kedge/internal/format/ledger"
	"halyard.example/kedge/internal/format/pb"
	"halyard.example/kedge/internal/store"
)

func TestParse(t *testing.T) {
	for text, want := range map[string]Span{"7": {"7", "8"}, "007": {"7", "8"}, "0": {"0", "1"}, "09..10": {"9", "10"}, "0.5..1.5": {"0.5", "1.5"},
		"20300101T0000Z..20300201T0000Z": {"20300101T0000Z", "20300201T0000Z"}} {
		r, err := Parse(text, "")
		require.NoError(t, err, text)
		require.Equal(t, Request{Span: want, First: "1"}, r)
	}
	for _, text := range []string{"", "..", "2030-01..", "..2030-01", "a..a", "1..01", "a..b..c", "2030-01", "-1", "a..\xff", "18446744073709551615"} {
		_, err := Parse(text, "")
		require.Equal(t, errcode.Invalid, errcode.CodeOf(err), text)
	}
}

// The job has finished the legs 1, 2 and 3 with the checkpoints 10, 20 and 30.
func TestALegCountsWhileTheJobDescendsFromIt(t *testing.T) {
	for name, c := range map[string]struct {
		log  *pb.Ledger
		next string
	}{
		"as it was left":           {&pb.Ledger{Floor: 30}, "4"},
		"rolled back to an end":    {&pb.Ledger{Floor: 40, Gaps: []*pb.Gap{{After: 20, Before: 40}}}, "3"},
		"rolled back into a leg":   {&pb.Ledger{Floor: 40, Gaps: []*pb.Gap{{After: 15, Before: 40}}}, "2"},
		"and then forward again":   {&pb.Ledger{Floor: 50, Gaps: []*pb.Gap{{After: 15, Before: 40}, {After: 30, Before: 50}}}, "4"},
		"reset":                    {&pb.Ledger{Floor: 30, ResetAt: 30}, "1"},
		"with the log of a backup": {&pb.Ledger{Floor: 12}, "2"},
	} {
		st := finishedThree(t, c.log)
		var admitted []string
		for _, leg := range []string{"1", "2", "3", "4", "5"} {
			r, _ := Parse(leg, "")
			if place, err := Admit(t.Context(), st, r); err != nil {
				require.Equal(t, errcode.Invalid, errcode.CodeOf(err), name)
			} else if !place.Done {
				admitted = append(admitted, leg)
			}
		}
		require.Equal(t, []string{c.next}, admitted, name)
	}
}

func TestADamagedRecordAdmitsNothing(t *testing.T) {
	st := finishedThree(t, &pb.Ledger{Floor: 30})
	require.NoError(t, st.Put(t.Context(), ledger.LegKey(30), bytes.NewReader(nil)))
	_, err := Admit(t.Context(), st, Request{Span: Span{"3", "4"}, First: "1"})
	require.Equal(t, errcode.Unsafe, errcode.CodeOf(err))
}

func finishedThree(t *testing.T, entry *pb.Ledger) store.Store {
	st, err := store.Open(t.TempDir())
	require.NoError(t, err)
	require.NoError(t, setup.Init(t.Context(), st))
	entry.Number = 1
	require.NoError(t, ledger.Append(t.Context(), st, entry))
	for i, leg := range []string{"1", "2", "3"} {
		r, _ := Parse(leg, "")
		require.NoError(t, Record(t.Context(), st, r.Span, int64(i+1), &pb.Mark{Id: uint64(10 * (i + 1)), Step: int64(i + 1)}))
	}
	return st
}
