package fleet

import (
	"slices"
	"time"
)

// outage is the last stretch of time in which the leader could not renew its lease.
type outage struct {
	from, until time.Time
	lasts       bool
}

// NoteLease takes in whether the store fails to answer for the lease.
func (o *outage) NoteLease(fails bool, since, now time.Time) {
	if fails && !o.lasts {
		o.from = since
	}
	if fails || o.lasts {
		o.until = now
	}
	o.lasts = fails
}

// DonorsHeldUp reports whether a wait that began at t should go on, since donors learn of this epoch only from the store.
// It gets back the time that an outage has taken from it.
func (f *Fleet) DonorsHeldUp(t time.Time) bool {
	unmet := func(n *Node) bool { return n.Outsider() && n.hello.Incarnation == 0 && n.prospect != removed }
	owed := min(f.until.Sub(f.from), f.term.RestoreWait())
	return f.cat.HasDonors() && (f.lasts || f.term.Since(f.until) < owed) && f.AwaitsLiving(t) && slices.ContainsFunc(f.all, unmet)
}
