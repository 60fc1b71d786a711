package store

// The tests are outside the package, since they run package storetest, which imports it.
const (
	BlockBytes       = blockBytes
	UnfinishedPrefix = unfinishedPrefix
)

var (
	NewDirectory = newDirectory
	Explain      = explain
)
