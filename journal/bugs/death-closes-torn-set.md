# A rank's death closed a torn set, which was then saved

Script: `death-closes-torn-set.sh`. A model had [found it](done-file-not-awaited.md), and left it to the manual. The script ended with 0 and a sum of 15 in place of 121.

**Cause.** A preallocated set was still open when the next was begun. After the death it had its full size, a later label and no writer.

| Idea | Verdict |
|---|---|
| Refuse two sets that are open at once | Python's `f = open(next)` does that, rightly. A poll would also miss it. |
| Count a close only if its writer is still alive | A poll cannot name the writer, and `cp` or `gzip` rightly exits at once. |
| Make every set wait for two later ones | Every job would lose another interval. |
| Make only the sets that overlapped wait, until their part begins one more | Chosen. A dead rank begins none. |

Each node learns the order of its own opens and closes from inotify, which queues them, so a slow watcher judges alike. The order can only delay a save. A later write is not taken as a sign of life, since a dying program flushes its buffers.
A file that was made and not yet closed counts too, because a dying process leaves `/proc` before its files are closed. If the queue overflows, every set waits for one more.

**Limits.** A set's own directory is joined when this node's watcher hears of it. If another node made it on a network file system, that is only once a file is seen open in it, so a death before that look is missed.
So is one whose watcher stood still from the directory's making until the death. Ranks that share a node and have no `{rank}` count as one. NFS and Lustre were not tried.

A set that is opened again for writing after the next was begun also waits, if it has not been saved: its close looks the same. If it has been, the events come too late, since the checkpoint is committed.
Only making every set wait would help, and by just one interval. Such a program breaks the manual's rule, and needs `--done`.

**Since then,** every set without `--done` or a check of its contents [waits for two later ones](../committing-a-set-late.md), and nothing follows the order of opens and closes. The script has the same trigger.
