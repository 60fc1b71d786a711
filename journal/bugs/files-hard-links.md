# Hard links came back as copies

Script: files-hard-links. A model that tested the client libraries suspected it from reading the code, and the script then showed it.

**How it showed.** A restart directory had two names for one file. After `kedge files restore`, what the program wrote through one could not be read through the other.

**Cause.** The tree that is saved with a directory knew only symbolic links.

**Fix.** A file's later names say which was its first, and a restore links them again.

**Test.** The script, which failed before the fix.

**Cost.** An entry of the tree gains `same_as`. The bytes are still saved under each name, so that earlier releases can restore them.
