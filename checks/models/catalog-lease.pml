/*
 * One change to the catalog, on four nodes: once it is answered, no node serves without it.
 * The code is in CatalogLease, Hearsay and Announcer.
 *
 * Node 0 is the one under watch. It pings every node, and also hears of them through node 1. Any message may be lost or
 * late, so every pattern of cut links and pauses is covered. Any node may restart and forget all that it knew. Node 3
 * joined last, and node 0 may not have heard of that. The controller does nothing but commit the change.
 *
 * Each -D flag below takes out one part of the rule. checks/models/check shows that each part is needed.
 */
#define NODES 4
#ifndef LEASE
#define LEASE 1 /* in ticks; an age of this much is too old. With -DLEASE=2 the search takes minutes. */
#endif

bool committed, answered;
bool holds[NODES];  /* its catalog has the change */
bool heard[NODES];  /* it knows that there is a change */
bool joined[NODES] = true;
bool told[NODES];   /* the announcer has its confirmation */
bool waiting;
byte waited;
bool knowsLast;     /* node 0 counts node 3 as a member */

/* How long ago nodes 0 and 1 last heard of each joined member. */
byte age[2 * NODES] = LEASE;
#define AGE(node, of) age[(node) * NODES + (of)]

/* An answer to a ping, on its way to node 0. */
bool inFlight, pongHeard;
byte pongAge[NODES] = LEASE;

byte i;

#ifdef RESTARTED_NODES_COUNT
#define VOUCHES(node) true
#else
#define VOUCHES(node) joined[node]
#endif

#ifdef NEWS_IS_NOT_PASSED_ON
#define NEWS(node) holds[node]
#else
#define NEWS(node) heard[node]
#endif

#define FRESH(of) (AGE(0, of) < LEASE -> 1 : 0)
#define LEASED (knowsLast -> FRESH(1) + FRESH(2) + FRESH(3) >= 2 : FRESH(1) + FRESH(2) >= 1)
#ifdef NEWS_IS_IGNORED
#define SERVES (joined[0] && LEASED)
#else
#define SERVES (joined[0] && LEASED && (holds[0] || !heard[0]))
#endif

#define UNTOLD_OF_THREE (3 - told[0] - told[1] - told[2])
#define UNTOLD (UNTOLD_OF_THREE + 1 - told[3])
#if defined(NO_QUORUM)
#define IN_EVERY_MAJORITY (UNTOLD < NODES)
#elif defined(ONLY_THE_NEWEST_MEMBERS)
#define IN_EVERY_MAJORITY (2 * UNTOLD <= NODES)
#else
#define IN_EVERY_MAJORITY (2 * UNTOLD <= NODES && 2 * UNTOLD_OF_THREE <= 3)
#endif

#ifdef WAIT_TOO_SHORT
#define WAIT (LEASE - 1)
#else
#define WAIT LEASE
#endif

inline older(ticks) {
  ticks = (ticks < LEASE -> ticks + 1 : LEASE)
}

inline tick() {
  for (i : 0 .. 2 * NODES - 1) { older(age[i]) }
#ifndef LEASE_RUNS_FROM_THE_ANSWER
  for (i : 0 .. NODES - 1) { older(pongAge[i]) }
#endif
  waited = (waiting && waited < WAIT -> waited + 1 : waited);
  i = 0
}

/* A ping that takes no time gives the longest lease, so only its answer is delayed. */
inline answerPing(node) {
  inFlight = true;
  pongHeard = NEWS(node);
  pongAge[2] = (node == 1 -> AGE(1, 2) : LEASE);
  pongAge[3] = (node == 1 -> AGE(1, 3) : LEASE);
  pongAge[node] = (VOUCHES(node) -> 0 : LEASE)
}

inline dropPong() {
  inFlight = false;
  pongHeard = false;
  for (i : 0 .. NODES - 1) { pongAge[i] = LEASE }
  i = 0
}

inline receivePong() {
  heard[0] = heard[0] || pongHeard;
  for (i : 1 .. NODES - 1) { AGE(0, i) = (pongAge[i] < AGE(0, i) -> pongAge[i] : AGE(0, i)) }
  dropPong()
}

inline pingFromOne(node) {
  heard[1] = heard[1] || NEWS(node);
  AGE(1, node) = (VOUCHES(node) -> 0 : AGE(1, node))
}

inline takeState(node) {
  holds[node] = committed;
  heard[node] = heard[node] || committed;
  knowsLast = knowsLast || node == 0
}

inline restart(node) {
  joined[node] = false;
  holds[node] = false;
  heard[node] = false;
  if
  :: node < 2 -> for (i : 0 .. NODES - 1) { AGE(node, i) = LEASE }
  :: else
  fi;
  if
  :: node == 0 -> dropPong()
  :: else -> i = 0
  fi
}

inline stopTelling() {
  waiting = true;
  for (i : 0 .. NODES - 1) { told[i] = false }
  i = 0
}

active [NODES] proctype Node() {
  do
  :: d_step { _pid > 0 && !inFlight -> answerPing(_pid) }
  :: d_step { _pid > 1 -> pingFromOne(_pid) }
  :: d_step { takeState(_pid) }
  :: d_step { joined[_pid] && holds[_pid] && !waiting -> told[_pid] = true }
  :: d_step { restart(_pid) }
  /* A join is a commit of its own, so the state that it brings has every earlier change. */
  :: d_step { !joined[_pid] -> takeState(_pid); joined[_pid] = true }
  od
}

active proctype World() {
  do
  :: d_step { tick() }
  :: d_step { inFlight -> receivePong() }
  :: d_step { inFlight -> dropPong() }
  :: committed = true
  :: d_step { UNTOLD == 0 -> answered = true; stopTelling() }
  :: d_step { IN_EVERY_MAJORITY -> stopTelling() }
  :: d_step { waiting && waited == WAIT -> answered = true }
  :: assert(!(answered && SERVES && !holds[0]))
#ifdef NEVER_ANSWERED_WITHOUT_A_NODE
  /* No weakening. That this fails shows that the model is not safe merely by waiting for every node. */
  :: assert(!(answered && joined[0] && !heard[0]))
#endif
  od
}
