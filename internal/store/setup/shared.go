package setup

import (
	"path/filepath"

	"halyard.example/kedge/internal/base/errcode"
	"halyard.example/kedge/internal/base/medium"
)

// CheckForSeveralNodes refuses a file system that passes the probe on each machine, and is known to fail between two. location has no links.
func CheckForSeveralNodes(location string) error {
	if filepath.IsAbs(location) && medium.Type(location) == "fuse.seaweedfs" {
		return errcode.New(errcode.Invalid, "%s is on a `weed mount`, whose hard links are not exclusive between nodes, so two leaders could both write there: "+
			"put the store of a job with several nodes on another file system", location)
	}
	return nil
}
