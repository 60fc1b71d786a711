# Numbered lines split every rack

Script: `test/e2e/topology/numbered-lines-taken-for-rows.sh`. A model found it in an independent trial of release 0.7.0.

**How it showed.** An export numbered its lines under `Row`. Each node became a rack, and a saved checkpoint was lost with one real rack.

**Cause.** A rack was split wherever a column of places differed within it.

**Fix.** A column that would split a named rack is refused. The cost is that rows which each have a rack 1 must give them names of their own. [A table is read by its header alone](../reading-tables.md).
