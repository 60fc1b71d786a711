# A month that another machine packs and empties is packed again, empty

Script: `test/e2e/watch/month-emptied-elsewhere.sh`. A model found it, and it was long listed as a mistake that Kedge cannot notice.

**How it showed.** The set, the packing and the emptying fall between two listings. A resume from that set packs an empty file over the month, with status 0.

**Cause.** The watcher [hears a packer](../hearing-a-month-packed.md) only on a node that also writes part of the set.

**Why it is open.** One job has its month packed and emptied just before the set, and does not pack it again when it resumes. Another has that done just after the set, and does. If another machine does the packing, each node hears the same events, and the next listing finds the same set and the same file, whose time is that of the new month's first row. The first job needs an empty file, and the second needs rows that no spare has. To ask at every such restore would stop the first for a person each month.
