package holdings

// countedShare is the part of the job's memory limit, as one in so many, up to which a copy in memory may count for a domain.
const countedShare = 32

// lends reports whether a copy of so many bytes only borrows the job's memory until it is on the disk. A copy that a saved
// checkpoint counts on can leave no faster than the network takes it, and the job can grow faster. So a lent one never counts.
func (set *Set) lends(bytes int64) bool {
	return set.Disk != nil && bytes > max(smallBundle, set.Pool.Limit()/countedShare)
}

// ReturnLent drops the copies that have borrowed the job's memory.
func (set *Set) ReturnLent() {
	set.Lock()
	defer set.Unlock()
	for id, h := range set.all {
		if h.lent {
			set.Log.Info("gave the job the memory of a copy that no saved checkpoint counts on", "bundle", Name(id))
			set.Drop(id)
		}
	}
}
