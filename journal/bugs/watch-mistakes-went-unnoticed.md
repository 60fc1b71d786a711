# Eight mistakes with `--watch` went unnoticed

A model that had not written [the rule](../one-rule-for-watched-sets.md) found these by reading it for what users type. No release had them. Each test failed before its fix, but for the two rows of `TestARefusalNamesTheFormToUse`, which were written with theirs.

| The mistake | What happened | Fix | Test |
|---|---|---|---|
| `--check ./check.sh`, with no `"$@"` | The script got no files, so a loop over them would pass any set. | A command that uses no argument is refused. That also catches `--check netCDF`. | `TestARefusalNamesTheFormToUse` |
| A header such as `4000 atoms` matches the mark. | The search stopped there, so every restore would cut all rows. | The search goes on to the file's end, and finds the fall before the save. It now reads each byte about twice. | `TestARecordOutOfOrderCostsNoRows` |
| With `--output-flushed`, the mark matches nothing. | The cut was the file's end, an interval too late, so rows were doubled. | New lines with no record among them count only for sets that were begun after them. A header costs one set. | `TestAFlushedOutputWhoseMarkMatchesNothingIsNotCutAtItsEnd` |
| The name has `0.3`, and the log `0.30000000000000004`. | The set's own row was cut. | A set is passed over if the next record rounds to its label, and none has the label itself. | `TestARoundedLabelCostsNoRow` |
| `{step}` stands for slots that are numbered. | No later label came, so the job ran unprotected and ended with 0. | Writing a finished set again counts as a falling label. | `numbered-slots-run-unprotected` |
| The mark is `{step}`, and the log has `1.5e+01`. | That was step 1, so with `--output-flushed` the cut came too late. | The whole number is read. A fraction is refused. | `TestAStepWithAnExponentIsReadWhole` |
| With `--prune`, later sets link to a mesh in the first. | The mesh was deleted. With a `--check`, the job ended with 0, and its last set had a dangling link. | A set stays if a later set's link leads into or through it. | `TestPruningSparesSetsThatLaterOnesLinkTo` |
| The program stops writing one pattern. | The job ran unprotected, with one line in its log. | Such labels count as unsaved, like those that lack a rank. | `TestLabelsThatLackAPatternAreUnsavedSets` |

**Not taken.** Adding `"$@"` to a command would break `for f; do ...; done`, and pipelines. Comparing times to 12 digits would save the rounded set, but it is a threshold.

**The last fix must spare OpenFOAM**, whose function objects write any number of time directories between two of the solver's. The patterns themselves tell the cases apart: `{time}/phi*` lies within `{time}`,
so it can only be there to choose labels. Before, 17 such directories ahead of the first set would have ended a right job, which was [openfoam-late-first-set](openfoam-late-first-set.md) in a new form.

**Cost.** A job with exact, short labels and no record at its sets, such as the set `0.1` between records of `0.0987` and `0.1032`, is ended too. Its user must add a record or some digits.

**Not closed.** A log with fewer digits than its steps need still gets rows twice. A job that reuses two numbered names and ends within a minute is not caught.

**Too few digits cannot be refused exactly.** Two records with one label are right for a log with a row for each rank or probe, and a lone record of 5.02 that reads `5.0` has no twin.
A record with the restored label, after a restore, does show a doubled row. But that comes only after the first failure, and would bar every relaunch of a program that logs the step that it starts from.
Such logs were [refused later](rounded-log-doubles-row.md), with some right ones. `rounded-log-fails-rehearsal` shows that a rehearsal fails for such a log, and passes once it has the digits.

**It came back** for a program that rewrote a name before the watcher's first look: `quick-slots-run-unprotected.sh`. CI met that once. The set then seemed to have been open when the next was begun,
and the inspection gave up on it before it had noted the file by which rewrites are counted. It now notes that file first.
