# A month that could not be read for a moment was deleted from the nodes

Script: `month-briefly-unreadable-deleted`. A model found it.

**How it showed.** A checkpoint of the rule waited on the nodes for the store. One of its files could not be opened on both holders for a moment. The leader marked it lost, and every node deleted its good copies.

**Cause.** The rule was owed nothing that was lost, so retention collected it.

**Fix.** That of [lost-month-gives-0](lost-month-gives-0.md): it stays, with its copies, until it is given up. The last drain searches for it, as for a lost pin.

**Test.** The script.

**Cost.** What is left of it takes room on the nodes, until they need that.
