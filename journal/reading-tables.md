# Reading a table of racks

**The problem.** Release 0.7.0 read tables from spreadsheets by guessing: which column had the racks if there was no header, what a short line lacked, and whether a rack with two rows was two racks. An independent trial by a model wrote five ordinary tables that it misread. Each put both copies of a shard in one rack or row, while the status called the job safe. The scripts are in `test/e2e/topology`, and all failed on that release.

**Options.**

| Option | Verdict |
|---|---|
| Mend each guess | Five tables gave five new conditions, and a sixth table was easy to write for each. |
| Take only two columns | Safe, but it breaks the table that the manual shows. |
| Read by the header alone, and refuse any doubt | Chosen. |

**The rule.** A table with a header has one column that can be the hosts and one that can be the racks, each line has the header's number of cells, and no wider domain splits a named rack. Anything else has two columns. `encoding/csv` cuts the cells, and the code that chose columns by their values is gone.

**What was harder than it looked.**

- *Comments.* Once `#` belongs to a cell, `r1 # new` is another rack than `r1`, which splits a rack where the old reader merged two. So a domain's name may have the sign only as in `Rack #2`, and is otherwise refused.
- *Equal counts prove little with spaces.* `Node Serial No Rack Model` over `n1 x7 r1 Dell R740` has five words on both lines, and "dell" under `Rack`. A table that is lined up is therefore cut at gaps of two spaces. With single spaces, no unknown word may come before a column that is used.
- *Rows that each have a rack 1* look exactly like a column of shelves, or like one row spelt `1` and `01`. The first needs the rack split, and the others need it whole. Refusing only racks of a single host, as the finder suggested, misses the last two. So all are refused, and the message shows a name to use.

**Cost.** Three kinds of table that 0.7.0 read rightly are now refused: those of three columns with no header, those whose racks repeat in each row, and those whose lines leave out their last cells. The refusal comes as the agents start, and says what to write.
