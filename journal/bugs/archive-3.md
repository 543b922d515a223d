# archive-3: `restore --repository` failed after all coordinators were replaced

- **Found by** a model testing backups. Every attempt exited 75 with "no coordinator replied", and left the cluster fenced.
- **Cause.** A server's loads each opened a client from the cluster file that the server had read at its start.
- **Fix.** That client begins with the server's current topology. The child process of an HTTP route reads the file anew, and the manual has the operator copy it after a change of coordinators.
- **Cost.** None.
- **Test.** `BatchedRestoreTest.serverLoadsARepositoryAfterItsCoordinatorWasReplaced`.
