/*
 * Commit witnesses, as an extension of recovery.pml. A witness stores a term, the incarnations and one log position.
 * An election or commit needs a majority of the voters, and also all voters or one witness. Both witnesses together
 * replace one voter's answer to a recovery. Witnesses are numbered apart from the nodes.
 */
#define WITNESSES 3
#define ALL_WITNESSES 7
#define WITNESS_DISK(w) BIT(5 + (w)) /* its bit in wrongDisks */

bool replacesWitnesses;   /* once: witness 2 replaces witnesses 0 and 1 */
bool restartsWitness;     /* once: witness 0 starts on an old or empty disk */
bool learnerIsWitness;    /* node 3, which is no voter at first, shares its disk with witness 0 */
bool awaitsAllAnswers;    /* two disks may be old, and then all voters and witnesses answer in time, in that order */
bool keepsDisks;          /* no disk is old */

mtype = {
  WitnessIsNotAhead,
  WitnessesReplaceAnswer, WitnessReportsLoss, NewWitnessCommits /* reachability goals */
};
mtype = {
  witness_precedes_data,        /* a witness gets a position before a majority holds it */
  election_skips_witness,
  one_witness_replaces_answer,
  witness_start_ignored,        /* a witness counts although it has restarted since the voters were asked */
  proof_skips_witness,          /* a revocation or token is used without the answer of a witness */
  witness_change_is_not_joint,  /* a change of the witnesses commits without an old one */
  voter_is_witness,             /* node 0 shares its disk with witness 0 */
  survivors_skip_witness,       /* beside a revoked voter, the other two commit without a witness */
  three_voters_skip_witness     /* three of four voters commit without a witness */
};

typedef Witness { byte term = 1; byte log; byte knownRestarts; bool isEmpty }
Witness witnesses[WITNESSES];
byte witnessAcks[NODES];     /* bit sets of witnesses, for a ballot or a leader's last entry */
byte knownStarts[NODES];     /* the witnesses whose start preceded that ballot or entry */
byte witnessAnswers[NODES];
byte witnessedLog[NODES];    /* the most up-to-date position among those answers */
byte replacingEntry;         /* the entry that replaces the witnesses, or 0 */
bool hasRestartedWitness;

#define hasReplacement(logId) (replacingEntry != 0 && hasEntry(logId, replacingEntry))
#define newWitnesses(logId) (hasReplacement(logId) -> 4 : 3)
/* A replica may learn of a commit at once. One that learns of it later only needs more witnesses. */
#define oldWitnesses(logId) \
  (hasReplacement(logId) && (hasReplacement(committedEntry) || HAS_RACE(witness_change_is_not_joint)) -> 4 : 3)
#define activeWitnesses(logId) (newWitnesses(logId) | oldWitnesses(logId))
#define hasOneOfEach(set, logId) (((set) & newWitnesses(logId)) != 0 && ((set) & oldWitnesses(logId)) != 0)
#define hasAllWitnessAnswers(n) ((activeWitnesses(bestLog(n)) & ~witnessAnswers[n]) == 0)

#define isWitnessed(n, voters) \
  ((votersOf(n) & ~(voters)) == 0 || hasOneOfEach(witnessAcks[n], replicas[n].log) \
   || (HAS_RACE(election_skips_witness) && replicas[n].role == candidate) \
   || (HAS_RACE(survivors_skip_witness) && proof.restarts != 0 && (voters) == (votersOf(n) & ~BIT(proof.node))) \
   || (HAS_RACE(three_voters_skip_witness) && COUNT((voters) & votersOf(n)) >= 3))
#define replacesAnswer(n) \
  (!awaitsAllAnswers && (hasAllWitnessAnswers(n) || (HAS_RACE(one_witness_replaces_answer) && witnessAnswers[n] != 0)) \
   && 2 * (COUNT(replicas[n].answers & recoveryVoters(n)) + 1) > COUNT(recoveryVoters(n)))
#define isAllowedByWitnesses(n) \
  (isAtLeastAsNew(bestLog(n), witnessedLog[n]) && (!awaitsAllAnswers || hasAllWitnessAnswers(n)))
#define revealsLaterStarts(n) (hasOneOfEach(witnessAnswers[n], bestLog(n)) || HAS_RACE(proof_skips_witness))
#define allowsOldDisk(n) (!keepsDisks && ((wrongDisks & ~BIT(n)) == 0 || (awaitsAllAnswers && wrongDisks < BIT(NODES))))
/* The learner is promoted only when it has ceased to be a witness. */
#define allowsVoter(n) (!learnerIsWitness || (n == 3 && hasReplacement(committedEntry)))
#define resetWitnessAcks(n) \
  witnessAcks[n] = 0; knownStarts[n] = (replicas[n].role == follower -> 0 : ALL_WITNESSES)
#define resetWitnessAnswers(n) witnessAnswers[n] = 0; witnessedLog[n] = 0

#include "recovery.pml"

#define witnessKnowsLaterIncarnation(w, n) \
  ((witnesses[w].knownRestarts & restartsOf[n] & ~replicas[n].knownRestarts) != 0)

inline exchangeIncarnations(n, w) {
  known = witnesses[w].knownRestarts & ~replicas[n].knownRestarts;
  FOR_EACH(each, NODES) {
    replicas[n].answers = replicas[n].answers & ~((known & restartsOf[each]) != 0 -> BIT(each) : 0)
  }
  replicas[n].knownRestarts = replicas[n].knownRestarts | witnesses[w].knownRestarts;
  witnesses[w].knownRestarts = replicas[n].knownRestarts
}

inline acknowledge(n, w) {
  exchangeIncarnations(n, w);
  witnesses[w].term = replicas[n].term;
  witnessAcks[n] = witnessAcks[n] | (CONTAINS(knownStarts[n], w) || HAS_RACE(witness_start_ignored) -> BIT(w) : 0)
}

#define canAsk(n, w) \
  (CONTAINS(activeWitnesses(replicas[n].log), w) && !CONTAINS(witnessAcks[n], w) \
   && replicas[n].term >= witnesses[w].term && !witnessKnowsLaterIncarnation(w, n))
inline RecordTerm(n, w) {
  printf("STEP RecordTerm witness=%d candidate=%d term=%d\n", w, n, replicas[n].term);
  acknowledge(n, w)
}

inline RecordPosition(n, w) {
  FOR_EACH(each, NODES) { subset = subset | (replicas[n].responses[each] != 0 -> BIT(each) : 0) }
  if
  :: isMajority(subset, votersOf(n)) || HAS_RACE(witness_precedes_data) ->
     printf("STEP RecordPosition witness=%d leader=%d entry=%d\n", w, n, replicas[n].log);
     markGoal(NewWitnessCommits, w == 2 && hasReplacement(committedEntry) && replicas[n].log != committedEntry);
     witnesses[w].log = newerLog(witnesses[w].log, replicas[n].log);
     witnesses[w].isEmpty = false;
     wrongDisks = wrongDisks & ~(CONTAINS(knownStarts[n], w) -> WITNESS_DISK(w) : 0);
     acknowledge(n, w);
     /* So the loss of one voter never leaves a position that no recovery can reach. */
     known = 0;
     FOR_EACH(each, NODES) { known = known + isAtLeastAsNew(replicas[each].log, witnesses[w].log) }
     check(WitnessIsNotAhead, !keepsDisks || known >= 2)
  :: else
  fi
}

#define canAnswerAsWitness(n, w) \
  ((replicas[n].phase == ASKING || replicas[n].phase == RESUMING) && !CONTAINS(witnessAnswers[n], w) \
   && (!awaitsAllAnswers || (restartCount == 2 && COUNT(replicas[n].answers) == 2 && witnessAnswers[n] == w)) \
   && CONTAINS(activeWitnesses(bestLog(n)), w) && !witnesses[w].isEmpty && !witnessKnowsLaterIncarnation(w, n))
inline AnswerAsWitness(n, w) {
  printf("STEP AnswerAsWitness witness=%d to=%d entry=%d\n", w, n, witnesses[w].log);
  markGoal(WitnessesReplaceAnswer,
      replicas[n].phase == ASKING && COUNT(replicas[n].answers) == 1 && witnessAnswers[n] != 0 && committedEntry > 0
      && isAtLeastAsNew(bestLog(n), newerLog(witnessedLog[n], witnesses[w].log)));
  markGoal(WitnessReportsLoss, COUNT(replicas[n].answers) == 2 && !isAtLeastAsNew(bestLog(n), witnesses[w].log));
  exchangeIncarnations(n, w);
  witnessAnswers[n] = witnessAnswers[n] | BIT(w);
  witnessedLog[n] = newerLog(witnessedLog[n], witnesses[w].log);
  observeTerm(n, witnesses[w].term)
}

#define canRestartWitness (restartsWitness && !hasRestartedWitness && wrongDisks == 0 && (!HAS_RACE(voter_is_witness) || restartCount == 0))
inline RestartWitness(losesRecord) {
  printf("STEP RestartWitness witness=0 is_empty=%d\n", losesRecord);
  hasRestartedWitness = true;
  wrongDisks = WITNESS_DISK(0);
  witnesses[0].isEmpty = losesRecord;
  witnesses[0].term = 1;
  witnesses[0].log = 0;
  witnesses[0].knownRestarts = 0;
  FOR_EACH(each, NODES) { knownStarts[each] = knownStarts[each] & ~BIT(0) }
  if
  :: learnerIsWitness -> RestartWithOldDisk(NODES - 1, 0)
  :: HAS_RACE(voter_is_witness) -> RestartWithOldDisk(0, 0)
  :: else
  fi
}

inline ReplaceWitnesses(n) {
  replacingEntry = entryCount;
  Propose(n, votersOf(n))
}

#define pairNode (_pid - 1) / WITNESSES
#define pairWitness (_pid - 1) % WITNESSES
active [NODES * WITNESSES] proctype WitnessPair() {
  byte n = pairNode, w = pairWitness;
  do
  :: ACTION(replicas[n].role == candidate && canAsk(n, w), RecordTerm(n, w))
  :: ACTION(replicas[n].role == leader && !isIdleLeader(n) && canAsk(n, w), RecordPosition(n, w))
  :: ACTION(canAnswerAsWitness(n, w), AnswerAsWitness(n, w))
  :: ACTION(w == 0 && replacesWitnesses && replacingEntry == 0 && canPropose(n), ReplaceWitnesses(n))
  :: ACTION(_pid == 1 && canRestartWitness, RestartWitness(true))
  :: ACTION(_pid == 1 && canRestartWitness, RestartWitness(false))
  od
}
