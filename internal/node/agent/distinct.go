package agent

import (
	"context"
	"slices"

	"halyard.example/kedge/internal/base/errcode"
	"halyard.example/kedge/internal/base/medium"
	"halyard.example/kedge/internal/control/cluster"
	"halyard.example/kedge/internal/format/pb"
	"halyard.example/kedge/internal/node/board"
)

// distinctDisk ends an agent whose --dir is on one file system with that of a node which is to hold its second copy.
// It looks on its own disk for the file that has the other's disk ID. Its zero value is for a diskless node.
type distinctDisk struct {
	site     medium.Site
	tried    map[uint64]bool // by disk ID
	refuse   context.CancelCauseFunc
	unproven int // peers that have not been shown to have another file system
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
	*d = distinctDisk{site: site, tried: map[uint64]bool{}, refuse: refuse}
	return &pb.DiskSite{Mount: site.Mount, Path: []byte(site.Path), Stay: site.Stay}, nil
}

// check never waits for the disk. Nodes on one mount are one machine playing several, as in a local cluster.
// The caller holds the agent's lock.
func (d *distinctDisk) check(b *board.Board) {
	for _, peer := range slices.Concat(b.Orders.Partners, b.Orders.Neighbors) {
		if d.refuse == nil || peer.DiskSite == nil || peer.DiskSite.Mount == d.site.Mount || d.tried[peer.Disk] {
			continue
		}
		d.tried[peer.Disk] = true
		d.unproven++
		go func() {
			if d.site.Shows(string(peer.DiskSite.Path), cluster.DiskFile(peer.Disk)) {
				d.refuse(errcode.New(errcode.Unsafe, "--dir is on a file system that %s uses too, so both nodes' copies would be lost together; "+
					"give a directory on this node's own disk, or --diskless", peer.Name))
				return
			}
			b.Lock()
			defer b.Unlock()
			d.unproven--
			b.Notify()
		}()
	}
}

// withhold keeps the leader from committing the node's bundles until the check has answered. A disk
// that is out of use may never answer, but then takes no copy either.
func (d *distinctDisk) withhold(report *pb.Report) {
	if d.unproven == 0 || report.DiskTrouble != "" {
		return
	}
	for _, run := range report.Runs {
		for _, attempt := range run.Attempts {
			attempt.Bundle = nil
		}
	}
}
