# An output that comes and goes between two listings is never seen

Script: `test/e2e/watch/month-packed-between-listings.sh`. A model found it, as a tester.

**How it shows.** The watcher is stopped while the model begins a month, writes a set and packs the month. The set is saved without that file. After a kill, the model packs the month's last two rows over the whole, with status 0. Release 0.6.0 does the same.

**Cause.** The watcher holds only the outputs that a listing has shown it.

**Why it stayed open.** Afterwards, the directory looks like that of a model which wrote no row before the set. Events from inotify could show the name, and the set could then be refused. But every node would have to listen, and the job's script may run where no watcher does.

**The design that was planned.** Each watcher listens to the outputs' directories with inotify, and reports every output name that left without having been held. No set that was listed by then is saved, and an overflow of the queue counts as such a name. That leaves only writers on machines with no watcher.

**The fix.** Each watcher listens (`watched/departures.go`), and refuses only the sets that were begun during the file's life. It also opens a new output as soon as it hears of it.

**What remains.** One node must have seen the output begin, a file of the set begin, and the output leave, and its queue must not have overflowed. See [observing instead of guessing](../observing-users-files.md).
