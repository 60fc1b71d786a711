# A table's large integers and a list's masks were lost on the way to a setter

Script: python-setter-table. A model that tested the clients found it. Release 0.3.0 has the bug too.

**How it showed.** A pandas table with 64-bit IDs beside floats came back with rounded IDs, and a list of masked arrays without its masks.

**Cause.** The check for an exact value compared the array with `numpy.asarray` of the value, which had lost the same things.

**Fix.** A list that holds masked values is refused. A pandas table is compared column by column. Asking it for an array of objects failed, since it rounds first.

**Test.** The script, which failed before, and a case of `test_refuses_a_value_that_an_array_would_change`.
The first check raised a `TypeError` for masked records, as a model that tested it found: `test_judges_masked_records_in_a_list_by_their_masks`.

**Cost.** One more read of a table's integer columns, or of a list's items, in each checkpoint call: 0.16 s for a million pairs of integers. Other libraries' tables are not checked.
