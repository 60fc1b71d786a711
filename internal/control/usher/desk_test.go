package usher

import (
	"context"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"

	"halyard.example/kedge/internal/format/pb"
)

// A read that is under way may have missed a claim that the asker has already heard of.
func TestAQuestionWaitsForAReadThatBeginsAfterIt(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ctx, cancel := context.WithCancel(t.Context())
		defer cancel()
		answer, reads := make(chan struct{}), uint64(0)
		d := NewDesk(nil, func(context.Context) (*pb.Sight, error) {
			reads++
			<-answer
			return &pb.Sight{Entry: &pb.Ledger{Number: reads}}, nil
		}, nil)
		go d.Run(ctx)
		first := d.nextLook()
		synctest.Wait()
		second, third := d.nextLook(), d.nextLook()
		close(answer)
		for l, number := range map[*look]uint64{first: 1, third: 2} {
			<-l.done
			require.Equal(t, number, l.sight.Entry.Number)
		}
		require.Same(t, second, third)
	})
}
