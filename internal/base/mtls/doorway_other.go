//go:build !linux

package mtls

import (
	"net"
	"time"
)

// awaited is never long: agents, which listen, run only on Linux.
func awaited(net.Conn) time.Duration { return 0 }
