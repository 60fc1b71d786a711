# An archive in a bucket got small parts

Script: `test/e2e/s3/archive-to-bucket-has-small-parts.sh`. A model found it in release 0.7.0, as a tester.

**How it showed.** Every bundle went in parts of 6 MiB, so one of over 63 GB could never be archived.

**Cause.** `Put` planned its parts for an empty file.

**Fix.** The copy gives `Put` a bound on the file's size.

**Cost.** The command holds four parts for each of eight files, which is 512 MiB with parts of 16 MiB.
