# A durable checkpoint was listed as short of copies as it left the nodes

A model found it when `diskless/thirty-intervals.sh` failed once in a whole run.

**How it showed.** For a moment, `kedge list` said that a durable checkpoint lacked a copy. Listing without a pause caught that in two runs of four.

**Cause.** A diskless drain's checkpoint has one copy by design, and that exception ends when it is durable. Its copies then wait for a look at the store before they go. Repair already left such a checkpoint alone, but the list still counted it.

**Fix.** A checkpoint that only waits to leave memory is not listed as short, unless it is pinned, the rule names it, or a restore would take it. The same listing then caught nothing in eight runs.

**Cost.** None.
