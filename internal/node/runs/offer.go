package runs

import (
	"halyard.example/kedge/internal/node/tier"
)

// keepOffers gives each rank the buffer of its next snapshot ahead of time, so
// that its call need not wait for the agent. It ends with the run.
func (r *run) keepOffers() {
	host := r.host
	host.Lock()
	defer host.Unlock()
	_ = host.Await(host.Life, func() bool {
		r.reviewOffers()
		return host.runs[r.id] != r
	})
}

func (r *run) reviewOffers() {
	admitting := r.admitting()
	for _, k := range r.ranks {
		k.offer(admitting)
	}
}

// reviewOffer is for a rank that is about to be answered, and may call at once.
func (k *rank) reviewOffer() { k.offer(k.run.admitting()) }

// offer leaves without an offer a rank whose call is likely to be refused.
// Such a rank asks, and so learns why from the call itself.
func (k *rank) offer(admitting bool) {
	r := k.run
	switch {
	case k.ticket == nil:
	case !admitting || !k.connected || k.bytes == 0 || k.restoring() || k.waiting != 0 || r.outcome(k.calls+1) != nil:
		k.withdraw()
	case k.ticket.Blank() && !k.impostor():
		r.host.held.Pool.Offer(k.id, k.bytes, k.ticket, func(b *tier.Buffer) { k.ticket.Show(b) })
	}
}

// admitting says that one more call from every rank would find room on the disk and in the backlog.
func (r *run) admitting() bool {
	if _, err := r.checkLimits(r.share()); err != nil || r.refusing() {
		return false
	}
	open := 0
	for _, at := range r.attempts {
		if at.skip == nil {
			open++
		}
	}
	if open >= maxOpenAttempts {
		return false
	}
	if r.host.held.Caps.Disk == 0 { // a disk that is full is made up for by partners
		return true
	}
	used, limit := r.host.held.Disk.Usage()
	next := r.lowSeq()
	for _, k := range r.ranks {
		if k.calls < next {
			used += tier.Footprint(k.bytes)
		}
	}
	return used <= limit
}

func (k *rank) withdraw() {
	if k.ticket != nil && !k.ticket.Blank() {
		k.host.held.Pool.Withdraw(k.ticket)
	}
}
