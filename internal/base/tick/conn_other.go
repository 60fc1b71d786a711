//go:build !linux

package tick

import "net"

// Conn returns c. Only agents send much, and they run on Linux.
func Conn(c *net.TCPConn) net.Conn { return c }
