# `kedge verify` and `kedge clean` read an index from the page cache

Script: `test/privileged/store/clean-reads-own-cache.sh`.

A model found it. The class is LOSS, and the trigger is unusual: a byte of a bundle's index rots on the store's device, and the node that checks it still has that page cached.

`verify` reads every copy and mends damage, and `clean` reads the store's copies back before it deletes the nodes' (promise 2).

`verify` says "intact", and both commands exit with 0. On a fresh mount the only checkpoint cannot be restored: "the index does not match its hash". Damage among the chunks is found.

internal/store/directory_read.go:36 bypasses the cache only for reads of 256 KiB or more. By the code, that also leaves out all of a smaller bundle, and the manifests. A check should read directly whatever the length.

**Fix.** Every `Read` of a directory store is direct, whatever its length. The check of a manifest or a log entry uses it too.

**Test.** The script, which fails on 0.5.0. Its set-up once failed under load, when `debugfs` did not find the block. That was not reproduced. The tool reads the mounted device and not its journal, so the script now asks the kernel.

**Cost.** Small reads of one file, as by the Python reader, no longer share a cache. That is reasoned, and not measured.

**Elsewhere.** A test then showed that switching to direct reads cleared `O_NOATIME`, which the patrol needs. `SetDirect` now keeps it.
