# A thawed watcher moved the live launch's set aside

Script: `test/privileged/watch/thawed-watcher-moves-one.sh`. A model found it in 0.5.0, on the real programs. Its trigger: unusual (a freeze in a short window).

**How it showed.** A thawed watcher moves the live launch's last set aside. The job ends with 0 and says that it finished, but only the set before is durable. The file is left in a `kedge-aside` directory.

**Cause,** by the finder's reading. internal/launch/watched/aside.go:20-28: a look, and then a rename. The live watcher also forgets a last set that has vanished.

**Fix.** A watcher moves files into a directory with a provisional name, which a later launch renames before its program starts. The thawed watcher's rename then has no target.
