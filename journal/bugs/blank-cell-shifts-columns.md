# A blank cell and a cell of two words shifted a table's columns

Script: `test/e2e/topology/blank-cell-shifts-columns.sh`. A model found it in an independent trial of the fixes after 0.7.0.

**How it showed.** A lined-up table had no serial number and the model `Dell R740` on each line. The counts of words agreed, and the slots were read as racks.

**Cause.** If the lined-up reading did not fit, the one by single words was believed.

**Fix.** A table is read by single words only if every word of its header is a heading that Kedge knows.
