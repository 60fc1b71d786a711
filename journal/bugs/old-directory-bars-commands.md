# With one old directory unreadable, every change without agents fails on a log entry that never existed

Script: `test/privileged/store/old-directory-bars-commands.sh`.



A model found it, on the real programs. The class is PROMISE, with a false message. The trigger is one old checkpoint's directory that cannot be read. 0.5.0 fails too, but names the real file. So the fix of d21b35f6 is incomplete.



`kedge pin`, `unpin`, `keep` and `rollback` all say "read log/000000000017: file does not exist", which looks like a damaged log. `kedge recover` succeeds and pins everything, and none of that can be unpinned either. old-directory-unreadable.sh misses it, because it runs `op unpin ... || op recover` and judges only the restore.



The cause is that Visitor.next, in internal/control/epoch/visit.go, loads the catalog with a claim that is not written yet. failsAlone, in internal/format/ledger/checkpoints.go, then tests the store by reading that claim's number. It should read the newest entry that exists. By the code, rekey and the logging of an offline verify's findings take the same path.

**Fix.** The store shows that it answers by giving its newest good entry.

**Test.** The script. The earlier two had not noticed, since their jobs resume even if the unpin fails.

**Cost.** One more listing for each try.

**Elsewhere.** Manifests, directories and the lease share that function.
