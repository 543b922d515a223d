/*
 * Actions that exist only under a race switch. The other switches weaken a guard or an effect:
 * search for HAS_RACE.
 */

#define TRACKS_INHERITED_MOVES \
  (HAS_RACE(stop_without_drain) || HAS_RACE(memory_only_drain) || checked == InheritedMoveCommits)

/* What a leader change does to a design that keeps a rule in the leader's memory. */
inline loseLeaderMemory() {
  FOR_EACH(eachMove, moveCount) { isInherited[eachMove] = TRACKS_INHERITED_MOVES }
  FOR_EACH(eachCommand, COMMANDS) {
    commands[eachCommand].holds = commands[eachCommand].holds && !HAS_RACE(volatile_stop)
  }
  isSteppingUp = HAS_RACE(abort_lost_at_step_up);
  deposedLeaderSeesStop = HAS_RACE(stale_leader_reply) && isSafeToSnapshot(0)
}

inline FinishStepUp() {
  printf("STEP FinishStepUp\n");
  isSteppingUp = false
}

inline ReplyFromDeposedLeader(id) {
  printf("STEP ReplyFromDeposedLeader command=%d\n", id);
  check(NoFalseOk, isStopPromised[id])
}

#define canLoseFreeze(m) \
  ((HAS_RACE(unfreeze_on_timeout) || HAS_RACE(volatile_freeze)) && donorSides[m].phase == FROZEN)
inline LoseFreeze(m) {
  if
  :: HAS_RACE(unfreeze_on_timeout) -> printf("STEP FreezeTimeout move=%d\n", m)
  :: else -> printf("STEP RestartDonor move=%d\n", m)
  fi;
  dropMove(copyOf(m).donor, m)
}

/* The freeze is checked when the write is proposed, and not again when it is applied. */
#define canAdmitWrite(s, c) (HAS_RACE(write_misses_final_batch) && canWrite(s, c))
inline AdmitWrite(s, c) {
  printf("STEP AdmitWrite shard=%d chunk=%d\n", s, c);
  admittedWrites[s] = BIT(c)
}

/* Cleanup deletes by key range, not by copy id. */
inline CleanUpByChunk(s, c) {
  printf("STEP CleanUpByChunk shard=%d chunk=%d\n", s, c);
  queuedCleanup[s] = 0;
  shards[s].rows[c] = 0
}
