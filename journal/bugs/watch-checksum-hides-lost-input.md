# A model that reads its own sets still starts cold after its input was moved aside

Script: `test/privileged/watch/watch-checksum-hides-lost-input.sh`.

A model found it, on c0ce60d0. The class is WRONG, and the trigger is an ordinary fault. It is no regression: 0.5.0 fails too, and its manual says to bring input only between runs.

This is watch-input-during-launch with an `md5sum` of each new set. The job ends with 0, and its result is 1020, not 5020.

`checkRemade` in `internal/launch/watched/start.go` now lets any launch pass that reads its own first set. That is the price of mending watch-read-back-bars-relaunch.

**Still open.** Each launch makes and reads the same files as in [a sound job](watch-own-checksum-bars-relaunch.md), so the watcher cannot tell the two apart. Refusing both was tried, and stopped jobs that keep the contract. This one breaks it, since it brings its input during a run.
