# Python's guard missed a swap in a launch that never called `restore`

Script: python-swap-after-probe. A model that tested the clients and connectors found it.

**How it showed.** A program restored only if `probe` found a checkpoint. Its first launch swapped two arrays, and they came back exchanged.

**Cause.** Only a restore noted the arrays' names.

**Fix.** Until the first restore or checkpoint, a probe that finds nothing notes them too, and so does each new `protect`. That also covers a program that restores only when its user asks.

**Tests.** The script, which failed before, and two cases in `client/python/tests/test_guards.py`.

**Cost.** A few milliseconds for each of the first 64 regions. After those, `protect` searches only when their number has doubled, so with neither a probe nor a restore the last ones go unguarded.

**Since then.** Python now passes its state [by value](../python-by-value.md), so there is no search for names, and no setter.
Deleted with what it tested: python-swap-after-probe.
