# No set was saved while the ice melted

Script: `test/e2e/watch/melting-ice-never-saved.sh`. A model found it in 0.7.0, on the real programs, in plain use.

**How it showed.** Each set had one more tile whose thickness was masked everywhere. None after the first was saved, the job was not ended, and a crash at the set 30 went back to the set 1.

**Cause.** A set with fewer filled variables waited for another with exactly as many, and that wait never counted against the job.

**Fix.** Such a set is copied, and saved unless the next one has more values again. See [the rules for sets](../no-set-unsaved-in-silence.md).

**Cost.** With `--done`, such a set waits for the next. A dead writer goes unnoticed if the next set has lost as many variables.
