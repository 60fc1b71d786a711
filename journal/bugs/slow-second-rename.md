# A job that paused longer between its renames than after them was ended

Scripts: review/slow-second-rename and review/paired-pins-pile-up. A model that checked the fixes to watched sets found it.

**How it showed.** A coupled program renamed the ocean's file, computed the slower ice, and renamed that. Kedge ended it. Release 0.3.0 paired the files rightly.

**Cause.** Its renames come exactly as those of [a program that renames one file once more](renamed-files-mix.md), whose sets would mix two steps.

**Fix.** Nothing that a watcher sees tells the two apart, but only a resume can do harm. So after two such sets in a row, the rest are paired by the count and saved, the
checkpoint before is pinned, and the log says so. A launch from one stops with 70, before it touches a file, unless some checkpoint has a pin with the note `paired`.
Later records remember that answer. What the program leaves when it exits with 0 is in no doubt.

The pin and the line come once in a job. At first they came whenever the pauses changed, which a model that tested the fix found to pile pins up.

The switch is a pin that the user adds, since the first such checkpoint may have none before it to hold. A pin of Kedge's own that a crash cut short would give status 11.

**Test.** The scripts, `TestFilesThatOnlyTheCountPairsNeedTheUsersWordOnce`, and `TestRenamedFilesArePairedOnlyIfThePausesAgree`, which now demands the doubt where it demanded the job's end.

**Cost.** Such a program loses its first two sets, and needs one command before its first resume. One that does mix its steps gets a line in the log at its third set,
and is stopped only at its next launch. Records gain `counted`, `asked` and `paired`.
