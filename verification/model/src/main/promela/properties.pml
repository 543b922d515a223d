/* Named properties, reachability goals and race switches. */

mtype = {
  NoCommitAfterStop,    /* promise 1, in log order */
  CommitTimeBeforeStop, /* promise 1, in cluster time */
  AbortIsFinal,         /* promise 2 */
  NoFalseOk,            /* promise 3 */
  SingleOwner,          /* promise 4 */
  NoLostWrite,          /* promise 4 */
  RetryKeepsOutcome,    /* promise 5 */
  SnapshotsAreComplete, /* promise 6 */
  TermFence,            /* no shard and no commit accepts a term below the newest that it has seen */
  NoObsoleteCopy,       /* a copy is the only one of its chunks, and its job, or no reshard, has them */
  NoOrphanedCopy        /* a shard that has acknowledged the current list holds nothing else */
};

mtype = {
  InheritedMoveCommits, WrittenChunkMoves, JobCommits, JobResumesAfterStop, AbortEndsJob,
  AbortDrainsMove, StopDrainsMove, StartRejectsStop, BackupCompletes, StaleDirectiveIsRefused,
  KeptCopyCommits, SplitEndsPreparedMove
};

mtype = {
  stop_without_drain, memory_only_drain, abort_lost_at_step_up, volatile_stop,
  no_term_fence, stale_leader_reply, ack_before_apply, cancel_overtakes_start,
  unfreeze_on_timeout, volatile_freeze, write_misses_final_batch, cleanup_deletes_new_copy,
  retry_runs_twice, stop_skips_jobs, wall_clock_commit_time, list_not_resent,
  kept_copy_misses_writes, kept_copy_frees_chunk, reshard_ignores_kept_copy, abort_keeps_copies,
  run_checks_first_chunk
};

/* State invariants, checked after every action. */
inline checkInvariants() {
  accumulator = 0;
  FOR_EACH(eachShard, SHARDS) {
    check(SingleOwner, (accumulator & chunkMap[eachShard]) == 0);
    accumulator = accumulator | chunkMap[eachShard];
    /* A shard serves only what the map gives it, so no two shards serve one chunk. */
    check(SingleOwner, (servedChunks(eachShard) & ~chunkMap[eachShard]) == 0);
    FOR_EACH(eachChunk, CHUNKS) {
      check(NoLostWrite, !CONTAINS(servedChunks(eachShard), eachChunk)
          || shards[eachShard].rows[eachChunk] == acknowledgedWrites[eachChunk])
    }
  }
  check(SingleOwner, accumulator == ALL_CHUNKS);
  accumulator = 0;
  FOR_EACH(eachCopy, copyCount) {
    if
    :: copies[eachCopy].phase == OPEN ->
       check(NoObsoleteCopy, (copies[eachCopy].chunks & (accumulator | ~chunkMap[copies[eachCopy].donor])) == 0
           && (copies[eachCopy].job == NO_JOB || jobs[copies[eachCopy].job].state == running)
           && (isReshard(copies[eachCopy].job) || (copies[eachCopy].chunks & reservedChunks) == 0));
       accumulator = accumulator | copies[eachCopy].chunks
    :: else
    fi
  }
  skip
}
