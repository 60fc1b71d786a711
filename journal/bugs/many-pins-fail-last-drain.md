# Very many pins fail the last drain

Script: `test/privileged/pins/many-pins-fail-last-drain.sh`, which is expected to fail. A model found it.

**How it shows.** Each pin costs every start and every last drain about two operations of the store. Once that passes `--node-wait`, a finished job whose checkpoints are all durable ends with 1. With more pins it gives up before its launch. By default that takes about 3,000 pins at 100 ms an operation.

**Cause.** The leader reads manifests and looks at pins eight at a time, and `kedge run` takes neither for progress.

**Fix.** None has been tried yet. This one is proposed. Count finished looks as progress, and do more at once.
