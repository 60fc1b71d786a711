# Rows that came and went took no copies

Test: `TestARowThatComesAndGoesStillTakesCopiesWhileItIsUp`, in `internal/control/coordinator`. A model found it in [a record of random faults](../checking-rows-caches-and-rests.md#the-records-that-broke-a-check).

**How it showed.** Two of three rows had each been lost twice, so their nodes were sick. With every node up, the third row kept both copies. Its loss cost the newest checkpoints and two pins.

**Cause.** A row was a zone only if nodes that were well could hold its copies. That rule is for sickness that holds a save up. A node that comes and goes is as quick as any while it is up, and counts for nothing while it is away.

**Fix.** Such nodes count when the zones are drawn (`Standing.KeepsPace`). Partners are still chosen among the well if those span two zones. The simulation's checker now expects two rows in this case too.

**Cost.** If only a few nodes of the other row are well, they get all of the copies, until the saves show that and the row gives way.

**Repeated.** The same seed broke four checks again on the build before the fix, and none on the fixed one, with 31 faults. That is one run of each.
