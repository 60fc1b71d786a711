# Rows were dropped under a header that was a comment

Script: `test/e2e/topology/same-racks-in-each-row-lose-rows.sh`. A model found it in an independent trial of release 0.7.0.

**How it showed.** Lines such as `n1,A,rack1` lost their rows with no word, and a saved checkpoint was lost with one row.

**Cause.** With no header, a column in which one rack had two values was passed over.

**Fix.** A table with no header has two columns. [A table is read by its header alone](../reading-tables.md).
