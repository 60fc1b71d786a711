# both-manifests-unreadable

Script: `test/privileged/store/both-manifests-unreadable.sh`. A model found it in 0.5.0, on the real programs. Its trigger: ordinary fault.

**How it showed.** An old pin's unreadable manifests stop every allocation, and its `unpin` fails too.

**Cause,** by the finder's reading. control/epoch/claim.go:214.

**Fix.** None has been tried yet, and the script is expected to fail.
