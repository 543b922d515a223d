/*
 * Raft with single-server membership change, and replicas that restart with an old or empty disk.
 *
 * A log is the id of its last entry in one tree of all entries. A vote or acknowledgement is stored
 * at its receiver at once, but the receiver may act on any subset of them at any later time, which
 * covers delay and loss. An append may arrive at any time after its entry was created.
 */

#include "checks.pml"

#ifndef NODES
#define NODES 4
#endif
#define ENTRIES 6
#define RESTARTS 2

/* commit_witnesses.pml gives these their meaning. */
#ifndef WITNESSES
#define isWitnessed(n, voters) true
#define replacesAnswer(n) false
#define isAllowedByWitnesses(n) true
#define revealsLaterStarts(n) true
#define allowsOldDisk(n) ((wrongDisks & ~BIT(n)) == 0)
#define allowsVoter(n) true
#define resetWitnessAcks(n) skip
#define resetWitnessAnswers(n) skip
#endif

byte initialVoters = 7; /* bit set of nodes */
byte maxTerm = 3;
byte maxProposals = 1;  /* data entries and membership changes, besides each leader's first entry */
byte maxCampaigns;      /* 0 means no limit but maxTerm */
byte campaigners = 31;  /* bit set: the nodes that may campaign */
byte maxRestarts = 1;
byte restartOrder;      /* if not 0, its two digits are the nodes of the first and the second restart */
bool changesMembership;
bool lowersFloor;
bool revokesVoter;      /* once: two of three voters revoke the incarnation of the third */
bool shutsDownCleanly;  /* once each: a node writes a shutdown token, and that disk is copied */
byte tokenCount = 1;    /* the nodes below it do that */
bool hasRevokedVoter;   /* node 2 was revoked */
bool cancelsToken;      /* the other two get a proof that holds once that token is cancelled */
bool runsCopy;          /* the first process of node 0 goes on beside the one with the old disk */
bool hasRemovedVoter;   /* node 3 has replaced node 0, and answers carry committed positions */

mtype = {
  OneLeaderPerTerm,
  CommittedEntrySurvives,
  RecoveredReplicaLeads, RecoveryFollowsMembership, /* reachability goals */
  OldDiskRecoversFromOnePeer, OldDiskRecoversDuringRepair, TokenResumesReplica, TwoTokensResume
};
mtype = {
  old_disk_votes,             /* no recovery at all */
  old_incarnation_counts,     /* recovery without incarnations */
  votes_in_recovered_term,
  votes_below_floor,
  recovery_quorum_too_small,  /* answers intersect the quorums of the known membership only */
  recovery_keeps_membership,  /* recovery ignores a newer membership in the answers */
  reported_commit_ignored,    /* a floor may be below an entry that an answer calls committed */
  revocation_precedes_entries, /* the proof is issued although the follower lacks an entry */
  revocation_outlives_return, /* the proof holds although the revoked voter has recovered */
  token_is_reusable,
  token_is_not_cancelled,     /* a proof is used while its voter can still resume */
  token_ignores_later_start,  /* a token resumes an incarnation that a peer knows to be obsolete */
  vote_outlives_incarnation,  /* a vote that waited for the disk names an incarnation drawn meanwhile */
  vote_names_no_incarnation   /* a vote for an earlier incarnation of the candidate counts */
};
mtype = { follower, candidate, leader };

/* Phases of recovery, as in Recovery.java. */
#define COMPLETE 0
#define ASKING 1
#define CATCHING_UP 2
#define RESUMING 3 /* asking, with a shutdown token and the incarnation that wrote it */
#define hasEnoughAnswers(n) (replicas[n].phase == COMPLETE || replicas[n].phase == CATCHING_UP)

#define RESPONDED 128 /* In a response, the low bits are the restarts that its sender knew. */

typedef Entry {
  byte term;
  byte ancestors;        /* bit set of entries, itself included */
  byte voters;
  byte origin;           /* the earliest membership since which no voter was removed */
  byte membership        /* the entry that set the voters */
}
typedef Replica {
  mtype role;
  byte term;
  bool hasVoted;
  byte log;
  byte knownRestarts;    /* bit set: the durable incarnation table */
  byte responses[NODES]; /* votes of a candidate, or acknowledgements of a leader's last entry */
  byte phase;
  byte answers;          /* bit set: the peers that answered this round of recovery */
  byte bestAnswer;       /* the most up-to-date log among those answers */
  bool answerHasProof;
  byte reportedCommit;   /* the last entry that an answer to this incarnation called committed */
  byte floor             /* the log that this replica stands in for until its own is as new */
}
/* A RequestVote of an incarnation that has ended. */
typedef Request { byte origin; byte term; byte log }

/* `restarts` are those of the revoked node that the survivors knew, the revocation included. */
typedef Proof { byte node; byte restarts; byte membership; bool namesToken }
typedef Disk { byte term; bool hasVoted; byte log; byte knownRestarts }

Proof proof;
byte revocation;            /* its bit among the restarts */
byte revokedRestarts;
Disk tokenDisks[2];
byte usedTokens, grantedTokens; /* bit sets of nodes; the log of another group records the use */
bool isTokenCancelled, isTokenDiskRestored;
Entry entries[ENTRIES];
Replica replicas[NODES];
Replica otherProcess;       /* of node 0; its term is 0 if there is none */
Request oldRequest;
byte entryCount = 1, campaignCount, proposalCount, restartCount;
byte restartsOf[NODES];     /* bit set */
byte wrongDisks;            /* bit set: replicas that still recover from an old or empty disk */
byte committedEntry;
byte termsWithLeader = 2;   /* bit set */
byte each, subset, known;   /* live within one d_step */
bool isQuorum;

#define votersOf(n) entries[replicas[n].log].voters
#define membershipOf(logId) entries[logId].membership
#define isMajority(set, members) (2 * COUNT((set) & (members)) > COUNT(members))
#define hasEntry(logId, e) CONTAINS(entries[logId].ancestors, e)
/* Within one term, a later entry has a higher id. */
#define isAtLeastAsNew(a, b) \
  (entries[a].term > entries[b].term || (entries[a].term == entries[b].term && a >= b))

#define ACTION(guard, effect) \
  d_step { (guard) -> effect; each = 0; subset = 0; known = 0; isQuorum = false }

inline assumeRole(n, newRole) {
  replicas[n].role = newRole;
  FOR_EACH(each, NODES) { replicas[n].responses[each] = 0 }
  resetWitnessAcks(n)
}

inline observeTerm(n, seenTerm) {
  if
  :: seenTerm > replicas[n].term ->
     replicas[n].term = seenTerm;
     replicas[n].hasVoted = false;
     assumeRole(n, follower)
  :: else
  fi
}

inline respond(sender, receiver) {
  replicas[receiver].responses[sender] = RESPONDED | replicas[sender].knownRestarts
}

/* Looks for a majority of responses of which none is known, from the others, to be superseded. */
inline findQuorum(n) {
  for (subset : 1 .. BIT(NODES) - 1) {
    if
    :: !isQuorum && isMajority(subset, votersOf(n)) && isWitnessed(n, subset) ->
       known = replicas[n].knownRestarts | RESPONDED;
       FOR_EACH(each, NODES) { known = known | (CONTAINS(subset, each) -> replicas[n].responses[each] : 0) }
       known = (HAS_RACE(old_incarnation_counts) -> RESPONDED : known);
       isQuorum = true;
       FOR_EACH(each, NODES) {
         isQuorum = isQuorum && (!CONTAINS(subset, each)
             || (known & (restartsOf[each] | RESPONDED) & ~replicas[n].responses[each]) == 0)
       }
    :: else
    fi
  }
  skip
}

inline appendEntry(n, newVoters) {
  entries[entryCount].term = replicas[n].term;
  entries[entryCount].ancestors = entries[replicas[n].log].ancestors | BIT(entryCount);
  entries[entryCount].voters = newVoters;
  entries[entryCount].membership = (newVoters == votersOf(n) -> membershipOf(replicas[n].log) : entryCount);
  entries[entryCount].origin = ((votersOf(n) & ~(newVoters)) == 0 -> entries[replicas[n].log].origin : entryCount);
  replicas[n].log = entryCount;
  entryCount++;
  assumeRole(n, leader);
  respond(n, n)
}

inline enterPhase(n, newPhase) {
  replicas[n].phase = newPhase;
  replicas[n].floor = (newPhase == CATCHING_UP -> replicas[n].floor : 0);
  replicas[n].reportedCommit = (newPhase == CATCHING_UP -> replicas[n].reportedCommit : 0);
  replicas[n].answers = 0;
  replicas[n].answerHasProof = false;
  replicas[n].bestAnswer = 0;
  resetWitnessAnswers(n)
}

#define reachesReportedCommit(n, logId) \
  (isAtLeastAsNew(logId, replicas[n].reportedCommit) || HAS_RACE(reported_commit_ignored))
#define reachesFloor(n, logId) (isAtLeastAsNew(logId, replicas[n].floor) && reachesReportedCommit(n, logId))

inline completeRecoveryAtFloor(n) {
  if
  :: replicas[n].phase == CATCHING_UP && reachesFloor(n, replicas[n].log) ->
     printf("NOTE node %d has recovered\n", n);
     wrongDisks = wrongDisks & ~BIT(n);
     enterPhase(n, COMPLETE)
  :: else
  fi
}

/* ---- Raft ---- */

/* A replica that is no voter may campaign too. Its own vote and acknowledgements count for nothing. */
#define canCampaign(n) \
  (replicas[n].phase == COMPLETE && replicas[n].role != leader && replicas[n].term < maxTerm \
   && CONTAINS(campaigners, n) && (maxCampaigns == 0 || campaignCount < maxCampaigns))
inline Campaign(n) {
  campaignCount = campaignCount + (maxCampaigns > 0);
  replicas[n].term++;
  printf("STEP Campaign node=%d term=%d\n", n, replicas[n].term);
  replicas[n].hasVoted = true;
  assumeRole(n, candidate);
  respond(n, n)
}

#define canGrant(n, requestTerm, requestLog) \
  (hasEnoughAnswers(n) && isAtLeastAsNew(requestLog, replicas[n].log) \
   && (reachesFloor(n, requestLog) || HAS_RACE(votes_below_floor)) \
   && (requestTerm > replicas[n].term || (requestTerm == replicas[n].term && !replicas[n].hasVoted)))
inline Vote(n, c, requestTerm, isCounted) {
  printf("STEP Vote node=%d candidate=%d term=%d\n", n, c, requestTerm);
  observeTerm(n, requestTerm);
  replicas[n].hasVoted = true;
  if
  :: (isCounted) && replicas[c].role == candidate && replicas[c].term == requestTerm ->
     respond(n, c);
     replicas[c].responses[n] = replicas[c].responses[n] | (HAS_RACE(vote_outlives_incarnation) -> restartsOf[n] : 0)
  :: else
  fi
}

inline BecomeLeader(n) {
  printf("STEP BecomeLeader node=%d term=%d\n", n, replicas[n].term);
  check(OneLeaderPerTerm, !CONTAINS(termsWithLeader, replicas[n].term));
  check(CommittedEntrySurvives,
      replicas[n].term < entries[committedEntry].term || hasEntry(replicas[n].log, committedEntry));
  markGoal(RecoveredReplicaLeads, restartsOf[n] != 0 && committedEntry > 0);
  termsWithLeader = termsWithLeader | BIT(replicas[n].term);
  appendEntry(n, votersOf(n))
}

/* A leader proposes only after its last entry, which is of its own term, is committed. */
#define isIdleLeader(n) (replicas[n].role == leader && replicas[n].responses[n] == 0)
#define canPropose(n) (isIdleLeader(n) && proposalCount < maxProposals && CONTAINS(votersOf(n), n))
inline Propose(n, newVoters) {
  printf("STEP Propose node=%d entry=%d voters=%d\n", n, entryCount, newVoters);
  proposalCount++;
  appendEntry(n, newVoters)
}

#define canAppend(n, e) \
  (e < entryCount && entries[e].term >= replicas[n].term \
   && !(replicas[n].role == leader && entries[e].term == replicas[n].term))
inline Append(n, e) {
  printf("STEP Append node=%d entry=%d\n", n, e);
  observeTerm(n, entries[e].term);
  assumeRole(n, follower);
  replicas[n].log = (hasEntry(replicas[n].log, e) -> replicas[n].log : e);
  FOR_EACH(each, NODES) {
    if
    :: (hasEnoughAnswers(n) && replicas[each].role == leader && !isIdleLeader(each)
        && replicas[each].log == e) -> respond(n, each)
    :: else
    fi
  }
  completeRecoveryAtFloor(n)
}

inline Commit(n) {
  printf("STEP Commit node=%d entry=%d\n", n, replicas[n].log);
  check(CommittedEntrySurvives,
      hasEntry(replicas[n].log, committedEntry) || hasEntry(committedEntry, replicas[n].log));
  /* Every leader of a later term must have had the entry. */
  FOR_EACH(each, entryCount) {
    check(CommittedEntrySurvives, entries[each].term <= replicas[n].term || hasEntry(each, replicas[n].log))
  }
  committedEntry = (hasEntry(committedEntry, replicas[n].log) -> committedEntry : replicas[n].log);
  assumeRole(n, leader)
}

inline actOnQuorum(n) {
  findQuorum(n);
  if
  :: isQuorum && replicas[n].role == candidate -> BecomeLeader(n)
  :: isQuorum && replicas[n].role == leader -> Commit(n)
  :: else
  fi
}

/* ---- Recovery ---- */

/* The first restart is of node 0. That loses no behaviour, because the first leader is any node. */
#define canRestart(n) (restartCount < maxRestarts && (n == 0 || restartCount > 0 || cancelsToken || restartOrder != 0) \
   && (restartOrder == 0 || n == (restartCount == 0 -> restartOrder / 10 : restartOrder % 10)))
inline Restart(n) {
  printf("STEP Restart node=%d\n", n);
  restartsOf[n] = restartsOf[n] | BIT(restartCount);
  replicas[n].knownRestarts = replicas[n].knownRestarts | restartsOf[n];
  restartCount++;
  assumeRole(n, follower);
  enterPhase(n, (HAS_RACE(old_disk_votes) -> COMPLETE : ASKING))
}

/* Node 0 has two processes, of which either may get any message. It counts as a wrong disk for ever. */
#define SWAP(field) known = replicas[0].field; replicas[0].field = otherProcess.field; otherProcess.field = known
inline SwitchProcess() {
  printf("STEP SwitchProcess node=0\n");
  SWAP(role); SWAP(term); SWAP(hasVoted); SWAP(log); SWAP(knownRestarts); SWAP(phase);
  FOR_EACH(each, NODES) { SWAP(responses[each]) }
  SWAP(answers); SWAP(bestAnswer); SWAP(answerHasProof); SWAP(reportedCommit); SWAP(floor)
}

/* Entry 0 stands for an empty disk too: such a replica is told the initial membership. */
#define canRestartWithOldDisk(n, e) \
  (canRestart(n) && allowsOldDisk(n) && (n == 0 || otherProcess.term == 0) \
   && e < entryCount && isAtLeastAsNew(replicas[n].log, e))
inline RestartWithOldDisk(n, e) {
  printf("STEP RestoreOldDisk node=%d last_entry=%d\n", n, e);
  if
  :: runsCopy && n == 0 && otherProcess.term == 0 -> SwitchProcess()
  :: !runsCopy && replicas[n].role == candidate ->
     oldRequest.origin = n;
     oldRequest.term = replicas[n].term;
     oldRequest.log = replicas[n].log
  :: else
  fi;
  wrongDisks = wrongDisks | BIT(n);
  replicas[n].log = e;
  replicas[n].term = entries[e].term;
  replicas[n].hasVoted = false;
  replicas[n].knownRestarts = 0;
  Restart(n)
}

#define newerLog(a, b) (isAtLeastAsNew(a, b) -> (a) : (b))

/*
 * A removed voter never catches up. Its old disk ceases to count as wrong when it has heard that
 * its removal committed, because it passes that on. Without hasRemovedVoter no answer reports a
 * commit, which only allows more steps.
 */
inline reportCommit(responder, n) {
  known = (hasRemovedVoter && hasEntry(replicas[responder].log, committedEntry)
      -> committedEntry : replicas[responder].reportedCommit);
  replicas[n].reportedCommit = newerLog(replicas[n].reportedCommit, known);
  wrongDisks = wrongDisks & ~(known != 0 && !CONTAINS(entries[known].voters, n) -> BIT(n) : 0)
}

/*
 * A peer answers even while it recovers, with its own log or, for an empty disk, with its floor.
 * It records the incarnation first. A replica that is catching up asks again, for a lower floor.
 * A peer that knows a later incarnation makes the replica draw a new one, which is a Restart here.
 */
#define knownRestartsOf(n, observer) (replicas[observer].knownRestarts & restartsOf[n])
#define knowsLaterIncarnation(peer, n) ((knownRestartsOf(n, peer) & ~replicas[n].knownRestarts) != 0)
#define canAnswer(peer, n) \
  (peer != n && !CONTAINS(replicas[n].answers, peer) \
   && (replicas[peer].phase != RESUMING || CONTAINS(grantedTokens, peer)) \
   && (!knowsLaterIncarnation(peer, n) || HAS_RACE(token_ignores_later_start)) \
   && !(runsCopy && knowsLaterIncarnation(n, peer)) \
   && (!hasEnoughAnswers(n) || (replicas[n].phase == CATCHING_UP && lowersFloor)))
inline Answer(responder, n, reportedLog) {
  printf("STEP Answer node=%d to=%d term=%d last_entry=%d\n", responder, n, replicas[responder].term, reportedLog);
  replicas[responder].knownRestarts = replicas[responder].knownRestarts | knownRestartsOf(n, n);
  markGoal(TwoTokensResume,
      replicas[responder].phase == RESUMING && replicas[n].phase == RESUMING && grantedTokens == 3);
  /* A survivor that knows the revocation may hold the proof: from its disk, the leader or an answer. */
  replicas[n].answerHasProof = replicas[n].answerHasProof || (proof.namesToken && responder != proof.node) ||
      (proof.restarts != 0 && responder != proof.node && (replicas[responder].knownRestarts & revocation) != 0);
  /* A peer that has restarted since its answer may have forgotten this incarnation. */
  known = replicas[responder].knownRestarts & ~replicas[n].knownRestarts;
  FOR_EACH(each, NODES) {
    replicas[n].answers = replicas[n].answers & ~((known & restartsOf[each]) != 0 -> BIT(each) : 0)
  }
  replicas[n].knownRestarts = replicas[n].knownRestarts | replicas[responder].knownRestarts;
  replicas[n].answers = replicas[n].answers | BIT(responder);
  replicas[n].bestAnswer = newerLog(replicas[n].bestAnswer, reportedLog);
  reportCommit(responder, n);
  observeTerm(n, replicas[responder].term)
}

/*
 * The peers alone must be a majority of the newest membership. Then they also intersect every
 * quorum of a membership that differs by one node and that none of them has heard of yet.
 */
#define bestLog(n) newerLog(replicas[n].log, replicas[n].bestAnswer)
#define recoveryVoters(n) \
  (HAS_RACE(recovery_keeps_membership) -> votersOf(n) : entries[bestLog(n)].voters)
/* The proof stands in for the revoked voter's answer, while that voter's own recovery needs every peer. */
#define hasProofInForce(n) \
  (replicas[n].answerHasProof && revealsLaterStarts(n) && n != proof.node && CONTAINS(recoveryVoters(n), n) \
   && (knownRestartsOf(proof.node, n) == proof.restarts || HAS_RACE(revocation_outlives_return)) \
   && (!proof.namesToken || isTokenCancelled || HAS_RACE(token_is_not_cancelled)) \
   && entries[bestLog(n)].origin == proof.membership && COUNT(recoveryVoters(n)) <= 4 \
   && isMajority(replicas[n].answers | BIT(proof.node), recoveryVoters(n)))
#define canAcceptFloor(n) \
  (replicas[n].answers != 0 && replicas[n].phase != RESUMING && reachesReportedCommit(n, bestLog(n)) \
   && isAllowedByWitnesses(n) \
   && (isMajority(replicas[n].answers, recoveryVoters(n)) || hasProofInForce(n) || replacesAnswer(n) \
       || (HAS_RACE(recovery_quorum_too_small) && !isMajority(~replicas[n].answers, recoveryVoters(n)))))
inline AcceptFloor(n) {
  printf("STEP AcceptFloor node=%d term=%d last_entry=%d\n", n, replicas[n].term, bestLog(n));
  markGoal(RecoveryFollowsMembership, recoveryVoters(n) != votersOf(n));
  markGoal(OldDiskRecoversFromOnePeer, COUNT(replicas[n].answers) == 1 && !hasEntry(replicas[n].log, committedEntry));
  markGoal(OldDiskRecoversDuringRepair,
      COUNT(recoveryVoters(n)) == 4 && COUNT(replicas[n].answers) == 2 && !hasEntry(replicas[n].log, committedEntry));
  /* An earlier incarnation may have voted in this term. */
  replicas[n].hasVoted =
      replicas[n].hasVoted || (replicas[n].phase == ASKING && !HAS_RACE(votes_in_recovered_term));
  replicas[n].floor = bestLog(n);
  enterPhase(n, CATCHING_UP);
  completeRecoveryAtFloor(n)
}

/* ---- Restarts beside a dead voter ---- */

/*
 * A revocation is a restart of which its target knows nothing, whether that is dead or not. If the
 * revoker does not know the target's incarnation, that one is taken to compare higher.
 */
#define canRevoke(n, target) (revokesVoter && revocation == 0 && n != target && replicas[n].role == follower)
inline Revoke(n, target) {
  printf("STEP Revoke node=%d target=%d\n", n, target);
  revocation = BIT(6);
  proof.node = target;
  replicas[target].knownRestarts = replicas[target].knownRestarts |
      ((knownRestartsOf(target, target) & ~replicas[n].knownRestarts) == 0 -> 0 : revocation);
  restartsOf[target] = restartsOf[target] | revocation;
  replicas[n].knownRestarts = replicas[n].knownRestarts | revocation;
  revokedRestarts = knownRestartsOf(target, n)
}

#define canIssueProof(n, peer) \
  (revocation != 0 && proof.restarts == 0 && isIdleLeader(n) && COUNT(votersOf(n)) == 3 \
   && votersOf(n) == (BIT(n) | BIT(peer) | BIT(proof.node)) \
   && replicas[peer].term == replicas[n].term && hasEnoughAnswers(peer) \
   && knownRestartsOf(proof.node, peer) == revokedRestarts \
   && (knownRestartsOf(proof.node, n) & ~revokedRestarts) == 0 \
   && (replicas[peer].log == replicas[n].log || HAS_RACE(revocation_precedes_entries)))
inline IssueProof(n, peer) {
  printf("STEP IssueProof node=%d follower=%d revoked=%d\n", n, peer, proof.node);
  replicas[n].knownRestarts = replicas[n].knownRestarts | replicas[peer].knownRestarts;
  proof.restarts = revokedRestarts;
  proof.membership = membershipOf(replicas[n].log)
}

inline copyDisk(source, target) {
  target.term = source.term;
  target.hasVoted = source.hasVoted;
  target.log = source.log;
  target.knownRestarts = source.knownRestarts
}

#define canShutDown(n) \
  (shutsDownCleanly && n < tokenCount && tokenDisks[n].term == 0 && replicas[n].phase == COMPLETE \
   && (revocation == 0 || knownRestartsOf(proof.node, n) != revokedRestarts))
inline RestartCleanly(n) {
  printf("STEP RestartCleanly node=%d\n", n);
  copyDisk(replicas[n], tokenDisks[n]);
  assumeRole(n, follower);
  enterPhase(n, RESUMING)
}

#define canRestoreTokenDisk(n) (n < tokenCount && tokenDisks[n].term != 0 && !isTokenDiskRestored && (wrongDisks & ~BIT(n)) == 0)
inline RestoreTokenDisk(n) {
  printf("STEP RestoreTokenDisk node=%d\n", n);
  isTokenDiskRestored = true;
  grantedTokens = grantedTokens & ~BIT(n);
  wrongDisks = BIT(n);
  copyDisk(tokenDisks[n], replicas[n]);
  assumeRole(n, follower);
  enterPhase(n, RESUMING)
}

#define canRedeemToken(n) \
  (replicas[n].phase == RESUMING && (!CONTAINS(usedTokens, n) || HAS_RACE(token_is_reusable)))
inline RedeemToken(n) {
  printf("STEP RedeemToken node=%d\n", n);
  usedTokens = usedTokens | BIT(n);
  grantedTokens = grantedTokens | BIT(n)
}

/* A start that recovers with a new incarnation may leave the token unused, but its peers know of it. */
#define canResume(n) \
  (replicas[n].phase == RESUMING && CONTAINS(grantedTokens, n) && CONTAINS(votersOf(n), n) \
   && isMajority(replicas[n].answers | BIT(n), votersOf(n)) && revealsLaterStarts(n) \
   && membershipOf(bestLog(n)) == membershipOf(replicas[n].log))
inline Resume(n) {
  printf("STEP Resume node=%d\n", n);
  markGoal(TokenResumesReplica, COUNT(replicas[n].answers) == 1 && committedEntry > 0);
  wrongDisks = wrongDisks & ~BIT(n);
  enterPhase(n, COMPLETE)
}

/* Node 0 announced its token and incarnation as it shut down. It may have started again since then. */
#define canIssueTokenProof(n, peer) \
  (cancelsToken && tokenDisks[0].term != 0 && !proof.namesToken && isIdleLeader(n) && COUNT(votersOf(n)) == 3 \
   && votersOf(n) == (BIT(n) | BIT(peer) | BIT(0)) \
   && replicas[peer].term == replicas[n].term && hasEnoughAnswers(peer) && replicas[peer].log == replicas[n].log)
inline IssueTokenProof(n, peer) {
  printf("STEP IssueTokenProof node=%d follower=%d\n", n, peer);
  proof.namesToken = true;
  proof.restarts = tokenDisks[0].knownRestarts & restartsOf[0];
  proof.membership = membershipOf(replicas[n].log)
}

inline CancelToken(n) {
  printf("STEP CancelToken node=%d\n", n);
  usedTokens = usedTokens | BIT(0);
  isTokenCancelled = true
}

/* ---- Drivers ---- */

proctype Node(byte n) {
  do
  :: ACTION(canCampaign(n), Campaign(n))
  :: ACTION(replicas[n].responses[n] != 0, actOnQuorum(n))
  :: ACTION(canPropose(n) && !changesMembership, Propose(n, votersOf(n)))
  :: ACTION(oldRequest.term != 0 && n != oldRequest.origin && canGrant(n, oldRequest.term, oldRequest.log),
         Vote(n, oldRequest.origin, oldRequest.term, HAS_RACE(vote_names_no_incarnation)))
  :: ACTION(canRestart(n) && maxRestarts > 1, Restart(n))
  /* A coordinator gives its token up as soon as a peer recovers without one. */
  :: ACTION(tokenCount > 1 && replicas[n].phase == RESUMING && canRestart(n), Restart(n))
  :: ACTION(canAcceptFloor(n), AcceptFloor(n))
  :: ACTION(n == 0 && otherProcess.term != 0, SwitchProcess())
  :: ACTION(canShutDown(n), RestartCleanly(n))
  :: ACTION(canRestoreTokenDisk(n), RestoreTokenDisk(n))
  :: ACTION(canRedeemToken(n), RedeemToken(n))
  :: ACTION(proof.namesToken && replicas[n].answerHasProof && !CONTAINS(usedTokens, 0), CancelToken(n))
  :: ACTION(canResume(n), Resume(n))
  od
}

#define toggled(n, peer) (votersOf(n) ^ BIT(peer))

proctype Pair(byte n; byte peer) {
  do
  :: ACTION(replicas[peer].role == candidate && CONTAINS(votersOf(peer), n)
         && canGrant(n, replicas[peer].term, replicas[peer].log),
         Vote(n, peer, replicas[peer].term, true))
  :: ACTION(canPropose(n) && changesMembership && COUNT(toggled(n, peer)) >= 3 && allowsVoter(peer), Propose(n, toggled(n, peer)))
  :: ACTION(canRevoke(n, peer), Revoke(n, peer))
  :: ACTION(canIssueTokenProof(n, peer), IssueTokenProof(n, peer))
  :: ACTION(canIssueProof(n, peer), IssueProof(n, peer))
  :: ACTION(canAnswer(peer, n), Answer(peer, n, replicas[peer].log))
  :: ACTION(canAnswer(peer, n) && replicas[peer].phase == CATCHING_UP, Answer(peer, n, replicas[peer].floor))
  od
}

proctype LogEntry(byte n; byte e) {
  do
  :: ACTION(e > 0 && canAppend(n, e), Append(n, e))
  :: ACTION(canRestartWithOldDisk(n, e), RestartWithOldDisk(n, e))
  od
}

/* Node 3 replaces node 0 while node 2 lags. Node 0 returns with an old disk and gets one answer. */
inline replaceFirstVoter() {
  Propose(1, 15); Append(0, 1); Append(3, 1); actOnQuorum(1);
  isQuorum = false;
  Propose(1, 14); Append(3, 2); actOnQuorum(1);
  RestartWithOldDisk(0, 0); Answer(3, 0, 2)
}

inline revokeThirdVoter(first, second) {
  replicas[first].role = leader;
  Revoke(second, 2); IssueProof(first, second);
  /* A learner's first recovery needs both survivors. */
  replicas[3].knownRestarts = revocation
}

init {
  byte n, other;
  atomic {
    CONFIGURE;
    entries[0].term = 1;
    entries[0].ancestors = BIT(0);
    entries[0].voters = initialVoters;
    FOR_EACH(n, NODES) {
      replicas[n].role = follower;
      replicas[n].term = 1;
      replicas[n].hasVoted = true;
      if
      :: changesMembership || CONTAINS(initialVoters, n) ->
         run Node(n);
         FOR_EACH(other, NODES) {
           if
           :: changesMembership || CONTAINS(initialVoters, other) -> run Pair(n, other)
           :: else
           fi
         }
         FOR_EACH(other, maxTerm + maxProposals) { run LogEntry(n, other) }
      :: else
      fi
    }
    /* By symmetry, the first leader is the node that restarts first, or one other node. */
    if
    :: !hasRemovedVoter && !hasRevokedVoter && CONTAINS(initialVoters, 0) -> replicas[0].role = leader
    :: !hasRemovedVoter && !hasRevokedVoter -> replicas[1].role = leader
    :: ACTION(hasRevokedVoter, revokeThirdVoter(0, 1))
    :: ACTION(hasRevokedVoter, revokeThirdVoter(1, 0))
    :: ACTION(hasRemovedVoter, replaceFirstVoter())
    fi
  }
}
