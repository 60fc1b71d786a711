# `kedge init` took a purge's remains for an empty place

Script: `test/privileged/store/init-on-lost-store.sh`. A model found it in 0.5.0, on the real programs. Its trigger: ordinary fault, and a mistaken `init`.

**How it showed.** `init` accepts a purge's remains that have only `notice`. The job starts over beside the node's copies.

**Cause,** by the finder's reading. store/setup/setup.go:19; node/agent/connect.go:97 heeds only undrained copies.

**Fix.** `kedge init` refuses a place that has any name which Kedge uses at the top of a store, as a file or as a directory.

**Test.** The script, which fails on 0.5.0.

**Cost.** None.

**Elsewhere.** Agents still accept a new store beside copies that were all durable, since that is how people start afresh (`finished-job-makes-way`).
