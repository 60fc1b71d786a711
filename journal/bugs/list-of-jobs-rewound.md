# A shell loop that read its cases from a file ran the first for ever

Script: `list-of-jobs-rewound.sh`. A model that reviewed the launcher's fixes found it.

**How it showed.** `while read case; do kedge run ...; done <cases` never got to the second line.

**Cause.** Each launch rewinds standard input, and the shell shares that offset.

**Fix.** `kedge run` puts the offset back as it ends. Opening the file anew would fail where only the caller may read it.

**Test.** The script.

**Cost.** None.
