# A month is packed and emptied between two listings

Script: `test/e2e/watch/month-emptied-unseen.sh`. A model found it, as a tester.

**How it showed.** The resumed model packed an empty file over its month, with status 0.

**Cause.** The watcher [noted how each output began](fixed-name-packed-after-its-last-set.md) when it first saw a set, and the month had gone by then.

**Fix.** The watcher [hears the packer's read](../hearing-a-month-packed.md), and the restore asks for the month before the program can start. The script is unchanged.
