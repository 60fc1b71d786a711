# A time with too few digits gave a doubled row

Script: `rounded-log-doubles-row.sh`, with `TestRecordsWithTooFewDigitsAreNotParted`. A model had [found it](watch-mistakes-went-unnoticed.md), and left it to the manual. The rows of 2.02 and 2.04, printed as `2.0`, came twice after a restore of the set `2.00`.

**Fix.** The records beside a cut say whether it is sure. A set is passed over, and three such end the job, if

- several records have the last time before the cut, and the set's label is within one of their last digit; or
- the records have fewer digits than the label, and one is so near that it could lie on either side.

The finest of the three labels beside the cut counts as the output's precision, since `%g` prints 5.00 as `5`. Steps are exact, unless they are printed as in `1e+06`.

**Cost.** Some right jobs look the same, and are refused with the rest: one with several rows for each time needs a narrower mark, and one that logs `5.0` beside `r_5.000` needs more digits.

**What no observer can see.** If label and record are rounded alike, and the only record of 5.0 is a later step's, the files are those of a right program. A rehearsal finds that.
