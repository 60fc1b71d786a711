# A drain whose bytes come in one advance does not count until it ends

Script: `buffered-drain-not-projected` (with `cachingfs.c`). A model that tested the latest fixes found it. It takes one lasting condition, and no error.

**How it shows.** The store takes the bytes at once and needs 28 s to sync them. With a deadline of 54 s, `kedge run` stopped the job only when the first drain had ended, with 26 s left,
and the last checkpoint was durable 2 s after the deadline. The earlier code stops it with 36 s left, and ends 7 s before the deadline.

**Promise.** "Kedge stops the job early enough for the last drain" (run.md). The changelog says that a stall "counts once in the time of the drain that it holds up".

**Cause.** `drainPace.project` (813d9e9f, f58b5fff) leaves out the longest advance, and returns 0 if what remains is under a tenth. A drain that had one advance is so never projected, even at 100% and however old it is.
By the code the same holds after progress has fallen, until another tenth has moved. It matters only if the store first shows itself slow between about 1.5 and 2 drains before the deadline.

**Earlier code.** The code before that commit and 0.3.0 pass.

**Fix.** Once a tenth of its bytes have moved, a drain counts for at least its age (`stopper.measure`). That only ever raises the figure, and a stall still counts once.

**Tests.** The script, and `TestADrainThatShowsNoRateTakesAtLeastItsAge`. Both failed before.

**Cost.** A stall after a drain's first advance brings the stop forward while it lasts, as a later stall does.
