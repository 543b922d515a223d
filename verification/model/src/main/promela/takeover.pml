/*
 * One shard across failovers of the coordinators. A new leader sends no list to a shard whose last
 * report shows an empty list with the present settings. That report may be outdated, and every list
 * of an earlier leadership stays in flight for ever.
 */

#include "checks.pml"

#ifndef LEADERSHIPS
#define LEADERSHIPS 3
#endif

#define LISTS 3 /* of each leadership */

byte maxChanges = 4;

mtype = {
  OutdatedListIsReplaced,
  IdleShardGetsNoList /* reachability goal */
};
mtype = {
  takeover_ignores_later_reports, /* a leader decides only once whether a shard needs a list */
  takeover_ignores_settings       /* every list without a copy counts as current */
};

/* The content of a list is a bit set. */
#define COPY 1
#define SETTING 2

byte loggedList;
byte changeCount;
byte leader;
bool isChanged = true; /* the leader has queued a list */

byte sentLists[LEADERSHIPS * LISTS];
byte sentCounts[LEADERSHIPS];

byte fence; /* 1 + the index in sentLists of the last list that the shard has applied */
byte appliedList;
byte reportedFence;
byte reportedList;

#define ACTION(guard, effect) d_step { (guard) -> effect }

/* ---- Shard: ShardRules.isAboveFence and DirectiveActions ---- */

inline ApplyDirective(index) {
  printf("STEP ApplyDirective leadership=%d sequence=%d\n", index / LISTS, index % LISTS + 1);
  fence = index + 1;
  appliedList = sentLists[index]
}

/* ---- Coordinators: InheritedLists and DirectiveSender ---- */

#define isReportCurrent \
  (reportedFence > 0 && !((reportedList | loggedList) & COPY) \
   && (reportedList == loggedList || HAS_RACE(takeover_ignores_settings)))

/* Followers get the reports too, so the last one outlasts a failover. */
inline ReceiveReport() {
  printf("STEP ReceiveReport list=%d\n", appliedList);
  reportedFence = fence;
  reportedList = appliedList;
  isChanged = isChanged || (sentCounts[leader] == 0 && !isReportCurrent && !HAS_RACE(takeover_ignores_later_reports));
  check(OutdatedListIsReplaced,
        isChanged
        || loggedList == (sentCounts[leader] == 0 -> appliedList : sentLists[leader * LISTS + sentCounts[leader] - 1]));
  markGoal(IdleShardGetsNoList, !isChanged && sentCounts[leader] == 0)
}

inline ChangeList(part) {
  printf("STEP ChangeList part=%d\n", part);
  loggedList = loggedList ^ part;
  changeCount++;
  isChanged = true
}

inline SendList() {
  printf("STEP SendList leadership=%d list=%d\n", leader, loggedList);
  sentLists[leader * LISTS + sentCounts[leader]] = loggedList;
  sentCounts[leader]++;
  isChanged = false
}

inline BeginLeadership() {
  printf("STEP BeginLeadership leadership=%d\n", leader + 1);
  leader++;
  isChanged = !isReportCurrent
}

/* ---- Drivers ---- */

proctype Coordinators() {
  do
  :: ACTION(changeCount < maxChanges, ChangeList(COPY))
  :: ACTION(changeCount < maxChanges, ChangeList(SETTING))
  :: ACTION(isChanged && sentCounts[leader] < LISTS, SendList())
  :: ACTION(leader + 1 < LEADERSHIPS, BeginLeadership())
  :: ACTION(true, ReceiveReport())
  od
}

proctype Channel(byte index) {
  do
  :: ACTION(index % LISTS < sentCounts[index / LISTS] && index >= fence, ApplyDirective(index))
  od
}

init {
  byte list;
  atomic {
    CONFIGURE;
    run Coordinators();
    for (list : 0 .. LEADERSHIPS * LISTS - 1) {
      run Channel(list)
    }
  }
}
