# `kedge doctor` passed a moved store that the agent then refused

Script: `test/privileged/store/doctor-passes-moved-store.sh`.

**Found by** a model, as a tester.

**Class.** It is WRONG. The trigger is plain use, after an allocation has ended ahead of its store.

**Promise.** The changelog says that `kedge doctor --store` fails for a store that agents would refuse.

**How it shows.** The store is moved while the nodes have a save that it lacks. With the agent's own `--dir`, doctor exits with 0. The agent then refuses to start, so the job loses its place in the queue.

**Cause.** `admission` in internal/ops/doctor/storage.go makes all of the checks of `Agent.identify` except `setup.CheckOrphans`.

**Release 0.5.0.** It does not have this bug, since its agents did not refuse.

**Suggested fix.** Have doctor and the agent call one function, with the homes that are found under `--dir`.

**Fix.** Doctor calls the agent's own check on the directories under `--dir`. It leaves out a store so old that its log has no identity, since settling that takes a write.

**Test.** The script, which failed before the fix.

**Cost.** None.
