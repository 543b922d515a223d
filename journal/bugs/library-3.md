# library-3: a node answered `id_conflict` to the original HTTP import

- **Found by** a model testing the client interfaces.
- **How it showed.** An import finished at one node. A second node refused its id with other arguments, and then refused the original request too.
- **Cause.** That node kept the refused request as the id's owner, and compared later requests with it.
- **Fix.** A node answers `id_conflict` by itself only if it has started the command. Otherwise it asks the coordinators.
- **Two more of the kind,** which that model found by reading. Both were a 400, which says that nothing was recorded:
  - A node without `SHARDFENCE_FILE_DIRECTORY`, or with another locale, refused the poll of an operation that ran elsewhere. It now looks the id up first.
  - An invalid file used its id up. That is now `rejected`.
- **Cost.** The 400 for a node's environment needs a quorum of coordinators.
- **Tests.** `HttpBackupTest.repeatedImportHasNoEffectOnAnotherNodeOrAfterARestart` and `everyBackupOperationWorksOverHttp`.
