# A slot with an earlier time was dropped

Script: slot-time-steps-back. A model that followed up other testers' leads found it.

**How it showed.** The files' clock went back before the last set. It was not saved, and the job exited with 0.

**Cause.** Any write to the other slot with an earlier time was taken for late news of the turn before.

**Fix.** Late news has one source: a listing that straddles the change of slots. So it must come by the next listing, and lie between that file's last
time and the new slot's. Equal times now count as late too; they had begun a turn that never was.

**Test.** The script and `TestOnlyTheEndOfATurnIsLateNews`.

**Cost.** None.
