package sizing

// A keeper has no ranks to disturb, and few nodes share its work. See journal/keepers.md.
const (
	// KeeperFetches is how many bundles it fetches at once. Its link stays full while some are being synced, or ordered.
	KeeperFetches = 4
	// KeeperDrains is how many it writes to the store at once.
	KeeperDrains = 8
)
