# Different sparse arrays had one checksum

Script: same-sum-collision. A model that tested the client libraries found it.

**How it showed.** Two ranks declared a region the same, with one value at index 1 and at index 8. The checkpoint was saved.

**Cause.** The sum's eight lanes all began at zero, and zero words kept them there. So a value one row further down was mixed as often as one a lane further left.

**Fix.** Each lane begins with a value of its own. The sample in an output's mark keeps the old sum, because stored marks are compared with it.

**Test.** The script, which fails on 0.3.0.

**Cost.** The ranks of one run must all have the new library or all the old one, if they share a region that is declared the same.
