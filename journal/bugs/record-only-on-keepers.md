# A checkpoint was called saved before its own nodes had the record

Script: `test/privileged/copies/record-only-on-keepers.sh`. A model found it in 0.5.0, on the real programs. Its trigger: unusual.

**How it showed.** A step is listed as saved, and the next allocation has all of its shards, but silently resumes from an older one.

**Cause.** The first bundle's holders are given the record, so that any nodes with all of the data have it too. But the save waited only for two domains, which keepers alone could supply.

**Fix.** The save waits for those holders too, unless their disks are in trouble.

**Cost.** A save waits for the slower of two particular disks, and not for the quickest of 16. That is reasoned, not measured. A holder offers the record from memory after a second, which bounds it.
