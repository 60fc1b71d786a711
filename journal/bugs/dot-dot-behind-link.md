# dot-dot-behind-link

Script: `test/privileged/store/dot-dot-behind-link.sh`. A model found it in 0.5.0, on the real programs. Its trigger: plain use.

**How it showed.** In a working directory that was entered through a symbolic link, `kedge files restore` and `save ../restart` work on a directory beside the link, and the model on the real one. The save is confirmed and durable, but has none of the round's work, and the next restore deletes that work. All runs give 0.

**Cause,** by the finder's reading. `filepath.Abs` joins `$PWD` and drops `..` by its text: internal/ops/archive/guard.go (`locate`).

**Fix.** None has been tried yet, and the script is expected to fail.
