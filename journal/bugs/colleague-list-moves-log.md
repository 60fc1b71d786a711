# colleague-list-moves-log

Script: `test/privileged/access/colleague-list-moves-log.sh`. A model found it in 0.5.0, on the real programs. Its trigger: unusual.

**How it showed.** In a store that is open to the group, which Kedge accepts, a colleague adds `outputs-0/` with links. The owner's `kedge run` moves every file that they name, here the store's whole log, and the job fails.

**Cause,** by the finder's reading. internal/launch/outputs/register.go:53-57 believes any `outputs-*`; `topDirs` in internal/store/private.go omits them.

**Fix.** None has been tried yet, and the script is expected to fail.
