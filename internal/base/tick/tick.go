// Package tick times chores so that every node does them in the same instant. A job
// that meets at barriers waits for whichever node is interrupted, so a thousand
// nodes that wake together cost it no more than one. Only that saving rests on the
// nodes' clocks agreeing: no wait is ever longer than its period.
package tick

import "time"

// Chores is the period of work that only guards against rare accidents.
const Chores = 10 * time.Second

// Until returns the time to the wall clock's next multiple of period.
func Until(period time.Duration) time.Duration {
	return period - time.Duration(time.Now().UnixNano())%period
}

// After is time.After for that moment. A period of whole seconds falls on the leader's heartbeats.
func After(period time.Duration) <-chan time.Time { return time.After(Until(period)) }
