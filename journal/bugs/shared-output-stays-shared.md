# An output that the user had opened to a group was closed again

A model found it by reading a fix. No release had it.

**How it showed.** Under the umask 077, a file of `--output` that had been given mode 660 came back from the next allocation with 600.

**Cause.** [It lost every right that the launch's file lacked](private-output-made-public.md), even if only the umask had left that out.

**Fix.** It loses them only if that file is more closed than the umask makes it.

**Test.** `test/privileged/outputs/shared-output-stays-shared.sh` failed before the fix.

**Cost.** One read of `/proc` for each copy.

**Elsewhere.** An output of `kedge_output_path` has no such second file.
