# A checkpoint's names made a restore write outside its directory

Script: watch-writes-outside. A model that tested the operator's tools found it.

**How it showed.** An imported checkpoint had a link, and a file whose name went through that link and back up. `kedge run --watch` replaced a file in the user's home with it, and exited with 0.

**Cause.** The name was judged after it had been cleaned, and used as it was spelled.

**Fix.** A record is refused if a name is not clean, or if one of its files lies below another. That includes the outputs' names, which had the same flaw. Every write of a restore also goes through an `os.Root`, as do those of `kedge export` and `kedge files restore`. Only permission bits are applied. The root cannot always be the pattern's fixed directory, because users link `rank0` to another disk. A checkpoint's links always lie in a set, so the root is the nearest link that does not.

**Test.** The script, `TestForgedNamesAreRefused` and `TestARestoreFollowsOnlyLinksThatLeadToSets`.

**Cost.** One `lstat` for each directory above a restored file.
