# Trimming the watcher

The aim for `internal/launch/watched` was about 3,000 source lines, and it had 4,634. A model read it whole, for what [the rule](one-rule-for-watched-sets.md) had made needless, and for what the
repository has elsewhere. No behaviour in a test or the manual was to change. **That saved 26 lines, so the aim is missed.** Two fixes added 4, which makes 4,612.

## What was changed and counted

| Change | Lines saved | Outcome |
|---|---|---|
| Take a process's open files from `leftovers` | 8 | Kept. That package gained a function, so the tree is no smaller, but has the logic once. |
| Take the list of processes from there too | 20 | Undone. It also reads each `stat` file. A look took 36 to 38 ms and not 14 to 17, in three alternating runs with about 650 processes, and each save takes two or more. Commit 013fab75 has it. |
| Drop the order `suggest`, whose answer `check` includes | 8 | Kept |
| One copy of the scratch files' owner, and one function for their names | 4 | Kept |
| One way to resolve a file's directory, for pruning and for reads | 3 | Kept |
| Drop a look at the fence that each change makes again | 3 | Kept |
| One reader for an export's record | −4 | Undone, since its three callers each treat errors in their own way. |

A search for four or more repeated lines paired the package with others only in lists of imports and of durations.

## What was switched off

These parts are not the rule itself, so each was disabled in a scratch build.

| Part | Lines | Without it |
|---|---|---|
| The start note | 199 | `torn-first-set` starts from a torn set, and ends with 0 and a wrong result. |
| Labels that fall or repeat | 121 | `labels-go-down` and `numbered-slots-run-unprotected` end with 0, with their last sets unsaved. |
| Running sums of outputs | 52 | `watched-output-middle` ends with 0, and with rows of two runs. |
| Edited exports | 34 | `TestAnEditedExportIsPutBackWholeOrRefused` fails. |
| The fence | 33 | `TestAThawedWatcherLeavesALaterLaunchsFilesAlone` fails. The script `thawed-watcher-cuts` still passed, so it does not guard this. |
| Whether a restored set was read | 124 | `resumed-set-marked`, the one script tried, passed. The part stays, since the manual promises its pin, and a rehearsal's verdict uses it. |

Together they have 563 lines, so even a package with none of them would have about 4,000.

## What was only read

| Candidate | Why it stays |
|---|---|
| Bare lengths, `.kedge-first.json`, and scratch files with no owner | They looked like dead code, but 0.2.0 wrote all three. |
| `model.read` in the record | It looked like a rest of the inference, but a rehearsal reads it. |
| `legacy.go`, 80 lines | What 0.4.0 saved with pointers or in doubt must restore or be refused. |
| Lengths in the start note, in place of a cut by records | Such a cut would keep a header and the record of step 0, which the program writes again. The judging is already shared, in `firststart`. |
| `procfs` for mappings | It joins a path's words with single spaces, so it would miss a mapped file with two in its name. |
| One walk for listing, pruning and restoring | They differ in whether a link is a directory, and whether a file counts for each pattern. Pruning would delete the user's links. |
| `vfs` | The package already syncs through it. A restore needs `os.Root`, which it lacks. |
| The cache of verdicts, and the outputs' cursors | Without them, each retry would run `--check` again, and each set would read the whole output. |

The first guess was that much of the inference was left. None was found outside `legacy.go`. To come near 3,000, features must go, such as the fixed name,
`--output` or node-local files, and the recipes use all three.

## A second reading, at 6,761 lines

The fixes since release 0.5.0 added about 2,000 lines. A model read most of the package again, for older cases that the new rules had made needless. It switched none off, and deleted nothing.

| Candidate | The newer rule | Why it stays |
|---|---|---|
| The start notes | The input is recorded in the store. | Only they say who made a change, and how long each output was. |
| Whether a restored set was read | Each launch without a step pins its start. | Most of those pins are taken back. The sign decides which one stays for good. |
| Sets that overlap | A saved set that changes ends the job. | A set that a death has torn never changes again. |
| The digits of a label | A restored output is on trial. | They refuse before the first save. The trial notices only a row that comes again with the same bytes. |
| Labels that fall | The same pins. | A job whose labels fall saves nothing, so no pin is made. |
