# `{time}` took tiles for sets, and `--prune` deleted them

Script: `test/privileged/watch/watch-time-takes-tile-and-prunes.sh`. A model found it in 0.5.0, on the real programs. Its trigger: plain use (a pattern that forgets the tiles).

**How it showed.** With the manual's `ocn.{time}.nc` and `--prune`, the tiles `ocn.DATE.000N.nc` count as four sets. One is saved, three are deleted, and the status is 0. The run's only restart is gone.

**Cause,** by the finder's reading. `{time}` takes any further numbers (watched/pattern.go:40). Only `{time}*` is refused (watched/forms.go:25).

**Fix.** Two labels that count up by one, in a last field that no calendar or clock has, end the job before anything is saved, moved or pruned. A stricter grammar for `{time}` was turned down: `2030-01-01_1200` is a fair time, and a name that stops matching leaves a job unprotected. Two-digit tiles after a bare date still read as hours, and tiles after a short number as decimals.
