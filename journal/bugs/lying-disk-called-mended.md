# A disk that stored wrong bytes was mended again and again

Script: `lying-disk-called-mended`. A model found it.

**How it showed.** `kedge verify` found a node's copies damaged, had them fetched to the same disk, and called them mended. They were as bad as before, and the loss of one other rack then cost a pin.

**Cause.** A copy that replaced a damaged one was not read back, and damage never counted as trouble with a disk.

**Fix.** That copy is read back. If it is bad, the mend fails, and the disk is in trouble until a later read-back is good. The leader leaves such a node alone between tries, so that repair gives the copy to another.

**Test.** The script.

**Cost.** A mend reads its file once more. Copies on such a disk that nothing has read yet still count, until a verify, a drain or the scrubber reads them.
