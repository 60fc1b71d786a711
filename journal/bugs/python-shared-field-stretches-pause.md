# Many references to one array stretch a Python checkpoint

Script: python-shared-field-stretches-pause. A model that tested the fixes of python-swap-behind-lists.md found it. Release 0.3.0 has no guard against swaps, and no such pause.

**How it shows.** 20,000 cells each refer to a protected field. Each call computes for 1.3 s, where it took 0.4 s before those fixes, and the first protect of a name after the restore for 2.9 s.

**Cause.** A checkpoint looks up every name that the restore noted for a protected array, with no budget.

**Why it is open.** A budget was tried, and let swaps through that lay beyond it (python-swap-behind-tiles). A cap on the names of one array would do the same, and a wrong answer is worse than a pause.
A region that is protected through a function has no names to look up.

**The script** counts the calls that Python makes, for two numbers of cells, so it does not depend on the machine's speed.

**Closed.** Python now passes its state [by value](../python-by-value.md), so there is no search for names, and no setter. The open script is ported to `save` and `load`, and passes.
Deleted with what it tested: python-swap-behind-tiles.
