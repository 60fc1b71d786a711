package doctor

import "halyard.example/kedge/internal/base/medium"

// mount checks a store's file system against docs/reference/store.md, for what a trial on one node cannot show.
func mount(kind string, options map[string]string) (found []Finding) {
	const check = "store mount"
	switch kind {
	case "nfs", "nfs4":
		if cache := options["lookupcache"]; cache != "pos" && cache != "none" { // as the kernel spells them
			found = append(found, warn(check, "this NFS client remembers missing names, so it may not see another node's file for a minute", "have it mounted with lookupcache=positive"))
		}
		if _, stale := options["nocto"]; stale {
			found = append(found, warn(check, "this NFS client does not ask the server when it opens a file or directory", "have it mounted without nocto"))
		}
		if found == nil {
			found = append(found, ok(check, "NFS has the options that a store needs"))
		}
	case medium.DAOS:
		found = append(found, warn(check, "DAOS does not show its settings, and by default it caches names and replaces a file in two steps",
			"make sure that the container is in balanced mode, and that dfuse has --disable-caching"))
	case "fuse.glusterfs":
		found = append(found, ok(check, "GlusterFS does not show a client its cluster.rsync-hash-regex, which must have its default"))
	}
	return found
}
