//go:build !linux

package mtls

import (
	"net"
	"time"
)

// sinceSent is never long: agents, which listen, run only on Linux.
func sinceSent(net.Conn) (d time.Duration, unread bool) { return 0, false }
