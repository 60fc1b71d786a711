//go:build !linux

package mtls

import "net"

// Unpace does nothing: only Linux has BBR.
func Unpace(net.Conn) {}
