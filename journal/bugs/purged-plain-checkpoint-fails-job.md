# A purged checkpoint that was no month failed every later run

Script: `purged-plain-checkpoint-fails-job`. A model found it, in the fix of [lost-month-gives-0](lost-month-gives-0.md). No release had it.

**How it showed.** The rule kept every hundredth step, and the directory of step 110 was removed. Each later run that finished gave 7.

**Cause.** Only the manifest had the step, and a checkpoint without one counted as a lost month.

**Fix.** The store log has each durable checkpoint's step, and carries it on while the manifest is unread. An unread one is missed only if the rule names that step. Going by its neighbours would not do: those of step 110 are soon 100 and 200, and then it could be either. What is deleted has not changed, so an unread one still stays.

**Test.** The script, and `TestAnUnreadCheckpointIsMissedOnlyIfTheRuleNamesItsStep`.

**Cost.** A few bytes for each checkpoint in a log entry. An unread checkpoint fails no run if its manifest was gone before this release first read it, or if the job's VeloC names count their versions apart. It is still listed as lost.
