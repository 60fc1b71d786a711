package cluster

import (
	"os"

	"github.com/zeebo/xxh3"
)

// machine is the same for all processes to which a loopback address means the same, or 0 if /proc does not say.
func machine() uint64 {
	boot, err := os.ReadFile("/proc/sys/kernel/random/boot_id")
	network, unread := os.Readlink("/proc/self/ns/net")
	if err != nil || unread != nil {
		return 0
	}
	return xxh3.HashString(string(boot) + network)
}
