# A colleague could delete the files in Kedge's directory

A model found it in 0.5.0, on the real programs.

**How it showed.** Under the umask 002, a private output in a sticky directory lives in `.NAME.kedge`, of mode 775. A colleague's `find -delete` removes the rows and their spare. The job then ends with 0, and the output lacks every saved row.

**Cause.** It was made with 0777 and the umask.

**Fix.** Nobody else can write in Kedge's directories. An output is refused if its directory of runs, spare or list of cuts is another user's. See [rule 5](../where-saved-rows-are.md).

**Test.** `test/privileged/access/colleague-deletes-private-output.sh` failed before the fix.

**Cost.** Two users cannot take turns with one output unless they remove those.

**Elsewhere.** `NAME.kedge-old` too. A directory of 0.5.0 is closed when it is next used.
