# doctor-passes-missing-store

Script: `test/privileged/store/doctor-passes-missing-store.sh`. A model found it in 0.5.0, on the real programs. Its trigger: plain use (a typo, or no mount).

**How it showed.** Doctor prints "ok store" for a path that does not exist, and gives 0. The agent refuses to start.

**Cause,** by the finder's reading. ops/doctor/storage.go:93 tries the nearest parent.

**Fix.** None has been tried yet, and the script is expected to fail.
