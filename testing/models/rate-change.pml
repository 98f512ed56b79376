/*
 * A stream's max_rate is lowered: no slide ever holds more than the rank bounds allow for, and from the slide that the
 * reply names, none holds more than the new limit. The code is in Allowances, Adoptions and StreamEntry.maxReadings.
 *
 * Two partitions take readings and lend allowance for any slide at any time, and each hears of the change whenever it
 * does. So nothing rests on a clock or a delay.
 *
 * Each -D flag below takes out one part of the rule. testing/models/check shows that each part is needed.
 */
#define SLIDES 2
#define OLD_SHARE 2
#define NEW_SHARE 1
#define INTENDED 0 /* the slide from which the controller means the new limit to hold */
#define NOT_YET SLIDES

typedef Partition {
  bool knows;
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
#define SHARE(p, slide) (part[p].knows && slide >= INTENDED -> NEW_SHARE : OLD_SHARE)
#define SPARE(p, slide) (SHARE(p, slide) + part[p].received[slide] - part[p].given[slide] - part[p].saved[slide])

#ifdef LOANS_ARE_NOT_REPORTED
#define USED(p, slide) (part[p].saved[slide] > 0)
#else
#define USED(p, slide) (part[p].saved[slide] + part[p].given[slide] + part[p].received[slide] > 0)
#endif

#ifdef NOTICE_IS_TRUSTED
#define BOUND(slide) (2 * (committed && slide >= INTENDED -> NEW_SHARE : OLD_SHARE))
#else
#define BOUND(slide) (2 * (slide >= adoptedFrom -> NEW_SHARE : OLD_SHARE))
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
  :: d_step { !part[0].reported -> report(0) }
  :: d_step { !part[1].reported -> report(1) }
  :: d_step {
       ALL_REPORTED && adoptedFrom == NOT_YET ->
       adoptedFrom = MAX(INTENDED, MAX(part[0].firstUnused, part[1].firstUnused))
     }
  od
}
