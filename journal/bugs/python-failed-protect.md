# Python forgot a failed protect

Script: python-failed-protect. A model that tested the client libraries found it.

**How it showed.** A block with a function was protected again with a bad offset. The next checkpoint saved it at the old one.

**Cause.** The old function was kept, and each checkpoint protects such a region again, which cleared the refusal.

**Fix.** A protect drops the old function before it checks anything.

**Test.** The script, which fails on 0.3.0. **Cost.** None.

**Since then.** Python now passes its state [by value](../python-by-value.md), so there is no search for names, and no setter.
Deleted with what it tested: python-failed-protect.
