# moved-store-made-again

Script: `test/privileged/store/moved-store-made-again.sh`. A model found it in 0.5.0, on the real programs. Its trigger: unusual.

**How it showed.** The store is moved aside during a hand-over. The new `kedge run` makes a directory at its path, with a `notice`, so a `mv` back would put the store inside that.

**Cause,** by the finder's reading. launch/poster.go:35 opens a handle that has never seen the root, and store/directory_write.go:139 then makes the root.

**Fix.** None has been tried yet, and the script is expected to fail.
