//go:build !linux

package store

// queues has no use here, where nothing drains.
func queues(int) (unacknowledged int, readable bool) { return 0, true }

func widen(int) {}

func (*socket) lend(*body) (sent int64) { return 0 }
