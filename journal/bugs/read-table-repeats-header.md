# A table that was read and then rewritten gets its header again

Script: `test/e2e/outputs/read-table-repeats-header.sh`, which is open. It is what remains of [another bug](bare-file-repeats-header.md), and that account has the attempt that was not kept.

**Cause.** A program that rewrites a file which has been read may have copied saved rows. So it is launched without the file, and then writes its header for a missing one.

**Why it is open.** The new file begins with the output's first line. So does that of a right program which writes a title at each launch, or whose frames all begin alike. To refuse would stop those.

**A design that was weighed.** The seeded launch and the bare one compute the same steps. If the first bytes of the one turn up in the other after a prefix of the output, that prefix is the header, and could be dropped from then on. It fails for rows with a clock in them, and for a unit that leaves the old rows' tail in place, so the bug would only have become narrower. It was not built.

**The two programs.** One writes `step` only if its table is missing. The other writes `step` above the rows of every launch, and its unbroken chain of runs has that line each time. Launched without the file, both write the same bytes. The first needs the line dropped, and the second needs it kept.
