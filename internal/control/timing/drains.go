package timing

import (
	"math"
	"time"
)

const (
	// DurableWithin is the default limit on the age of the newest durable checkpoint, while the drain rests.
	DurableWithin = 2 * time.Hour
	// BetweenOutages is the time that is assumed between faults that only the store survives. The largest sites have one a month.
	BetweenOutages = 30 * 24 * time.Hour
	// A drain that costs the job less than leastDrainCost is not worth any lag: it is less than a checkpoint's pause.
	leastDrainCost = 50 * time.Millisecond
)

// DrainPeriod returns how old the newest durable checkpoint may be when the next drain starts, if a drain takes so long and holds up the job by cost.
// An outage undoes half of a period more than it must, so the sum of both losses is least at Young's sqrt(2 * cost * BetweenOutages).
// The next drain must end within the limit, even if it takes half as long again as the last.
func DrainPeriod(cost, took, limit time.Duration) time.Duration {
	if cost < leastDrainCost {
		return 0
	}
	best := time.Duration(math.Sqrt(2*cost.Seconds()*BetweenOutages.Seconds())) * time.Second
	return max(0, min(best, limit-took*3/2))
}
