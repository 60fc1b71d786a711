//go:build !linux

package store

// queues has no use here, where nothing drains.
func queues(int) (unacknowledged int, readable bool) { return 0, true }

func widen(int) {}
