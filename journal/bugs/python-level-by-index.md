# A Python restore filled the array that a function no longer returned

Script: python-level-by-index. A model that tested the clients and connectors found it.

**How it showed.** A model protected `lambda: levels[now]`, and `now` with a setter. After an odd step the restore filled the other level, and succeeded.

**Cause.** The functions were asked only before the restore had changed what they depend on.

**Fix.** They are asked again afterwards, and each value is copied to where its function now points. A setter is called again if a later one has changed what its function returns.
A restore in two steps was rejected, since every rank would have to take both, and Kedge cannot know which values the functions read.

**Tests.** The script, which failed before, and `test_functions_that_depend_on_a_restored_index_get_their_values`.

**Cost.** A restore calls each function a few more times, and holds a copy of what moves. The array that a function returned beforehand is filled too.

**Two levels in one array.** A model that tested this fix found python-setter-shares-levels: a setter that keeps its array was given the same one twice. The second call now gets a copy.

**One level over another.** The same model found python-setter-fills-other-level: a setter that fills in place wrote over a level that had yet to be moved, or over the array that another setter had kept.
Values now move before any setter whose array overlaps them, and a setter always gets a copy. That costs one more copy of each setter's value during a restore.
`test_levels_come_back_with_any_mix_of_setters` tries every kind and order for three levels.

**Since then.** Python now passes its state [by value](../python-by-value.md), so there is no search for names, and no setter.
Deleted with what they tested: python-setter-fills-other-level, python-setter-shares-levels.
