# A guard page or a file size limit killed the program

Script: small-causes-of-abort. A model that tested the client libraries found it.

**How it showed.** `kedge_checkpoint` died of SIGSEGV on an arena with a guard page, and of SIGXFSZ under a low `ulimit -f`.

**Cause.** Only a region's first byte was tested. The snapshot's table is a file in memory of over 8 MiB.

**Fix.** A restore, and a checkpoint with a new or moved region, compare all regions with `/proc/self/maps`. The table, restored files and copies of staged files are compared with the limit first.

**Test.** The script, which fails on 0.3.0.

**Cost.** Those calls read the list of mappings. A page that is barred after a region's first checkpoint is still not seen.
