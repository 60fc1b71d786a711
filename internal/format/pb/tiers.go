package pb

// AddOrigins adds the bytes of one node's restore. Those that it found in memory because it had read them ahead count for where they came from.
func (t *TierBytes) AddOrigins(r *RoundReport) {
	memory := r.Tiers.GetMemory()
	used := func(ahead int64) int64 {
		ahead = min(ahead, memory) // the ranks may have wanted less
		memory -= ahead
		return ahead
	}
	t.Store += r.Tiers.GetStore() + used(r.Ahead.GetStore())
	t.Peer += r.Tiers.GetPeer() + used(r.Ahead.GetPeer())
	t.Disk += r.Tiers.GetDisk() + used(r.Ahead.GetDisk())
	t.Memory += memory
}
