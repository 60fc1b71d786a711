package medium

import (
	"os"
	"regexp"
	"strconv"
	"strings"

	"github.com/prometheus/procfs"
)

// DAOS is the Type of its dfuse.
const DAOS = "fuse.daos"

// Options returns those of the file system of path, which is as for Type.
func Options(path string) map[string]string { return mountAbove(path).SuperOptions }

// Type returns the type under which the file system of path is mounted. The path is absolute, and has no links.
func Type(path string) string { return mountAbove(path).FSType }

func mountAbove(dir string) (found procfs.MountInfo) {
	mounts, _ := procfs.GetMounts()
	for _, m := range mounts {
		if strings.HasPrefix(dir+"/", strings.TrimSuffix(unescape(m.MountPoint), "/")+"/") && len(m.MountPoint) >= len(found.MountPoint) {
			found = *m
		}
	}
	return found
}

var octal = regexp.MustCompile(`\\[0-3][0-7]{2}`)

// unescape reads a path as /proc/self/mountinfo writes it.
func unescape(path string) string {
	return octal.ReplaceAllStringFunc(path, func(code string) string {
		b, _ := strconv.ParseUint(code[1:], 8, 8)
		return string([]byte{byte(b)})
	})
}

// Unmounted returns a mount point of /etc/fstab that should hold path, and is bare, or "". path has no links.
func Unmounted(path string) string {
	table, _ := os.ReadFile("/etc/fstab") // a machine with none lists nothing
	mounted := unescape(mountAbove(path).MountPoint)
	for line := range strings.Lines(string(table)) {
		fields := strings.Fields(line)
		if len(fields) < 2 || strings.HasPrefix(fields[0], "#") {
			continue
		}
		if point := strings.TrimRight(unescape(fields[1]), "/"); mounted != "" && len(point) > len(mounted) && strings.HasPrefix(path+"/", point+"/") {
			return point
		}
	}
	return ""
}
