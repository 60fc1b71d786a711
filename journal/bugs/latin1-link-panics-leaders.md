# A Latin-1 letter in a link to the store made leaders panic

Script: `latin1-link-panics-leaders`. A model found it.

**How it showed.** An old checkpoint could not be deleted. The event that said so quoted the path as it was typed, and each leader panicked as it logged that.

**Cause.** A protobuf string must be UTF-8. Only the store's real path was checked, and each caller was left to mend the errors that it quoted.

**Fix.** `pb.MendText` replaces the bad bytes in any message. It is called where text enters the catalog, where a file of the store is encoded, and where a link cannot encode a message.

**Test.** The script, and `TestAnyTextCanBeEncodedOnceItIsMended`.

**Cost.** The leader walks each entry once more. A message shows U+FFFD for such a letter.
