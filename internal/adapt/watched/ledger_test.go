package watched

import (
	"fmt"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestWhichUnsavedSetsEndAJob(t *testing.T) {
	for _, c := range []struct {
		kind          kind
		sets          int
		atOnce, later bool
	}{
		{short, 2, false, false}, {short, 3, true, true}, {waiting, 3, false, true}, {gone, 3, false, true},
		{partial, 16, false, false}, {partial, 17, false, true}, {outage, 99, false, false}, {harmless, 99, false, false},
	} {
		synctest.Test(t, func(t *testing.T) {
			l, key := ledger{entries: map[string]*entry{}, say: func(string) {}}, ""
			for i := range c.sets {
				key = byStep.key(fmt.Sprint(i))
				l.meet(set{key: key}, c.kind != partial)
				l.object(key, objection{why: "no", kind: c.kind})
			}
			require.Equal(t, c.atOnce, l.hopeless() != "", "%+v", c)
			time.Sleep(2 * patience)
			require.Equal(t, c.later, l.hopeless() != "", "%+v", c)
			l.saved(key)
			require.Empty(t, l.hopeless())
		})
	}
}
