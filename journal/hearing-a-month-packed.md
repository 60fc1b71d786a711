# Hearing that a month is packed

A watched model may write a set, pack its month, and empty the file in place, all between two listings. If it packs again when it resumes from that set, it packs an empty file over the month. [The restore asks](bugs/fixed-name-packed-after-its-last-set.md) if the watcher has seen the rows go, but here it sees nothing: `test/e2e/watch/month-emptied-unseen.sh`.

Three programs leave an output that is older than a set and has none of its records. One has emptied it after the set, one before the set, and one has had no row yet. Only the first must be asked about.

## The rule
The harm needs a read, since a packer that does not read the file cannot find it empty. So each watcher listens with fanotify. If another process reads an output after a set was begun, the file is older than the set, has changed since, and has no record of it, the checkpoint says so, and its restore asks. `watched/packers.go` has the listener.

A node that cannot listen, as before Linux 5.13, goes by the file's times, and leaves the read out. It may ask a right program once.

| Other way | Why not |
|---|---|
| Ask whenever such a file has changed | A log with a header and a late first row would stop an unattended job at an early failure. |
| Do not save such a set | A model that writes its sets only at months' ends would never be saved. |
| The order of inotify's writes and reads | A truncation is reported as a write, and the watcher's own reads look like the packer's. |
| The access time | The script's rows, set and packing can fall within one tick of the file system's clock, and so can an innocent new month and its set. A viewer on a login node would count too. |
| A private page, as the library has | The watcher must first have seen the file with rows. |

None of those was built. The kernel merges a process's events on one file, which would have hidden a read behind the file's creation. Events that carry the file's own handle are not merged with those of its directory, so the listener asks for both handles.

## Limits
- A node dates a read by the set's files that it has heard being made. A packer on a node that writes no part of the set, or outside the job, is noticed only if a listing falls between the set and the emptying.
- If one process packs two months while its watcher is frozen throughout, the kernel merges the two reads into the first.
- A viewer on the job's own nodes can make the restore ask, if the output's first record comes after the set. So can the job's own `tail` of a new month, if the old one was emptied just before the set.

A model that had not written the change tried 60 cases, with ten packers such as `tar`, `cp` and a mapping. None lost a month.
