# `kedge doctor` passed a store that is not there

Script: `test/privileged/store/doctor-passes-missing-store.sh`. A model found it in 0.5.0, on the real programs. Its trigger: plain use (a typo, or no mount).

**How it showed.** Doctor prints "ok store" for a path that does not exist, and gives 0. The agent refuses to start.

**Cause,** by the finder's reading. ops/doctor/storage.go:93 tries the nearest parent.

**Fix.** `kedge doctor` calls the agent's own checks: `setup.CheckForAgent`, and those of the credentials and of the owner of `--dir`.

**Test.** The script, which fails on 0.5.0.

**Cost.** `kedge init` has to come before `kedge doctor --store`.

**Elsewhere.** It still measures the nearest directory that exists.
