# A rehearsal credited the resumed job with the killed one's files

Script: rehearse-kill-after-end. A model that tested the launcher found it.

**How it showed.** A watched model wrote no history after a resume. With only three sets, the verdict was EXACT.

**Cause.** Only the watcher waits for the kill. The program had run to its end, and its files were still there when the runs were compared.

**Fix.** The rehearsal notes every file's time at the kill. An output from after the restored checkpoint that the resumed job does not write again gives status 22.
One is excused if it is older than the next set and the resumed job continues its series, since many programs write history just after a restart file.
Requiring a living program at the kill was the other design. It would make the verdict on a short, correct job depend on a race, and would miss a program that lingers after its last output.

**Tests.** `TestExactNeedsEachFact`, and the script, which fails on 0.3.0. **Cost.** A correct job whose only output of a kind directly follows the restored checkpoint gets 22.
