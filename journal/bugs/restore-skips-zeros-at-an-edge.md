# A restore left old bytes where the checkpoint had zeros

**How it showed.** A model that was writing the tests of diskless nodes added runs of zeros to their state, so that it would pack to half. Half of the ranks then got a successful
restore with up to a page of their earlier bytes in it, always at a 2 MiB boundary. No release had the bug.

**Cause.** A restore [writes values first and zeros afterwards](restore-fills-untouched-pages.md), a page at a time. The values went in stretch by stretch, as they were verified, and the zeros in
one pass over the whole region. Where two stretches met within a page that had zeros on one side only, the first pass skipped that side as zeros, and the second skipped the page as values.

**Why no test saw it.** It takes a region that arrives in several stretches, is not aligned to a page, has zeros up to such a boundary, and held other bytes before. The tests' large states were noise.

**Fix.** Each stretch gets both passes, so they cut it alike. Resharding and VeloC already gave both the same ranges. The script is `test/e2e/restore/zeros-at-a-chunk-edge.sh`.
[Random states](../random-states.md) now look for its whole kind: `random-states.sh`, `random-states-of-0.1.sh`, `random-states-of-0.2.sh`, `random-states-of-0.3.sh` and `random-states-of-0.4.sh`.
