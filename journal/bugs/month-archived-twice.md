# A month that is packed again is archived twice

Script: `test/e2e/watch/month-archived-twice.sh`, which is open.

**Cause.** Kedge learns that a model [packs its month again](fixed-name-packed-after-its-last-set.md) by letting it pack an empty file, and then launches it with the month. That is harmless if each packing replaces the last. A model that appends to an archive, or takes the next free number, keeps all three. No row is lost.

**Why it is open.** Such a model would archive the month twice at any restart from that set, even with no Kedge. The archive is no output, so Kedge neither knows its name nor takes it back. To ask before the first launch, or to stop after it, would make every model with a fixed name wait for a person, and `month-on-trial.sh` and `fixed-name-packed-after-its-last-set.sh` show that those are right today. Neither was built.

**The two programs.** One runs `gzip <hist.txt >archive/1.gz`, and the other takes the next free number. At their first month both make the same calls on the same names, and both pack again when they resume. The first needs its month back. The second is wrong with the month, which it archives twice, and without it, when it archives an empty one. It is right only if its archive is taken back too, and no pattern names that.
