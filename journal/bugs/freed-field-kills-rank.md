# A field that another thread freed killed the rank

Script: `test/privileged/bindings/freed-field-kills-rank.sh`. A model found it in 0.5.0, on the real programs. Its trigger: unusual.

**How it showed.** In a save by value with cow, another thread frees a field whose call has returned. The rank dies of SIGSEGV in the next `kedge_fields`.

**Cause.** `kdg_guard_span` voids the snapshot, which unmaps its table. `guard_field` then reads `span` from that table (client/c/snapshot/field_snapshot.c:27).

**Fix.** The call keeps its own copy of the span, and does nothing more to a snapshot that has been voided.

**Test.** The script, which failed before the fix.

**Cost.** None.
