package holdings

import "halyard.example/kedge/internal/base/sizing"

// lacksSlack reports whether the disk has room for one more copy now, and for all that its job will need, but not for both.
// A copy stays where it was saved. So one too many would stop the saves a few calls later, until a drain has ended.
func (set *Set) lacksSlack() bool {
	set.Lock()
	defer set.Unlock()
	var raw, extra int64
	copies := map[call]int{}
	for _, h := range set.all {
		raw += h.Index.Bytes()
		if copies[callOf(h.Index)]++; copies[callOf(h.Index)] > set.job.Copies {
			extra += h.Index.Bytes()
		}
	}
	used, limit := set.Disk.Usage()
	ratio := 1.0
	if used < raw {
		ratio = float64(used) / float64(raw)
	}
	slack := float64(limit) - ratio*float64(sizing.Of(set.job).Disk+extra)
	return used+set.job.State < limit && slack >= 0 && slack < ratio*float64(set.job.State)
}
