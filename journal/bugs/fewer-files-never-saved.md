# Sets with ever fewer files were never saved

Script: `test/e2e/watch/fewer-files-never-saved.sh`. A model found it in 0.7.0, on the real programs, in plain use.

**How it showed.** Each set had a file fewer than the last, under a command as `--check`. Nothing was saved or said, and a crash started the job over.

**Cause.** A set was finished only once a later one had as many files, and an unfinished set had no objection that could be counted.

**Fix.** A command answers for the number of files. Any set that three later ones have passed counts towards the limit. See [the rules for sets](../no-set-unsaved-in-silence.md). `TestASetThatThreeLaterOnesHavePassedCounts` shows the second half.

**Cost.** While the number falls, and several ranks share the pattern, a set is saved one interval later, and the command also runs on the later sets.
