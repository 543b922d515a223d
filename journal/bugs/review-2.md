# review-2: `node add` dropped the cluster file's ACL

- **Found by** a model reviewing the fix of leads-8, which caused it. The nodes' user read the file through an ACL, and could not afterwards.
- **Cause.** The replacement got the mode, whose group bits were the ACL's mask, but not the ACL. That also gave the owning group the mask's rights.
- **Fix.** `DurableFiles.copyOwnerAndMode` copies the ACL through `getxattr`, for credentials and the lock file too. The launcher now lets JNA use the packaged library, as the nodes do.
- **Rejected.** `Files.copy` with attributes needs no native call, but creates the file with the source's mode before its group and ACL, which would expose a key for a moment.
- **Cost.** The Java client depends on JNA, which it loads only to replace a cluster file.
- **Test.** `DurableFilesTest.replacedFileKeepsItsAcl`.
