# bad-sector

Scripts: `bad-sector` and `bad-sector-restore`. A model that tested Kedge's assumptions about its site found them.

**How it showed.** A copy with a bad sector was never mended. If it was the last one, every launch failed with "bring those back", and none
went on to the checkpoint before.

**Cause.** A direct read passes on the block layer's ENODATA, and Kedge knew only EIO as damage.

**Fix.** The node uses `vfs.Classify`, which now knows ENODATA, EILSEQ, EREMOTEIO and EUCLEAN too.

**Tests.** The scripts.

**Cost.** None. A read error in the store [is taken for damage only by a verify](store-bad-sector.md).
