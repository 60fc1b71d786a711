# A rounded record that comes again with other bytes is kept twice

Script: `test/privileged/watch/watch-rounded-record-differs.sh`. A model found it, on the real programs. It is [the lone rounded record](watch-lone-record-rounded.md), with the launch's number in each row.

**Tried, and undone.** Any first record with the set's label was taken for the saved one, written again. But a model that logs a note as it resumes does the same, and [lost a saved row](watch-resume-row-costs-saved-row.md).

**Why it stayed open in 0.6.0.** The two write the same labels in the same order, so a refusal would stop that model too. Keeping both records loses nothing.

A second model weighed two more signs, and built neither. One is that the two records differ only in their numbers, but so does the starting state that a model logs as it resumes. The other is that the saved record was written after its set, but `watch-logs-after-its-set.sh` does that with a row which must stay. A model with both habits would lose a row.

**Fix.** Kedge [asks](../watched-outputs-by-rule.md#a-repeated-time). The resumed launch is refused before it saves, and the script then gives `--output-again cut`.
