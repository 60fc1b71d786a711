# A remote shell dropped an argument that begins with #

Script: `test/privileged/launch/hash-argument-dropped.sh`. A model found it in 0.5.0, on the real programs. Its trigger: plain use.

**How it showed.** With `--hosts --shell` (so also under PBS), an argument that begins with `#` is dropped with all that follow. The model runs with other settings, its work is saved, and the status is 0. If the host's shell is bash, `o=~/x` is also expanded.

**Cause,** by the finder's reading. `shellquote.Join` leaves `#` and `=~` bare: internal/launch/remote.go:33.

**Fix.** Every word for a host's shell is put in single quotes. `!` is taken out of them, since csh reads it there too.

**Cost.** None.

**Elsewhere.** The exported settings and the two scripts through which Open MPI starts local ranks use the same function. A rehearsal's quoted words are split by the library that joined them, and by no shell.
