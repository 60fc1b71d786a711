# A model that rewrites its log's title and closes the file loses a launch's work

A model wrote its script for what [a fix](rewritten-title-stops-all-saves.md) had left. It was a regression from [the primer](../priming-a-launchs-file.md).

**How it showed.** Each checkpoint of the first resumed launch was refused. A model that only warns of that computed to its end, and the job gave up with 70.

**Cause.** A model that trims the file which it finds leaves the same bytes, so the launch must be refused. But the refusal counted on the program to exit.

**Fix.** The rank [tells `kedge run`](../priming-a-launchs-file.md#telling-kedge-run), which ends that launch and starts the next.

**Cost** (reasoned). One launch, up to its first save and at most 5 s more, once for each output.

**Tests.** `reopened-title-stops-all-saves.sh` has a model that ends first, and `refused-title-wastes-launch.sh` one that must be ended. Both are in `test/privileged/outputs`, and failed before the fix.
