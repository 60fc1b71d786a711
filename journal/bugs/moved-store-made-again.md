# `kedge run` made a directory where the store had been

Script: `test/privileged/store/moved-store-made-again.sh`. A model found it in 0.5.0, on the real programs. Its trigger: unusual.

**How it showed.** The store is moved aside during a hand-over. The new `kedge run` makes a directory at its path, with a `notice`, so a `mv` back would put the store inside that.

**Cause,** by the finder's reading. launch/poster.go:35 opens a handle that has never seen the root, and store/directory_write.go:139 then makes the root.

**Fix.** A notice is posted only to a place that `setup.Check` takes for a store.

**Test.** The script, which fails on 0.5.0.

**Cost.** One listing for each notice.

**Elsewhere.** That also keeps it out of a bare mount point.
