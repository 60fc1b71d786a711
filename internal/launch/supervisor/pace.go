package supervisor

import (
	"time"

	"halyard.example/kedge/internal/format/pb"
)

// advance is some of a drain's bytes, and the time that they took.
type advance struct {
	bytes int64
	took  time.Duration
}

// drainPace follows the drain under way from one status to the next.
type drainPace struct {
	id      uint64
	from    advance // where the rate is measured from
	all     advance // up to the last byte that moved
	longest advance // between two statuses
	count   int     // of the advances
	failed  bool    // the store has, since the last status. Progress may have fallen and risen again unseen.
}

// project returns how long the whole drain will take, and would without its stall, or 0 if too little is known.
// The rate leaves out the longest wait for an advance, so a stall counts once, and not for every byte that is left.
func (p *drainPace) project(d *pb.DrainStatus) (takes, unstalled time.Duration) {
	if d.GetBytesDone() == 0 {
		return 0, 0
	}
	age := time.Duration(d.AgeMs) * time.Millisecond
	now := advance{d.BytesDone, age - time.Duration(d.StillMs)*time.Millisecond}
	if d.Id != p.id || age < p.all.took/2 { // the second is the same checkpoint's drain, begun again
		*p = drainPace{id: d.Id}
	}
	if p.failed || now.bytes < p.all.bytes { // writes have failed, so the store's rate may have changed
		*p = drainPace{id: d.Id, from: now, all: now}
	} else if now.bytes > p.all.bytes {
		if took := now.took - p.all.took; took > p.longest.took {
			p.longest = advance{now.bytes - p.all.bytes, took}
		}
		p.all, p.count = now, p.count+1
	}
	// The rate of a drain's first moments says little. After a failure the old rate says less, so the new one is believed sooner.
	least := d.Bytes / 10
	if p.from != (advance{}) {
		least = d.Bytes / 30
	}
	steady := advance{p.all.bytes - p.from.bytes - p.longest.bytes, p.all.took - p.from.took - p.longest.took}
	if steady.bytes <= least {
		return 0, 0
	}
	perByte := float64(steady.took) / float64(steady.bytes)
	takes = age + time.Duration(perByte*float64(d.Bytes-d.BytesDone))
	if p.count < 3 { // a second try splits a stall, and its other part must not count for each drain that waits
		return takes, 0
	}
	return takes, time.Duration(perByte * float64(d.Bytes))
}
