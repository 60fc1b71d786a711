# dotdot-deletes-other-directory

Script: `test/privileged/store/dotdot-deletes-other-directory.sh`. A model found it in 0.5.0, on the real programs. Its trigger: plain use (the same) See [dotdot-resets-other-store](dotdot-resets-other-store.md)..

**How it showed.** `kedge files save ../restart` saves another directory, so the model's state is in no checkpoint. `files restore --delete` then deletes a file of the user's there. Both runs give 0.

**Cause,** by the finder's reading. ops/archive/guard.go:31, the same call. See [dotdot-resets-other-store](dotdot-resets-other-store.md).

**Fix.** None has been tried yet, and the script is expected to fail.
