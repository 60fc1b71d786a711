package supervisor

import (
	"time"

	"halyard.example/kedge/internal/format/pb"
)

// The last drain has the store to itself, and no relaunch breaks into it. So the job's own checks and failures must not count in the time of a drain.

// drainTraffic is what the job has moved to and from the store in the time of one drain.
type drainTraffic struct {
	id            uint64
	bytes         int64
	redone        int64 // was written in vain, as when a node was lost
	failed        bool  // the store has, and is to blame for that
	written, read int64 // by all nodes. They read for checks, restores and caches.

	now         advance       // as of the last status in which the nodes' counts had moved
	quiet       advance       // the part of that with no reads beside it
	undisturbed time.Duration // a whole drain at the last such pace, or 0 if there has been none
}

// Reads of under one part in slightShare leave a drain undisturbed.
const slightShare = 20

// usage sums the counts of the nodes that have reported. It is comparable only with one of as many nodes.
type usage struct{ nodes, written, read int64 }

func usageOf(status *pb.Status) (sum usage) {
	for _, n := range status.Nodes {
		if n.Usage != nil {
			sum = usage{sum.nodes + 1, sum.written + n.Usage.StoreWritten, sum.read + n.Usage.StoreRead}
		}
	}
	return sum
}

// traffic follows the drain under way, and remembers the last whole one.
type traffic struct {
	drainTraffic
	last   drainTraffic
	tookMs int64 // that one
	usage  usage // in the last status
}

func (t *traffic) follow(status *pb.Status) {
	d, before := status.Drain, t.usage
	now := advance{d.GetBytesDone(), time.Duration(d.GetAgeMs()) * time.Millisecond}
	if t.usage = usageOf(status); d.GetLastTookMs() != t.tookMs {
		t.last, t.tookMs = t.drainTraffic, d.GetLastTookMs()
		if t.tookMs > 0 && t.redone == 0 && t.read <= t.written/slightShare {
			t.undisturbed = time.Duration(t.tookMs-d.LastStallMs) * time.Millisecond
		}
	}
	if d.GetId() != t.id || t.id == 0 {
		t.drainTraffic = drainTraffic{id: d.GetId(), bytes: d.GetBytes(), now: now, undisturbed: t.undisturbed}
		return
	} else if t.failed = t.failed || status.StoreError != ""; t.usage == before && now.bytes == t.now.bytes {
		return
	}
	gained := advance{now.bytes - t.now.bytes, now.took - t.now.took}
	t.now, t.redone = now, t.redone+max(0, -gained.bytes)
	written, read := t.usage.written-before.written, t.usage.read-before.read
	if t.usage.nodes != before.nodes || min(written, read, gained.bytes) < 0 {
		return
	}
	if t.written, t.read = t.written+written, t.read+read; read <= written/slightShare {
		if t.quiet = (advance{t.quiet.bytes + gained.bytes, t.quiet.took + gained.took}); t.quiet.bytes > t.bytes/10 {
			t.undisturbed = scaled(t.quiet.took, t.bytes, t.quiet.bytes)
		}
	}
}

func scaled(d time.Duration, by, over int64) time.Duration {
	return time.Duration(float64(d) * float64(by) / float64(over))
}

func (t *traffic) lastAlone(d *pb.DrainStatus) time.Duration {
	return t.last.alone(t.last.once(time.Duration(d.GetLastTookMs()) * time.Millisecond))
}

// once takes out of a drain's time the part that went on bytes which had to be written again.
func (d drainTraffic) once(takes time.Duration) time.Duration {
	if d.redone == 0 || d.failed {
		return takes
	}
	return scaled(takes, d.bytes, d.bytes+d.redone)
}

// alone takes out the reads' share. Reads need not slow writes at all, so that never makes a drain quicker than an undisturbed one.
func (d drainTraffic) alone(takes time.Duration) time.Duration {
	if d.read == 0 || d.undisturbed == 0 {
		return takes
	}
	return max(scaled(takes, d.written, d.written+d.read), min(takes, d.undisturbed))
}
