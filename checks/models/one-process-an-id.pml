/*
 * Two processes have the id of one of a group's three voters. Once one has begun to take part, the other never again
 * makes a majority. The code is in Holders, Generation, Messenger.admit and Guard.
 *
 * The processes start with any generations, as with wrong clocks. A peer may accept a higher one at any time, so nothing
 * rests on a silence or a delay. Peers restart at any time. One of them may lose its disk, but not while a process
 * holds its word and has yet to take part: that would be two disks of three at once.
 *
 * This is the control group, which votes before it has a map. The other groups also get their floors from the map.
 *
 * Each -D flag below takes out one part of the rule. checks/models/check shows that each part is needed.
 */
#define TOP 6
#define NOBODY 2

typedef Peer {
  byte floor;
  byte stored;
  bool starting;    /* its own guard still asks */
  bool hasOthersWord
}

typedef Twin {
  byte generation;  /* the last bit is its own, so two are never equal */
  bool word[2];
  bool takesPart
}

Peer peer[2];
Twin twin[2];
byte latest = NOBODY;
bool diskWasLost;

#define MAX(a, b) ((a) > (b) -> (a) : (b))

#ifdef NO_FLOOR
#define HEARS(p, t) true
#else
#define HEARS(p, t) (twin[t].generation >= peer[p].floor)
#endif

#ifdef FLOOR_IS_NOT_STORED
#define ADMITS(p, t) (HEARS(p, t) && peer[p].floor >= twin[t].generation)
#else
#define ADMITS(p, t) (HEARS(p, t) && peer[p].stored >= twin[t].generation)
#endif

#ifdef ONE_WORD_IS_ENOUGH
#define HAS_WORD(t) (twin[t].word[0] || twin[t].word[1])
#else
#define HAS_WORD(t) (twin[t].word[0] && twin[t].word[1])
#endif

#ifdef RAISED_AFTER_TAKING_PART
#define MAY_RAISE(t) true
#else
#define MAY_RAISE(t) (!twin[t].takesPart)
#endif

#define HOLDS_WORD(t, p) (twin[t].word[p] && !twin[t].takesPart)

inline restart(p) {
  peer[p].floor = peer[p].stored;
  peer[p].starting = true;
  peer[p].hasOthersWord = false
}

proctype Voter(byte p) {
end:
  do
  :: d_step { peer[p].stored = peer[p].floor }
  :: d_step { restart(p) }
  :: d_step {
       !diskWasLost && !HOLDS_WORD(0, p) && !HOLDS_WORD(1, p) ->
       diskWasLost = true;
       peer[p].stored = 0;
       restart(p)
     }
  :: d_step {
       peer[p].starting ->
       peer[p].hasOthersWord = true;
#ifndef FLOOR_IS_NOT_TOLD
       peer[p].floor = MAX(peer[p].floor, peer[1 - p].floor)
#endif
     }
  :: d_step { peer[p].starting && peer[p].hasOthersWord -> peer[p].starting = false }
  od
}

/* What passes between one of the two processes and one peer. */
proctype Link(byte t; byte p) {
end:
  do
  :: d_step { HEARS(p, t) -> peer[p].floor = MAX(peer[p].floor, twin[t].generation) }
  :: d_step { !twin[t].takesPart && ADMITS(p, t) -> twin[t].word[p] = true }
  :: d_step {
       MAY_RAISE(t) && twin[t].generation < peer[p].floor && peer[p].floor < TOP ->
       twin[t].generation = (peer[p].floor / 2 + 1) * 2 + t;
#ifndef WORDS_OUTLIVE_A_RAISE
       twin[t].word[0] = false;
       twin[t].word[1] = false
#endif
     }
  :: d_step {
       !twin[t].takesPart && HAS_WORD(t) ->
       twin[t].takesPart = true;
       /* It may be outranked by now, and then takes part with nobody. */
       if
       :: latest == NOBODY || twin[t].generation > twin[latest].generation -> latest = t
       :: else
       fi
     }
  :: d_step {
       /* The two commit an entry, or elect one of them. */
       twin[t].takesPart && !peer[p].starting && ADMITS(p, t) -> assert(latest == t)
     }
  od
}

init {
  atomic {
    if
    :: twin[0].generation = 2
    :: twin[0].generation = 4
    fi;
    twin[1].generation = 3;
    run Voter(0);
    run Voter(1);
    run Link(0, 0);
    run Link(0, 1);
    run Link(1, 0);
    run Link(1, 1)
  }
}
