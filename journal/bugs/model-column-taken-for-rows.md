# A server's model was taken for its row

Script: `test/e2e/topology/model-column-taken-for-rows.sh`. A model found it in an independent trial of release 0.7.0.

**How it showed.** With `Name,Model,Rack,Row`, a saved checkpoint was lost with one row.

**Cause.** `Name` was no heading, so the table was read as one with no header, in which any column that was the same within each rack became a wider domain.

**Fix.** Tables of more than two columns are no longer read without a header, and `name` heads the hosts if nothing else does. [A table is read by its header alone](../reading-tables.md).
