package tier

import (
	"bytes"
	"os"
	"path/filepath"
	"slices"

	"halyard.example/kedge/internal/base/vfs"
)

// Undrained returns this user's homes in root, other than that of the given store, with a bundle that their own store is not known to have.
func Undrained(root, identity string) []string {
	return slices.DeleteFunc((&Disk{root: root}).otherHomes(), func(home string) bool {
		if filepath.Base(home) == homePrefix+identity || vfs.CheckOwn(home, vfs.Private) != nil {
			return true
		}
		durable, _ := os.ReadFile(filepath.Join(home, dispensableName))
		entries, _ := os.ReadDir(filepath.Join(home, bundlesName))
		return !slices.ContainsFunc(entries, func(e os.DirEntry) bool {
			name := fileName.FindStringSubmatch(e.Name())
			return name != nil && name[2] == "bundle" && !bytes.Contains(durable, []byte(name[1]))
		})
	})
}
