/*
 * Replica changes of one shard. The coordinator names the target voters outside the shard's log,
 * and a server deletes its replica when a topology no longer names it as a host.
 *
 * The shard's log appears as its last committed membership and at most one uncommitted one. Its
 * leader may act on any topology version at any step, which covers elections and old disks.
 */

#include "checks.pml"

#ifndef VERSIONS
#define VERSIONS 5
#endif

byte nodeCount = 4;
byte maxVersion = VERSIONS;

mtype = { MembersAreHosted, ReplicaIsReplaced /* a reachability goal */ };
mtype = {
  stale_target_applies,      /* a leader changes the membership toward a target of a lower version */
  unversioned_convergence,   /* equal voters count as convergence, whatever their entry's version */
  stale_convergence_counts   /* the coordinator accepts convergence to an earlier target */
};

typedef Topology { byte hosts; byte targets } /* bit sets of nodes */
typedef Membership { byte voters; byte learners; byte targetVersion; bool isChanged }

Topology topologies[VERSIONS + 1];
byte version = 1;
byte placementVersion = 1; /* the version at which the targets last changed */

Membership committed;
Membership uncommitted;    /* absent if it has no voters */
Membership deposedView;    /* what a deposed leader, which still reports, has committed */
Membership noMembership;

#define ACTION(guard, effect) d_step { (guard) -> effect; checkMembersAreHosted() }

#define targetsOf(v) topologies[v].targets
#define isChanging(v) (topologies[v].hosts != targetsOf(v))
/* Only a change in progress has a version. */
#define targetVersionOf(v) (isChanging(v) -> v : 0)

inline checkMembersAreHosted() {
  check(MembersAreHosted,
      ((committed.voters | committed.learners | uncommitted.voters | uncommitted.learners)
       & ~topologies[version].hosts) == 0)
}

inline copyMembership(destination, source) {
  destination.voters = source.voters;
  destination.learners = source.learners;
  destination.targetVersion = source.targetVersion;
  destination.isChanged = source.isChanged
}

/* ---- Shard leader, which knows topology version v: MembershipDriver and MembershipTarget ---- */

#define isTargetInEffect(entry, v) (entry.voters == targetsOf(v) && entry.learners == 0)
#define hasTargetMembers(entry, v) \
  (isTargetInEffect(entry, v) && !entry.isChanged \
   && (entry.targetVersion >= targetVersionOf(v) || HAS_RACE(unversioned_convergence)))
#define canAppend(v) (v <= version && uncommitted.voters == 0 && !hasTargetMembers(committed, v))

#define canChangeMembership(v) \
  (canAppend(v) && !isTargetInEffect(committed, v) \
   && (targetVersionOf(v) >= committed.targetVersion || HAS_RACE(stale_target_applies)))
inline ChangeMembership(v, nextVoters) {
  uncommitted.voters = nextVoters;
  uncommitted.learners = targetsOf(v) & ~(nextVoters);
  uncommitted.targetVersion = targetVersionOf(v);
  uncommitted.isChanged = true;
  printf("STEP ChangeMembership version=%d voters=%d learners=%d\n", v, uncommitted.voters, uncommitted.learners)
}

#define canRepeatMembership(v) (canAppend(v) && isTargetInEffect(committed, v))
inline RepeatMembership(v) {
  printf("STEP RepeatMembership version=%d\n", v);
  uncommitted.voters = committed.voters;
  uncommitted.targetVersion = (targetVersionOf(v) > committed.targetVersion -> v : committed.targetVersion)
}

inline Commit() {
  printf("STEP Commit\n");
  copyMembership(committed, uncommitted);
  copyMembership(uncommitted, noMembership)
}

/* The new leader's first commit ends an uncommitted entry that its log lacks. */
inline BecomeLeader() {
  printf("STEP BecomeLeader\n");
  copyMembership(deposedView, committed);
  copyMembership(uncommitted, noMembership)
}

/* ---- Coordinator: ReplicaRepair and TopologyDriver ---- */

inline UpdateTopology(newHosts, newTargets) {
  topologies[version + 1].hosts = newHosts;
  topologies[version + 1].targets = newTargets;
  version++;
  placementVersion = (targetsOf(version) != targetsOf(version - 1) -> version : placementVersion);
  printf("STEP UpdateTopology version=%d hosts=%d targets=%d\n",
      version, topologies[version].hosts, targetsOf(version))
}

/* A report says that the shard has converged to version v. */
#define canCompleteChange(v) \
  (version < maxVersion && isChanging(version) && v <= version \
   && (hasTargetMembers(committed, v) || hasTargetMembers(deposedView, v)) \
   && (v >= placementVersion || HAS_RACE(stale_convergence_counts)))

/* ---- Drivers ---- */

proctype Cluster() {
  do
  :: ACTION(uncommitted.voters != 0, Commit())
  :: ACTION(true, BecomeLeader())
  :: ACTION(version < maxVersion, UpdateTopology(topologies[version].hosts, targetsOf(version)))
  od
}

proctype Replacement(byte removed; byte added) {
  do
  :: ACTION(version < maxVersion && CONTAINS(targetsOf(version), removed) && !CONTAINS(targetsOf(version), added),
         UpdateTopology(topologies[version].hosts | BIT(added), targetsOf(version) ^ BIT(removed) ^ BIT(added)))
  od
}

#define hasTargetLearners(v) (committed.learners == (targetsOf(v) & ~committed.voters))

proctype KnownVersion(byte v) {
  do
  :: ACTION(canChangeMembership(v) && !hasTargetLearners(v), ChangeMembership(v, committed.voters))
  :: ACTION(canRepeatMembership(v), RepeatMembership(v))
  :: ACTION(canCompleteChange(v),
         UpdateTopology(targetsOf(version), targetsOf(version));
         markGoal(ReplicaIsReplaced, targetsOf(version) != targetsOf(1)))
  od
}

/* Promotes node n if it is a learner, or removes it if it is a surplus voter. */
proctype VoterChange(byte v; byte n) {
  do
  :: ACTION(canChangeMembership(v) && hasTargetLearners(v) && CONTAINS(committed.voters ^ targetsOf(v), n)
         && COUNT(committed.voters ^ BIT(n)) >= COUNT(targetsOf(v)),
         ChangeMembership(v, committed.voters ^ BIT(n)))
  od
}

init {
  byte first, second;
  atomic {
    CONFIGURE;
    topologies[1].hosts = 7;
    topologies[1].targets = 7;
    committed.voters = 7;
    FOR_EACH(first, nodeCount) {
      FOR_EACH(second, nodeCount) { run Replacement(first, second) }
    }
    for (first : 1 .. maxVersion) {
      run KnownVersion(first);
      FOR_EACH(second, nodeCount) { run VoterChange(first, second) }
    }
    run Cluster()
  }
}
