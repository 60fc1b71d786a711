package ledger

// CheckpointsAtOnce returns how many checkpoints of so many bundles may be read or looked at side by side. That is few if the number is unknown, and so 0.
// Small ones only wait for the store's answers. A large one has a large record, and keeps the store busy by itself.
func CheckpointsAtOnce(bundles int) int {
	const least, most, allBundles = 8, 64, 512
	if bundles == 0 {
		return least
	}
	return max(least, min(most, allBundles/bundles))
}
