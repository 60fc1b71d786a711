//go:build faketime

package vfs

// A simulated clock would run on while the kernel writes in the background. With no queue, each request blocks.
func init() {
	queue()
	queue = func() uintptr { return 0 }
}
