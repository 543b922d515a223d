# sequel-3: The id of a restore named its job only while that was running

- **Found by** a model testing the fix of [connectors-5](connectors-5.md).
- **How it showed.** A poll of `jobs ID` ended with `not_found` in place of the job's final state, and so did a second `abort ID`.
- **Cause.** Only the active loading job was compared with the id.
- **Fix.** From cluster version 9, the coordinators store the latest job of each restore id. An abort uses an ended job only once the id is barred, because until then it must bar a repetition.
- **Rejected.** Parsing the caller of the finish command's record, which names the job only after a commit.
- **Tests.** `OperationIdsTest`.
- **Cost.** One small record for each restore id.
