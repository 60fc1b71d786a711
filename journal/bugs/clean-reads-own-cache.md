# `kedge verify` and `kedge clean` read a file's index from the page cache, and the last good copy is deleted

Script: `test/privileged/store/clean-reads-own-cache.sh`.

A model found it. The class is LOSS, and the trigger is unusual: a byte of a bundle's index rots on the store's device, and the node that checks it still has that page cached.

`verify` reads every copy and mends damage, and `clean` reads the store's copies back before it deletes the nodes' (promise 2).

`verify` says "intact", and both commands exit with 0. On a fresh mount the only checkpoint cannot be restored: "the index does not match its hash". Damage among the chunks is found.

internal/store/directory_read.go:36 bypasses the cache only for reads of 256 KiB or more. By the code, that also leaves out all of a smaller bundle, and the manifests. A check should read directly whatever the length.

**Fix.** None has been tried yet, and the script is expected to fail.
