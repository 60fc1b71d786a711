package demo_test

import (
	"os"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"halyard.example/kedge/internal/lab/demo"
	"halyard.example/kedge/internal/launch/local/localtest"
)

func TestDemoTellsTheWholeStoryAndLeavesNothing(t *testing.T) {
	dir := localtest.Dir(t)
	var out strings.Builder
	err := demo.Run(t.Context(), demo.Config{Dir: dir, Binary: localtest.Binary(t), Interval: 400 * time.Millisecond, Bytes: 4 << 20}, &out)
	require.NoError(t, err, out.String())
	require.Regexp(t, `(?s)is saved.*is durable.*from partners.*0 bytes read.*from the store.*digests match.*Runtime lost`, out.String())
	left, err := os.ReadDir(dir)
	require.NoError(t, err)
	require.Empty(t, left)
}
