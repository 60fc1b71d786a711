# `kedge doctor` passed credentials that agents refuse

Script: `test/privileged/store/doctor-passes-open-credentials.sh`. A model found it in 0.5.0, on the real programs. Its trigger: plain use.

**How it showed.** After `chmod -R a+rX` on the store, doctor gives 0, and the agent refuses to start.

**Cause,** by the finder's reading. ops/doctor/storage.go:112 drops every error but `ErrOtherKey`.

**Fix.** `kedge doctor` calls the agent's own checks: `setup.CheckForAgent`, and those of the credentials and of the owner of `--dir`.

**Test.** The script, which fails on 0.5.0.

**Cost.** None.

**Elsewhere.** It also fails for a log that does not match the data.
