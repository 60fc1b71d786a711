# A job that pauses longer between its renames than after them is ended

Script: slow-second-rename. A model that checked the fixes to watched sets found it.

**How it shows.** A coupled program renames the ocean's file, computes the slower ice, and renames that. Kedge ends it. Release 0.3.0 paired the files rightly.

**Cause.** Its renames come exactly as those of [a program that renames one file once more](renamed-files-mix.md), whose sets would mix two steps.

**It is open.** Nothing that a watcher sees tells the two apart, and mixed steps are worse than a refusal. The program must label its files.

**A fix that was built, and undone.** After two such sets in a row, the rest were paired by the count and saved, and a launch from one needed the user's word. The script passed. But models that
tested it found that pins piled up, that two slow sets stopped a healthy job's relaunch (two-slow-renames-stop-relaunch), and that `kedge export` gave a pair of two steps with
no warning (mispaired-set-exported). A checkpoint that may mix steps reaches every reader of the store, so it is better not saved.

**Letting it run.** Kedge could leave the job running, and save only the files that it exits with, which do belong together. The script would pass, but a long job would then
have no checkpoint, and a crash would send it back to its start. The early end costs three sets.

Closed by [the one rule](../one-rule-for-watched-sets.md) (`slow-second-rename`): several fixed names are refused, and with steps in them, files go together by their label.

Removed with the inference that [the one rule](../one-rule-for-watched-sets.md) replaced: `mispaired-set-exported`, `two-slow-renames-stop-relaunch`.
