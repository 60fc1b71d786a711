package chaos

import (
	"bytes"
	"cmp"
	"os"
	"time"

	"halyard.example/kedge/internal/format/bundle"
	"halyard.example/kedge/internal/format/codec"
)

// slowLinkRate makes it worth an agent's while to compress.
const slowLinkRate = "800mbit"

// smoothScenarios have state that agents compress in its snapshot buffer, and unpack there for a restore.
func smoothScenarios() []scenario {
	faults := tour("kill-rank", "freeze-rank", "kill-agent", "wipe-rack", "power-cut", "cut-data", "spoil-rack", "wipe-all")
	all := []scenario{
		{name: "smooth", script: faults, defaultCaps: true},
		{name: "smooth-tight", script: faults, layout: []int{1, 1, 1, 1}, memory: 24 << 20},
		{name: "smooth-diskless", script: tour("kill-rank", "kill-agent", "wipe-rack", "cut-data", "power-cut"), diskless: true, layout: []int{1, 1, 1, 1}, memory: 200 << 20},
		{name: "smooth-full-nodes", script: onFullNodes("kill-rank", "kill-agent", "wipe-rack", "power-cut"), memory: 64 << 20,
			fullNodes: true, layout: []int{1, 1, 1}, ranks: 3 * coresPerNode},
		{name: "smooth-restores", script: restoresAmidSaves, defaultCaps: true},
		{name: "smooth-windows", script: restoresAmidSaves, layout: []int{1, 1}, ranks: 2, even: true, bytes: 20 << 20, defaultCaps: true},
		{name: "smooth-slow-disk", script: backToBack(slowDisk), defaultCaps: true, root: true},
		{name: "smooth-hung-disk", script: hungDiskUnderACap("400ms"), layout: []int{2, 2}, ranks: 4, even: true, memory: 7 << 20, root: true},
		{name: "smooth-hung-disk-cap", script: hungDiskUnderACap("100ms"), layout: []int{2, 2}, ranks: 4, even: true, diskCap: 26 << 20, root: true},
		{name: "smooth-hung-disk-busy", script: hungDiskUnderACap("1ms"), layout: []int{2, 2}, ranks: 4, even: true, bytes: 20 << 20, memory: 100 << 20, diskCap: 450 << 20, linkRate: "10gbit", root: true},
		{name: "smooth-damage", script: damageTiers, defaultCaps: true},
	}
	for i, s := range all {
		s.smooth, s.bytes, s.imageBytes, s.pace, s.longOutage = true, cmp.Or(s.bytes, 3<<20), 512<<20, 400*time.Millisecond, 3*time.Second
		s.linkRate = cmp.Or(s.linkRate, slowLinkRate)
		all[i] = s
		all[i].script = func(r *runner) {
			s.script(r)
			r.expect(r.diskless || holdsCompressed(r), "a compressed chunk on a node's disk", "none")
		}
	}
	return all
}

// restoresAmidSaves starts each run while the buffers that it restores from are still being sent and written.
func restoresAmidSaves(r *runner) {
	warmUp(r)
	for range 12 {
		r.relaunch("--pace", "1ms")
		r.saving()
		r.sleep(r.upTo(100 * time.Millisecond))
	}
	r.recovered()
	r.conclude()
}

// hungDiskUnderACap has two racks, so the node with the hung disk has no third to hand its copies to.
// A job with a short pace offers that disk many files before it is known to hang.
func hungDiskUnderACap(pace string) func(*runner) {
	return func(r *runner) {
		r.relaunch("--pace", pace)
		r.saving()
		stallDisk(r, r.job.nodes[0], time.Hour)
		r.sleep(8 * time.Second)
		for range 3 {
			r.relaunch("--pace", pace)
			r.saving()
		}
		r.heal()
		r.saving()
	}
}

// holdsCompressed guards against a scenario that passes because nothing was compressed.
func holdsCompressed(r *runner) bool {
	for _, node := range r.nodes {
		for _, path := range bundleFiles(r.disk(node)) {
			file, _ := os.ReadFile(path) // it may have been collected just now
			layout, err := bundle.Open(bundle.At(bytes.NewReader(file), int64(len(file))))
			if err != nil {
				continue
			}
			for _, place := range layout.Places {
				if place.Codec != codec.Raw {
					return true
				}
			}
		}
	}
	return false
}
