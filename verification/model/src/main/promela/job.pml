/*
 * A backup job and a prune job, with aborts, failovers and a rollback of the coordinators, beside a
 * restore and another cluster's full backup. A task that was sent may run at any later time, also
 * after its job has ended.
 *
 * The repository holds three backups: OLD exists at first, OWN is the job's increment on OLD, and
 * OTHER is the full one, which is the newest once it is published.
 */

#include "checks.pml"

#ifndef BACKUPS
#define BACKUPS 3
#endif
#define OLD 0
#define OWN 1
#define OTHER 2
#define BACKUP_JOB 0
#define PRUNE_JOB 1

byte maxFaults;

mtype = {
  AbortedJobHasNoEffect,
  VisibleBackupIsWhole,
  JobsFinishAfterFailover /* reachability goal */
};
mtype = {
  task_precedes_commit,     /* a driver sends its last task once it has proposed the commit */
  commit_is_unwitnessed,    /* it sends that task before the witness shards have logged the commit */
  discard_without_decision, /* a later job discards the backup of any job that has ended */
  base_is_not_rechecked,    /* a backup does not look for its base after it has written its pending record */
  pending_is_replaced,      /* the assembly replaces the pending record, whose first write may take effect again */
  pin_is_not_rechecked,     /* a restore does not look for the manifest after it has written its pin */
  prune_trusts_its_plan     /* a prune deletes files without listing the repository again */
};
mtype = { working, committed, aborted, ended, undecided, commit, abandon };

typedef Job { mtype state = working; bool isProposed; bool isWitnessed; bool isTaskSent; bool isAbortOk; bool hasEffect }
Job jobs[2];
mtype decision = undecided;

/* The repository, as sets of backups. */
byte manifests = BIT(OLD);
byte data = BIT(OLD);
bool isPending;
bool isPinned;

bool buildsOnOld;
bool isAssembled;
bool hasAssembledRecord;
bool isOwnEmpty;
bool isPlanned;
byte plannedManifests;
byte plannedNeeds;
bool isRestoring;

/* History variables. */
byte faults;
bool hasFailedOver;

#define ACTION(guard, effect) d_step { (guard) -> effect }
#define needsOfOwn (BIT(OWN) | (buildsOnOld -> BIT(OLD) : 0))
#define needsOf(set) ((set) | (CONTAINS(set, OWN) || isPending -> needsOfOwn : 0) | (isPinned -> BIT(OLD) : 0))
#define isReady(job) (job == BACKUP_JOB -> isAssembled : isPlanned)
#define isCommitKnown(job) \
  ((jobs[job].state == committed && (jobs[job].isWitnessed || HAS_RACE(commit_is_unwitnessed))) || \
   (jobs[job].isProposed && HAS_RACE(task_precedes_commit)))

inline CheckProperties() {
  check(AbortedJobHasNoEffect,
        !(jobs[0].isAbortOk && jobs[0].hasEffect) && !(jobs[1].isAbortOk && jobs[1].hasEffect));
  check(VisibleBackupIsWhole,
        !isOwnEmpty && (manifests & data) == manifests && (!CONTAINS(manifests, OWN) || (needsOfOwn & data) == needsOfOwn) &&
        (!isRestoring || CONTAINS(data, OLD)));
  markGoal(JobsFinishAfterFailover, hasFailedOver && manifests == (BIT(OWN) | BIT(OTHER)) && buildsOnOld)
}

#define STEP(name, effect) d_step { printf(name); effect; CheckProperties() }

/* ---- Coordinator: RepositoryJobActions, RunningJob ---- */

proctype Coordinator(byte id) {
  do
  :: ACTION(jobs[id].state == working && isReady(id) && !jobs[id].isProposed,
            printf("STEP ProposeCommit job=%d\n", id); jobs[id].isProposed = true)
  :: ACTION(jobs[id].isProposed,
            printf("STEP ApplyCommit job=%d\n", id); jobs[id].isProposed = false;
            jobs[id].state = (jobs[id].state == working -> committed : jobs[id].state))
  :: ACTION(jobs[id].state == committed && !jobs[id].isWitnessed,
            printf("STEP Witness job=%d\n", id); jobs[id].isWitnessed = true)
  /* An abort is answered only once it is witnessed, so no rollback loses it. */
  :: ACTION(jobs[id].state == working,
            printf("STEP Abort job=%d\n", id); jobs[id].state = aborted; jobs[id].isAbortOk = true; CheckProperties())
  :: ACTION(jobs[id].state == working || (jobs[id].state == committed && jobs[id].isWitnessed),
            printf("STEP EndOrFail job=%d\n", id); jobs[id].state = ended)
  :: ACTION(faults < maxFaults && jobs[id].isProposed,
            printf("STEP Failover job=%d\n", id); faults++; hasFailedOver = true; jobs[id].isProposed = false)
  :: ACTION(faults < maxFaults && jobs[id].state == committed && !jobs[id].isWitnessed,
            printf("STEP Rollback job=%d\n", id); faults++; jobs[id].state = working)
  :: ACTION(isCommitKnown(id) && !jobs[id].isTaskSent && (id == PRUNE_JOB || decision != abandon),
            printf("STEP SendLastTask job=%d\n", id); jobs[id].isTaskSent = true;
            decision = (id == BACKUP_JOB -> commit : decision))
  od
}

/* ---- Servers: BackupSteps, Pruner ---- */

proctype BackupTasks() {
  STEP("STEP ChooseBase\n", buildsOnOld = (manifests == BIT(OLD)));
  STEP("STEP WritePending\n", isPending = true);
  STEP("STEP RecheckBase\n",
       buildsOnOld = buildsOnOld && (CONTAINS(manifests, OLD) || HAS_RACE(base_is_not_rechecked)));
  STEP("STEP Upload\n", data = data | BIT(OWN));
  isPending && (needsOfOwn & data) == needsOfOwn;
  STEP("STEP Assemble\n", isAssembled = true; hasAssembledRecord = true);
  jobs[BACKUP_JOB].isTaskSent && isPending;
  STEP("STEP WriteManifest\n", manifests = manifests | BIT(OWN); isOwnEmpty = !hasAssembledRecord;
       jobs[BACKUP_JOB].hasEffect = true);
  STEP("STEP DeletePending\n", isPending = false)
}

/* The store applies a timed-out request of WritePending after its repetition. */
proctype DelayedWrite() {
  ACTION(isPending && faults < maxFaults,
         printf("STEP RepeatWritePending\n"); faults++;
         hasAssembledRecord = hasAssembledRecord && !HAS_RACE(pending_is_replaced))
}

/* The cleanup of the job, or the beginning of the next backup. */
proctype Discard() {
  ACTION((jobs[BACKUP_JOB].state == aborted || jobs[BACKUP_JOB].state == ended) && isPending &&
         (decision == undecided || HAS_RACE(discard_without_decision)),
         printf("STEP LogAbandon\n"); decision = (decision == undecided -> abandon : decision));
  !CONTAINS(manifests, OWN);
  STEP("STEP DeleteOwnData\n", data = data & ~BIT(OWN));
  STEP("STEP DeleteOwnPending\n", isPending = false)
}

proctype PruneTasks() {
  byte unneeded;
  CONTAINS(manifests, OTHER);
  STEP("STEP PlanPrune\n",
       plannedManifests = (isPinned -> 0 : BIT(OLD)); plannedNeeds = needsOf(manifests & ~plannedManifests); isPlanned = true);
  jobs[PRUNE_JOB].isTaskSent;
  STEP("STEP DeleteManifests\n", manifests = manifests & ~plannedManifests; jobs[PRUNE_JOB].hasEffect = true);
  STEP("STEP ListAgain\n",
       unneeded = data & ~plannedNeeds & ~(HAS_RACE(prune_trusts_its_plan) -> manifests : needsOf(manifests)));
  STEP("STEP DeleteData\n", data = data & ~unneeded)
}

/* ---- Other users of the repository ---- */

proctype OtherBackup() {
  STEP("STEP PublishOther\n", manifests = manifests | BIT(OTHER); data = data | BIT(OTHER))
}

proctype Restore() {
  CONTAINS(manifests, OLD);
  STEP("STEP WritePin\n", isPinned = true);
  CONTAINS(manifests, OLD) || HAS_RACE(pin_is_not_rechecked);
  STEP("STEP BeginRestore\n", isRestoring = true);
  STEP("STEP EndRestore\n", isRestoring = false; isPinned = false)
}

init {
  atomic {
    CONFIGURE;
    run Coordinator(BACKUP_JOB);
    run Coordinator(PRUNE_JOB);
    run BackupTasks();
    run DelayedWrite();
    run Discard();
    run PruneTasks();
    run OtherBackup();
    run Restore()
  }
}
