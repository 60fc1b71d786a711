package store

// The tests are outside the package, since they run the server, which imports it.
const (
	BlockBytes       = blockBytes
	UnfinishedPrefix = unfinishedPrefix
)

var (
	NewDirectory = newDirectory
	Spread       = spread
	Explain      = explain
)
