# A set-up was recalled after two modules had been swapped

Script: `test/e2e/set-up/python-swapped-cases-recalled.sh`. A model found it. 0.7.0 has it too.

**How it showed.** Two modules were loaded by their paths and freed. Their contents were swapped before a relaunch, and the old set-up was recalled.

**Cause.** Their sums were sorted, and had neither names nor an order.

**Fix.** They are kept in the order of loading. Threads that load such modules in another order cost a recall.
