package tier

import (
	"bytes"
	"os"
	"path/filepath"
)

// OtherHomes returns this user's homes in root that have bundles, other than that of the given store.
// It says of each whether one of those is not known to be in its own store.
func OtherHomes(root, identity string) (undrained map[string]bool) {
	undrained = map[string]bool{}
	for _, home := range (&Disk{root: root}).otherHomes() {
		if filepath.Base(home) == homePrefix+identity {
			continue
		}
		durable, _ := os.ReadFile(filepath.Join(home, dispensableName))
		entries, _ := os.ReadDir(filepath.Join(home, bundlesName))
		for _, e := range entries {
			if name := fileName.FindStringSubmatch(e.Name()); name != nil && name[2] == "bundle" {
				undrained[home] = undrained[home] || !bytes.Contains(durable, []byte(name[1]))
			}
		}
	}
	return undrained
}
