package runs

import (
	"os"
	"path/filepath"
	"strings"
	"time"

	"halyard.example/kedge/internal/base/vfs"
	"halyard.example/kedge/internal/format/pb"
)

// takeFarewells counts the ranks that closed after the last agent at a socket had died, of the run that did so last. Each has left
// a link beside the socket whose target is its run's ID: see kdg_say_goodbye in client/c/session/link.c. It deletes those.
func takeFarewells(socket string) (last *pb.Retired) {
	dir, name := filepath.Split(socket)
	entries, _ := os.ReadDir(dir) // with no word, the run stays broken
	closed, latest := map[string]uint32{}, time.Time{}
	for _, entry := range entries {
		if !strings.HasPrefix(entry.Name(), name+".closed-") {
			continue
		}
		run, notLink := os.Readlink(dir + entry.Name())
		if info, err := entry.Info(); err == nil && notLink == nil && vfs.Owner(info) == os.Geteuid() {
			if closed[run]++; info.ModTime().After(latest) {
				last, latest = &pb.Retired{Run: strings.ToValidUTF8(run, "?")}, info.ModTime()
			}
			_ = os.Remove(dir + entry.Name())
		}
	}
	if last != nil {
		last.Closed = closed[last.Run]
	}
	return last
}
