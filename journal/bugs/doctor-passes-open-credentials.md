# doctor-passes-open-credentials

Script: `test/privileged/store/doctor-passes-open-credentials.sh`. A model found it in 0.5.0, on the real programs. Its trigger: plain use.

**How it showed.** After `chmod -R a+rX` on the store, doctor gives 0, and the agent refuses to start.

**Cause,** by the finder's reading. ops/doctor/storage.go:112 drops every error but `ErrOtherKey`.

**Fix.** None has been tried yet, and the script is expected to fail.
