/*
 * `recover --lost-nodes` for one group. See journal/decisions/lost-nodes.md.
 *
 * Before the loss node 1 leads, so every log is a prefix of its own and is given by its length. Entry 2 makes node 3 a voter,
 * and entry 3 removes node 0. Nodes 4 and 5 are the commit witnesses. Any set of nodes is lost at once. Two commands may run,
 * and each may miss the answers of one survivor.
 */

#include "checks.pml"

#define REPLICAS 4
#define LEADER 1
#define WITNESS_SET 48
#define NOBODY 7

bool hasWitnesses;

mtype = {
  OneHistoryContinues, SurvivingEntriesStay, VerdictIsTrue, OldDiskCatchesUp,
  LossIsRuledOut, LossIsReported /* reachability goals */
};
mtype = {
  survey_skips_silent_replica, /* the command goes on without a replica that is neither named nor has answered */
  any_survivor_continues,      /* not the one with the best log */
  removed_voter_rules_out_loss, /* the survivor's own log shows that it is a voter */
  one_witness_rules_out_loss,
  lost_nodes_are_not_fenced,
  reduced_group_recovers_alone /* the only voter does not wait for the current topology */
};

byte lengths[REPLICAS + 2]; /* of a witness: its position */
byte acknowledgedLength;
byte lostNodes;             /* bit sets */
byte fencingNodes;          /* their topology names the lost nodes */
byte continuedNodes;        /* they follow the forced history */
bool haveLostNodesReturned;
byte chosenNode = NOBODY;
bool isSuccessorPlaced;     /* the coordinators' topology has a new replica */
bool hasGrown;              /* that replica is a voter */
mtype = { running, stale_topology, no_successor, knows_successor };
mtype restartState = running; /* what the chosen node has learned since it started on an old disk */
byte each, other, electors, bestNode;
bool isElectable;           /* these five are live within one d_step */

#define ACTION(guard, effect) d_step { (guard) -> effect; each = 0; other = 0; electors = 0; bestNode = 0; isElectable = false }
#define votersAt(length) ((length) < 2 -> 7 : ((length) == 2 -> 15 : 14))
#define isMajority(set, voters) (2 * COUNT((set) & (voters)) > COUNT(voters))
#define holders(length) \
  ((lengths[0] >= (length)) | (lengths[1] >= (length)) << 1 | (lengths[2] >= (length)) << 2 | (lengths[3] >= (length)) << 3)
#define SURVIVORS (15 & ~lostNodes)

/* ---- The group before the loss ---- */

#define leaderVoters votersAt(lengths[LEADER])
#define isOnMajority (isMajority(holders(lengths[LEADER]), leaderVoters))
#define isWitnessed \
  (!hasWitnesses || (leaderVoters & ~holders(lengths[LEADER])) == 0 \
   || lengths[4] == lengths[LEADER] || lengths[5] == lengths[LEADER])

/* ---- LostNodePlan and ForcedContinuation ---- */

/* Sets isElectable if `candidates` alone can elect one of them by the ordinary rules. */
inline findElection(candidates) {
  FOR_EACH(each, REPLICAS) {
    electors = (candidates) & ~holders(lengths[each] + 1);
    isElectable = isElectable || (CONTAINS(candidates, each) && isMajority(electors, votersAt(lengths[each])))
  }
}

#define isWitnessCovered(w, node) (!CONTAINS(lostNodes, w) && lengths[w] <= lengths[node])
/* The topology shows a change from before its first entry until after its last. */
#define hasTopologysVoters(node) (lengths[LEADER] < 2 || (acknowledgedLength >= 3 && lengths[node] >= 3))
#define rulesOutLoss(node) \
  (hasWitnesses && CONTAINS(votersAt(lengths[node]), node) \
   && (hasTopologysVoters(node) || HAS_RACE(removed_voter_rules_out_loss)) \
   && (HAS_RACE(one_witness_rules_out_loss) -> isWitnessCovered(4, node) || isWitnessCovered(5, node) \
                                             : isWitnessCovered(4, node) && isWitnessCovered(5, node)))

#define canContinue(answered) \
  (lostNodes != 0 && (answered) != 0 && ((answered) & continuedNodes) == 0 && !haveLostNodesReturned \
   && ((answered) == SURVIVORS || HAS_RACE(survey_skips_silent_replica)) \
   && (((answered) & ~fencingNodes) == 0 || HAS_RACE(lost_nodes_are_not_fenced)))
inline ContinueGroup(answered) {
  bestNode = NOBODY;
  FOR_EACH(other, REPLICAS) {
    if
    :: CONTAINS(answered, other) &&
       (bestNode == NOBODY || (lengths[other] > lengths[bestNode] && !HAS_RACE(any_survivor_continues))) -> bestNode = other
    :: else
    fi
  }
  findElection(answered);
  if
  :: !isElectable ->
     printf("STEP ContinueGroup node=%d answered=%d\n", bestNode, answered);
     check(OneHistoryContinues, chosenNode == NOBODY);
     check(SurvivingEntriesStay, (SURVIVORS & holders(lengths[bestNode] + 1)) == 0);
     check(VerdictIsTrue, !rulesOutLoss(bestNode) || acknowledgedLength <= lengths[bestNode]);
     markGoal(LossIsRuledOut, rulesOutLoss(bestNode) && acknowledgedLength == MAX_LENGTH);
     markGoal(LossIsReported, acknowledgedLength > lengths[bestNode]);
     chosenNode = bestNode;
     continuedNodes = BIT(bestNode)
  :: else
  fi
}

/* A node that has started serves only after a member has verified it, which none does whose topology names it as lost. */
#define canVerifyLostNodes ((SURVIVORS & ~fencingNodes) != 0)
inline ElectInOldHistory() {
  other = (SURVIVORS | (haveLostNodesReturned -> lostNodes : 0)) & 15 & ~continuedNodes;
  findElection(other);
  if
  :: isElectable -> printf("STEP ElectInOldHistory\n"); check(OneHistoryContinues, false)
  :: else
  fi
}

/* The chosen node has started on a copy of its disk from when it was the only voter. It needs the answers of its topology's replicas. */
#define canRecoverAlone \
  (restartState == no_successor || (restartState == stale_topology && HAS_RACE(reduced_group_recovers_alone)))
inline RecoverAlone() {
  printf("STEP RecoverAlone node=%d\n", chosenNode);
  check(OldDiskCatchesUp, !hasGrown);
  restartState = running
}

proctype Node(byte n) {
  do
  :: ACTION(lostNodes == 0 && n < REPLICAS && lengths[n] < lengths[LEADER] && (n != 0 || lengths[LEADER] < 3),
            printf("STEP Replicate node=%d\n", n); lengths[n]++)
  :: ACTION(lostNodes == 0 && n >= REPLICAS && hasWitnesses && isOnMajority && lengths[n] < lengths[LEADER],
            printf("STEP RecordPosition witness=%d\n", n); lengths[n] = lengths[LEADER])
  :: ACTION(lostNodes != 0 && CONTAINS(SURVIVORS & ~fencingNodes, n),
            printf("STEP FenceLostNodes node=%d\n", n); fencingNodes = fencingNodes | BIT(n))
  :: ACTION(canContinue(SURVIVORS & ~BIT(n)), ContinueGroup(SURVIVORS & ~BIT(n)))
  :: ACTION(chosenNode != NOBODY && CONTAINS(SURVIVORS & ~continuedNodes, n),
            printf("STEP FollowNewHistory node=%d\n", n); continuedNodes = continuedNodes | BIT(n))
  od
}

proctype Group() {
  byte nodes;
  do
  :: ACTION(lostNodes == 0 && acknowledgedLength == lengths[LEADER] && lengths[LEADER] < MAX_LENGTH,
            printf("STEP Append\n"); lengths[LEADER]++)
  :: ACTION(lostNodes == 0 && acknowledgedLength < lengths[LEADER] && isOnMajority && isWitnessed,
            printf("STEP Acknowledge\n"); acknowledgedLength = lengths[LEADER])
  :: atomic { lostNodes == 0 -> select (nodes : 1 .. 63); printf("STEP LoseNodes nodes=%d\n", nodes); lostNodes = nodes; nodes = 0 }
  :: ACTION(chosenNode != NOBODY && !haveLostNodesReturned && canVerifyLostNodes,
            printf("STEP ReturnLostNodes\n"); haveLostNodesReturned = true)
  :: ACTION(chosenNode != NOBODY, ElectInOldHistory())
  :: ACTION(chosenNode != NOBODY && !isSuccessorPlaced, printf("STEP PlaceSuccessor\n"); isSuccessorPlaced = true)
  :: ACTION(isSuccessorPlaced && !hasGrown && restartState == running, printf("STEP PromoteSuccessor\n"); hasGrown = true)
  :: ACTION(chosenNode != NOBODY && restartState == running, printf("STEP RestoreOldDisk\n"); restartState = stale_topology)
  :: ACTION(restartState == stale_topology,
            printf("STEP ReceiveTopology\n"); restartState = (isSuccessorPlaced -> knows_successor : no_successor))
  :: ACTION(canRecoverAlone, RecoverAlone())
  od
}

init {
  byte first;
  atomic {
    CONFIGURE;
    run Group();
    FOR_EACH(first, REPLICAS + 2) { run Node(first) }
  }
}
