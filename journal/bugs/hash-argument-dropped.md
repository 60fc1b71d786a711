# hash-argument-dropped

Script: `test/privileged/launch/hash-argument-dropped.sh`. A model found it in 0.5.0, on the real programs. Its trigger: plain use.

**How it showed.** With `--hosts --shell` (so also under PBS), an argument that begins with `#` is dropped with all that follow. The model runs with other settings, its work is saved, and the status is 0. If the host's shell is bash, `o=~/x` is also expanded.

**Cause,** by the finder's reading. `shellquote.Join` leaves `#` and `=~` bare: internal/launch/remote.go:33.

**Fix.** None has been tried yet, and the script is expected to fail.
