# dotdot-resets-other-store

Script: `test/privileged/store/dotdot-resets-other-store.sh`. A model found it in 0.5.0, on the real programs. Its trigger: plain use (a working directory reached by a link).

**How it showed.** `kedge reset --store ../store --yes` deletes every checkpoint and pin of another job, and leaves the store that `ls ../store` shows. Status 0.

**Cause,** by the finder's reading. store/name.go:63: `filepath.Abs` takes `..` off the shell's `$PWD`, and not as the kernel does. base/config/config.go:61 does the same.

**Fix.** None has been tried yet, and the script is expected to fail.
