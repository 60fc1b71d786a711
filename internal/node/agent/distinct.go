package agent

import (
	"context"
	"slices"

	"halyard.example/kedge/internal/base/errcode"
	"halyard.example/kedge/internal/base/medium"
	"halyard.example/kedge/internal/control/cluster"
	"halyard.example/kedge/internal/format/pb"
)

// distinctDisk ends an agent whose --dir is on one file system with that of a node which is to hold its second copy.
// It looks on its own disk for the file that has the other's disk ID. Its zero value is for a diskless node.
type distinctDisk struct {
	site   medium.Site
	tried  map[uint64]bool // by disk ID
	refuse context.CancelCauseFunc
}

// begin returns what the other nodes need to do the same.
func (d *distinctDisk) begin(records string, refuse context.CancelCauseFunc) (*pb.DiskSite, error) {
	if records == "" {
		return nil, nil
	}
	site, err := medium.SiteOf(records, cluster.DiskKey)
	if err != nil {
		return nil, errcode.New(errcode.Invalid, "cannot use --dir: %w", err)
	}
	*d = distinctDisk{site, map[uint64]bool{}, refuse}
	return &pb.DiskSite{Mount: site.Mount, Path: []byte(site.Path)}, nil
}

// check never waits for the disk. The caller holds the agent's lock.
func (d *distinctDisk) check(orders *pb.Orders) {
	for _, peer := range slices.Concat(orders.Partners, orders.Neighbors) {
		if d.refuse == nil || peer.DiskSite == nil || d.tried[peer.Disk] {
			continue
		}
		d.tried[peer.Disk] = true
		go func() {
			if d.site.Shows(medium.Site{Mount: peer.DiskSite.Mount, Path: string(peer.DiskSite.Path)}, cluster.DiskFile(peer.Disk)) {
				d.refuse(errcode.New(errcode.Unsafe, "--dir is on a file system that %s uses too, so both nodes' copies would be lost together; "+
					"give a directory on this node's own disk, or --diskless", peer.Name))
			}
		}()
	}
}
