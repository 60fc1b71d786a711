package medium

import (
	"os"
	"path/filepath"
	"strings"
)

// Unmounted returns the mount point of a file system that /etc/fstab lists, that would hold path, and that
// is not mounted; or "". The path is absolute, and has no links.
func Unmounted(path string) string {
	table, _ := os.ReadFile("/etc/fstab") // with none, nothing is known to be missing
	return unmounted(string(table), path, MountPoint(path))
}

// unmounted leaves out a file system that could not show at path anyway, since the one at mounted would cover it.
func unmounted(table, path, mounted string) string {
	for line := range strings.Lines(table) {
		fields := strings.Fields(line)
		if len(fields) < 2 || strings.HasPrefix(fields[0], "#") {
			continue
		}
		// Links are not followed, since a look at another file system can hang.
		if dir := filepath.Clean(unescape(fields[1])); Within(path, dir) && mounted != "" && !Within(mounted, dir) {
			return dir
		}
	}
	return ""
}

// Within reports whether path is dir, or lies below it.
func Within(path, dir string) bool {
	return strings.HasPrefix(path+"/", strings.TrimSuffix(dir, "/")+"/")
}
