# Python missed a swap in a first launch that took another path

Script: python-swap-first-launch. A model that maintains the clients found it, by following up a tester's report whose script was lost.

**How it showed.** Three models that do `u, v = v, u` resumed with their arrays exchanged, and no error. One protected its arrays after a first restore, and restored again only if that had found a checkpoint.
The others swapped once more if a probe found nothing, and then called restore, or protected another array.

**Cause.** Arrays that were protected after a restore had no names noted until the next restore. And a restore or a protect noted all names afresh, even after a probe had told the program that this was its first launch.
A restore that failed left no names at all.

**Fix.** The first protect of each name notes the names, whenever it comes. Once a probe has found nothing, or a restore or checkpoint has been called, names are never noted afresh while a trade is in sight.

**Tests.** The script and two tests in `test_guards.py`, from `test_refuses_a_trade_of_arrays_that_were_protected_after_the_restore` on. All failed before.

**Cost.** Two brief searches for each of the first 64 names that are protected late. A first launch that probes, swaps protected arrays and then restores is refused at that restore, even if every launch would swap there.
A swap before any probe or restore is still taken to happen in every launch, and protecting a name again with another array still ends its check.

**A false refusal.** A model that tested this fix found python-late-region-false-trade: a new region brought back the check of arrays that the program protects again before each call. Only a restore does that now.

**Since then.** Python now passes its state [by value](../python-by-value.md), so there is no search for names, and no setter.
Deleted with what they tested: python-late-region-false-trade, python-swap-first-launch.
