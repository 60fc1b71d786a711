# A job ended with 0 though a month of its rule was lost

Script: `lost-month-gives-0`. A model found it.

**How it showed.** A purge took a file of a checkpoint that the rule names. The leader listed it as lost, and yet `kedge drain --wait` and `kedge run` gave 0 and said nothing.

**Cause.** Only what the store had never had counted as owed. One that was marked lost before it got there was not even kept in the list.

**Fix.** A lost checkpoint that the rule names by its step stays listed and owed, until it is found, made again or given up with `kedge unpin`. An unread one goes by [the step in the store log](purged-plain-checkpoint-fails-job.md). The last drain also waits for such a checkpoint's bad files to be written again, if the nodes can.

**Test.** The script, and `TestALostMonthIsNamedUntilItIsGivenUp`.

**Cost.** A job with such a loss fails until someone gives the checkpoint up. The last drain does not look at every month anew, as it does at every pin, so it knows only what the patrol or a verify has found.
