# watch-time-takes-tile-and-prunes

Script: `test/privileged/watch/watch-time-takes-tile-and-prunes.sh`. A model found it in 0.5.0, on the real programs. Its trigger: plain use (a pattern that forgets the tiles).

**How it showed.** With the manual's `ocn.{time}.nc` and `--prune`, the tiles `ocn.DATE.000N.nc` count as four sets. One is saved, three are deleted, and the status is 0. The run's only restart is gone.

**Cause,** by the finder's reading. `{time}` takes any further numbers (watched/pattern.go:40). Only `{time}*` is refused (watched/forms.go:25).

**Fix.** None has been tried yet, and the script is expected to fail.
