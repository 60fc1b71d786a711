# Independent trials after 0.7.0

**The question.** Does the rate at which new bugs are found fall? Each trial was made by a model that had written none of the code, on the unchanged programs, with a control for each find. Every find has a file in [bugs/](bugs/). The classes are the finders' own.

## Trials of release 0.7.0

Each had an hour, and stopped after 45 to 55 minutes. They were told to leave the 147 known cases alone.

| Part | Loss | Wrong answer | Crash | Other promise |
|---|---|---|---|---|
| The core, with 22 records under faults | 1 | 1 | 0 | 4 |
| VeloC, Go, Fortran and the C library | 2 | 5 | 2 | 4 |
| The operator's tools | 3 | 3 | 0 | 5 |

Of the 22 records, 16 were clean, one showed a find, and their maker traced five to the checker or to faults beyond the promises. All other finds came from reading the code behind a promise, and trying two ordinary events together. Nobody checked NFS, Lustre, the MPIs, userfaultfd or cgroups against their sources.

## Trials of the fixes

Each had 10 to 25 minutes, read the changes in one part, and ran each find on 0.7.0 too.

| Part | Finds | Regressions among them | Losses among them |
|---|---|---|---|
| Watched programs | 6 | 5 | 1 |
| The launcher, access and typed input | 7 | 3 | 2 |
| The core and keepers, with 11 records | 3 | 3 | 0 |
| Clients and rehearsals | 11 | 6 | 1 |
| Archives and legs | 9 | 8 | 0 |

**The rate has not fallen.** About 130 fixes brought 25 regressions, and the scripts of the original bugs showed none of them. Most had one shape: a fix made Kedge stricter, and refused a right program that looked like the wrong one. The fixes that only changed who waits for whom, in the core, bred the fewest. Those that judge a user's files or steps bred the most.

## Trials of the fixes of those finds

Each had about 20 minutes, of which it could run programs for ten.

| Part | Finds | Regressions among them | Losses among them |
|---|---|---|---|
| Clients and watched programs | 6 | 3 | 1 |
| Rehearsals | 10 | 8 | 0 |
| Legs, pins and slow manifests | 5 | 5 | 0 |

The 36 fixes thus had 21 finds beside them, of which 16 were regressions. That is a higher rate for each fix than before. Three places gave most of them, and each guesses at something that it is not told: which of a watched job's files are results, whether a NetCDF file with no record is an empty list, and whether a slow manifest is lost. In the first, using what the user has already said with `--compare` mended four finds at once. The full CI found one more regression, in an upgrade from release 0.3.0.

**What follows.** The fixes of these 21 finds have had no trial. The launcher's and the keepers' second fixes have had none either.

## Trials of the work on speed, waits and endings

Each had 10 to 45 minutes. Three of them shared most of that time with the CI, and could then run little.

| Part | Finds | Regressions among them | Losses among them |
|---|---|---|---|
| Clients, outputs and watched programs | 9 | 5 | 2 |
| How a run ends, and the agents' wind-up | 4 | 1 | 0 |
| The store's slots, elections, hedges and the march, with one record | 1 | 1 | 0 |
| Slurm's guards, and the release of donors and leavers | 8 | 6 | 0 |

Three fixes were taken out again, since each had removed a refusal and let in something worse: a loss, or a right job that could not resume. All eight finds of the last trial were in guards and halts, where a process that knows less than `kedge run` must decide as it would.

The fixes of these 22 finds have had no trial. Four more records were spoiled by a full disk, so only one has judged the new core against the promises.
