# A row of a whole time passed for a legend, and came twice

Script: `test/e2e/watch/whole-time-row-comes-twice.sh`, which failed before the fix. A model found it.

**How it showed.** With the mark `'{time} '` and the set 1.75, the restore left the row `2. Oslo 8`. The resumed model wrote it again, and the status was 0.

**Cause.** [An earlier fix](legend-taken-for-records.md) took every such line for a legend, because a word follows its number.

**Fix.** It is [a record once the launch has written one](../watched-outputs-by-rule.md#an-unclear-line). Otherwise nothing is cut or saved that depends on it.

**Cost.** A numbered list in the middle of a launch's rows now makes the labels fall, and ends the job. A file that has only a legend can keep early sets from being saved. Both messages name the way on.
