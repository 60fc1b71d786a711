package console

import "time"

// Waiting for a leader.
const (
	// An election, or a lease that lapses and a new epoch, takes up to about 8 s,
	// and longer in a large cluster, whose lease is longer.
	patienceBase    = 9 * time.Second
	patiencePerNode = 6 * time.Millisecond
	// patienceUnused is for a store with no lease to wait out: its first agent claims it at once.
	patienceUnused = 2 * time.Second
)

// Reading a store that may be down.
const (
	// glanceTimeout bounds a read that a command can do without.
	glanceTimeout = time.Second
	// noticeTimeout, added to dashboard.LookTimeout, stays under Prometheus's 10 s for a scrape.
	noticeTimeout = 3 * time.Second
	// listingTimeout bounds the look for every kept file, which goes on in the background.
	listingTimeout = 10 * time.Minute
)

// How often output is renewed: often on a terminal, and seldom in a batch log, which keeps every line.
const (
	// redrawEvery is for a progress bar. Work that ends sooner shows none.
	redrawEvery = 500 * time.Millisecond
	// A log's lines of progress start this far apart, and thin out to lineAtLeast.
	firstLineAfter = 2 * time.Second
	lineAtLeast    = time.Minute
	// watchEvery is for a status that is watched on a terminal, and watchLogEvery for one in a log.
	watchEvery, watchLogEvery = 2 * time.Second, lineAtLeast
	// Each look for new events costs the leader a status of every node, so a large cluster is asked less often.
	followEvery, followPerNode = time.Second, time.Millisecond
)
