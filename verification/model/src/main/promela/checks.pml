/*
 * A search checks every property (AllProperties), one property, or one reachability goal.
 * The options of a search are variables, so that one compiled verifier serves many searches.
 * CONFIGURE assigns them, for example: spin -DCONFIGURE='race = volatile_stop' -a explore.pml
 */
#ifndef CONFIGURE
#define CONFIGURE skip
#endif

#define BIT(index) (1 << (index))
#define CONTAINS(set, index) (((set) & BIT(index)) != 0)
/* The size of a bit set of at most 5 elements. */
#define COUNT(set) \
  (((set) & 1) + ((set) >> 1 & 1) + ((set) >> 2 & 1) + ((set) >> 3 & 1) + ((set) >> 4 & 1))
#define FOR_EACH(index, count) for (index : 0 .. (count) - 1)

mtype = { AllProperties, no_race };
mtype checked = AllProperties;
mtype race = no_race;

#define HAS_RACE(name) (race == name)

#define failIf(condition, name) \
  if \
  :: (condition) -> printf("VIOLATION "); printf(#name); printf("\n"); assert(false) \
  :: else \
  fi

#define check(property, condition) \
  failIf((checked == AllProperties || checked == property) && !(condition), property)

/* A search for a goal must fail. That shows that the properties do not hold vacuously. */
#define markGoal(goal, condition) failIf(checked == goal && (condition), goal)
