# A negative time never matched

Script: `test/privileged/watch/watch-negative-time-never-matches.sh`. A model found it in 0.5.0, on the real programs. Its trigger: unusual.

**How it showed.** `ice_{time}.nc` never matches `ice_-300.nc`. The job has no checkpoint, and ends with 0 and a notice.

**Cause,** by the finder's reading. watched/pattern.go:40.

**Fix.** `{time}` takes a sign, except straight after a `*`, whose dash that has always been.
