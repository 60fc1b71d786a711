package ensemble

import (
	"context"
	"fmt"
	"regexp"
	"time"

	"halyard.example/kedge/internal/base/rankenv"
	"halyard.example/kedge/internal/control/operator"
	"halyard.example/kedge/internal/control/rpc"
	"halyard.example/kedge/internal/control/timing"
	"halyard.example/kedge/internal/format/ledger"
	"halyard.example/kedge/internal/launch/waits"
	"halyard.example/kedge/internal/store"
)

// startLimit is how long a member may take from its join to its agents' first word: a wait for another's survey, its own, and their start.
const startLimit = 4 * waits.JoinWait

// isLost reports whether a member's `kedge run` on another machine has lost its job. As outside an ensemble, that goes
// by its agents: no voter listens, and none has renewed the store's lease for a while. A store that fails shows nothing.
func isLost(ctx context.Context, location string, ticket int) bool {
	st, err := store.Open(location)
	if err != nil {
		return false
	}
	defer st.Close()
	its := regexp.MustCompile(fmt.Sprintf(`\.%d\.\d+%s$`, ticket, regexp.QuoteMeta(rankenv.MemberSuffix)))
	var first [3]uint64
	for began, looks := time.Now(), 0; looks == 0 || rpc.Sleep(ctx, waits.LookEvery); looks++ {
		entry, err := ledger.Read(ctx, st)
		if err != nil {
			return false
		}
		lease, err := ledger.ReadLease(ctx, st, entry)
		pulse, voters := [...]uint64{entry.Epoch, lease.GetTerm(), lease.GetBeat()}, operator.Knock(ctx, st)
		if looks == 0 {
			first = pulse
		}
		limit := timing.LauncherLost
		switch {
		case err != nil, pulse != first, voters == operator.Listening:
			return false
		case !its.MatchString(entry.Allocation):
			limit = startLimit
		case voters == operator.Refusing:
			limit = waits.CalmEvery // in which one that lives would start them again
		}
		if time.Since(began) > limit {
			return true
		}
	}
	return false
}
