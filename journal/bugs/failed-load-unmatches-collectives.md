# failed-load-unmatches-collectives

Script: `test/privileged/bindings/failed-load-unmatches-collectives.sh`. A model found it in 0.5.0, on the real programs. Its trigger: unusual: both copies of a saved checkpoint are damaged.

**How it showed.** A failed load runs the routine on early ranks and not on late ones. With an `MPI_Allreduce` in it, the second load never ends.

**Cause.** A probe that came after the round's verdict failed at once, and the loop was then not entered.

**Fix.** The agent's failure says which checkpoint the round had chosen. If there was one, the routine runs with every field failing, as in a failed save. A round that fails before its choice runs it on no rank.
To run it after any failure would unmatch a first run on which one rank has lost its agent.

**What is left.** Such a late rank has no list of fields, so `kedge_has` is false there. Python still raises before its block, since a failed field leaves the block on the other ranks too. **Cost.** None.
