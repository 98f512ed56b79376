/*
 * A stream's max_rate is lowered: no slide ever holds more than its limit, which is the new one from the slide that the
 * reply names and the old one before it. The code is in Allowances, Adoptions and StreamEntry.maxReadings.
 *
 * Two partitions take readings and lend allowance for any slide at any time, and each hears of the change whenever it
 * does. So nothing rests on a clock or a delay.
 *
 * Each -D flag below takes out one part of the rule. checks/models/check shows that each part is needed.
 */
#define SLIDES 2
/* Shares are rounded, so a partition's may rise as the limit falls. */
#define OLD_SHARE(p) (p == 0 -> 2 : 1)
#define NEW_SHARE(p) (p == 0 -> 0 : 2)
#define OLD_LIMIT 3
#define NEW_LIMIT 2
#define INTENDED 0 /* the slide from which the controller means the new limit to hold */
#define NOT_YET (SLIDES + 1)

typedef Partition {
  bool knows;
  bool settled;
  bool reported;
  byte firstUnused;
  byte saved[SLIDES];
  byte given[SLIDES];
  byte received[SLIDES]
}

Partition part[2];
bool committed;
byte adoptedFrom = NOT_YET;
byte i;

#define MAX(a, b) ((a) > (b) -> (a) : (b))
#ifdef NOTHING_IS_TENTATIVE
#define TENTATIVE_SHARE(p) NEW_SHARE(p)
#else
#define TENTATIVE_SHARE(p) (OLD_SHARE(p) < NEW_SHARE(p) -> OLD_SHARE(p) : NEW_SHARE(p))
#endif
#define SETTLED_SHARE(p, slide) (slide >= adoptedFrom -> NEW_SHARE(p) : OLD_SHARE(p))
#define UNSETTLED_SHARE(p, slide) (part[p].knows && slide >= INTENDED -> TENTATIVE_SHARE(p) : OLD_SHARE(p))
#define SHARE(p, slide) (part[p].settled -> SETTLED_SHARE(p, slide) : UNSETTLED_SHARE(p, slide))
#define SPARE(p, slide) (SHARE(p, slide) + part[p].received[slide] - part[p].given[slide] - part[p].saved[slide])

#ifdef LOANS_ARE_NOT_REPORTED
#define HAS_DEALT(p, slide) false
#else
#define HAS_DEALT(p, slide) (part[p].given[slide] + part[p].received[slide] > 0)
#endif

#ifdef READINGS_ARE_NOT_REPORTED
#define USED(p, slide) HAS_DEALT(p, slide)
#else
#define USED(p, slide) (HAS_DEALT(p, slide) || part[p].saved[slide] > TENTATIVE_SHARE(p))
#endif

#ifdef NOTICE_IS_TRUSTED
#define BOUND(slide) (committed && slide >= INTENDED -> NEW_LIMIT : OLD_LIMIT)
#else
#define BOUND(slide) (slide >= adoptedFrom -> NEW_LIMIT : OLD_LIMIT)
#endif

#ifdef ONE_REPORT_IS_ENOUGH
#define ALL_REPORTED (part[0].reported || part[1].reported)
#else
#define ALL_REPORTED (part[0].reported && part[1].reported)
#endif

/* One process for each partition and slide. */
#define P (_pid % 2)
#define S (_pid / 2)
active [2 * SLIDES] proctype Slide() {
end:
  do
  :: d_step { SPARE(P, S) > 0 -> part[P].saved[S]++ }
  :: d_step { SPARE(P, S) > 0 && part[P].given[S] < 2 -> part[P].given[S]++ }
  :: d_step { part[P].received[S] < part[1 - P].given[S] -> part[P].received[S]++ }
  :: assert(part[0].saved[S] + part[1].saved[S] <= BOUND(S))
  od
}

inline report(p) {
  part[p].knows = true;
  part[p].reported = true;
  for (i : 0 .. SLIDES - 1) { part[p].firstUnused = (USED(p, i) -> i + 1 : part[p].firstUnused) }
  i = 0
}

active proctype Controller() {
  committed = true;
end:
  do
  :: part[0].knows = true
  :: part[1].knows = true
  :: d_step { adoptedFrom != NOT_YET -> part[0].settled = true }
  :: d_step { adoptedFrom != NOT_YET -> part[1].settled = true }
  :: d_step { !part[0].reported -> report(0) }
  :: d_step { !part[1].reported -> report(1) }
  :: d_step {
       ALL_REPORTED && adoptedFrom == NOT_YET ->
       adoptedFrom = MAX(INTENDED, MAX(part[0].firstUnused, part[1].firstUnused))
     }
  od
}
