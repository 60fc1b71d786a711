# The nodes dropped the good copies of a month that had rotted in the store

Script: `rotten-month-loses-good-copies`. A model found it.

**How it showed.** A byte of a checkpoint that the rule names rotted while the nodes still had it. They dropped their copies, and it stayed listed as durable. A pin was mended in the same case.

**Cause.** Only pins were read back.

**Fix.** `Collector.ReadsBack` says which checkpoints are read back: pins, and those that the rule names by their steps. The gate, the keepers and the release of nodes all ask it.

Read-backs take as long as drains, so several may be waiting when the store goes down. None can end then, and their copies would stop all saves. So if room is short in an outage, and they are already down to one copy, the oldest of the rule's goes on the look at its files alone, as all did before. An event names it. A pin never goes so.

**Test.** The script, `TestSavesGoOnInAnOutageWithThreeReadBacksWaiting`, and the simulation's `TestMonthsOutliveRot`, which catches the plants `month-goes-unread` and `read-back-believed`.

**Cost.** Each such checkpoint is read once as well as written, and keeps one copy on the nodes until then. A rule that names nearly every checkpoint so halves the rate at which a busy store takes them.
