# A C stream of --output gets its header again at each launch

Script: `test/privileged/outputs/c-stream-repeats-header.sh`. A model wrote it as part of `closed-pipe-is-accepted.sh`.

It is [the same bug as Python's](given-output-repeats-header.md), by `ftell`. The file now gets [a primer](../priming-a-launchs-file.md). A C stream remembers its offset, so the restore also seeks each stream to the end. The script failed before that.

**Since 0.6.0.** [A seed](../seeding-a-launchs-file.md) has replaced the primer.
