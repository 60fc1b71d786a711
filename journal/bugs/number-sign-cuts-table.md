# A number sign cut a table's cells

Script: `test/e2e/topology/number-sign-cuts-table.sh`. A model found it in an independent trial of release 0.7.0.

**How it showed.** `Rack #1` and `Rack #2` became one rack. A heading `Serial #`, or an apostrophe in a note, had the file refused for a fault that it did not have.

**Cause.** Every line was cut at `#`, and every apostrophe became a quote.

**Fix.** A table with a header goes through `encoding/csv`, and only a line that begins with `#` is a comment. Where the sign could be either, the refusal names it. [A table is read by its header alone](../reading-tables.md).
