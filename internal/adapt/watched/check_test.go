package watched

import (
	"context"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestACheckThatCannotAnswerEndsTheJob(t *testing.T) {
	odd := []string{"a b; $(exit 1)"}
	require.NoError(t, runCheck(t.Context(), `[ $# = 1 ]`, odd))
	err := runCheck(t.Context(), `echo too short >&2; exit 3`, odd)
	require.ErrorContains(t, err, "too short")
	require.NotErrorIs(t, err, errCannotCheck)

	require.ErrorIs(t, runCheck(t.Context(), "true", slices.Repeat([]string{strings.Repeat("x", 4000)}, 2000)), errCannotCheck)
	ctx, cancel := context.WithTimeout(t.Context(), 100*time.Millisecond)
	defer cancel()
	require.ErrorIs(t, runCheck(ctx, "sleep 1000; true", odd), errCannotCheck)
}
