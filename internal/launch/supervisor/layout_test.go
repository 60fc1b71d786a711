package supervisor

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestASpareServesOnlyItsOwnComponent(t *testing.T) {
	w := newWorld(t, 4, Config{Spares: 2})
	w.layout.Components = map[string]int{"n1": 1, "n3": 1}
	w.down(1)
	w.pass(missedFor * 2)
	w.wantOn("n0 n3")
	w.down(3)
	w.pass(missedFor * 2)
	require.Nil(t, w.plan)
}

func TestPartsKeepSlurmsOrderWhenASpareComes(t *testing.T) {
	w := newWorld(t, 7, Config{Spares: 1})
	w.layout.Names, w.layout.Parts = strings.Fields("n0 n1 n2 n3 n4 n5 n6"), []int{0, 0, 1, 1, 2, 2}
	w.save(1)
	w.down(0)
	w.pass(missedFor * 2)
	w.wantOn("n2 n1 n4 n3 n6 n5")
	require.Equal(t, []string{"n2:0", "n4:2", "n6:4"}, w.staged)
}
