/*
 * Raft on disks that forget: a term has one leader, and every later leader has what was committed. The code is in Guard,
 * Generations and Farewells.
 *
 * Any start may be on a disk that has forgotten everything, while fewer than half of the voters have yet to catch up from
 * that. Any number may be silent. A starting replica goes on once it has the word of every other voter, or of a leader and
 * its quorum, or of the one peer that it bade farewell.
 *
 * Each leader writes one entry, so a log is named by its last term. Starts are numbered, and a set of them stands for the
 * generations that a replica knows. The members do not change.
 * With -DFIVE there are five voters, every start forgets, and two rounds of asking do not overlap.
 * With -DTWIN the first process to be replaced goes on following and voting. -DSTARTS, -DCANDIDACIES and -DFAREWELLS set
 * how far the search goes.
 * Each other -D flag takes out one part of a rule. checks/models/check shows that each part is needed.
 */
#ifdef FIVE
#define NODES 5
#else
#define NODES 3
#endif
#define TERMS 2
#ifndef CANDIDACIES
#define CANDIDACIES 2
#endif
#ifndef FAREWELLS
#define FAREWELLS 1
#endif
#ifndef STARTS
#define STARTS 2
#endif

#define BIT(n) (1 << (n))
#define ALL (BIT(NODES) - 1)
#define QUORUM(s) (2 * ones[s] > NODES)
#define MAX(a, b) ((a) > (b) -> (a) : (b))

#define LIFTED 0
#define BOUND 1
#define ASKING 2

typedef Node {
  byte term;       /* it votes only as it enters a term */
  byte log;
  byte supporters;
  byte holders;    /* of its entry, while it leads */
  byte stage;
  byte bound;
  byte knows;      /* starts */
  byte starts;     /* its own */
  bool forgetful;

  /* The answers so far. */
  byte heard;
  byte highestTerm;
  byte furthest;
  byte working;    /* those that are past asking */
  bool leaderHeard
}

/* What a replica said as it stopped. */
typedef Farewell {
  byte from;
  byte nextStart;
  byte sentTo;
  byte keptBy;
  byte term;
  byte log
}

Node node[NODES];
Farewell farewell[FAREWELLS];
byte entries[TERMS + 1]; /* in the log of each term's leader */
byte committed;
byte started, stood, stops;
byte twinTerm, twinLog;
hidden Node spare;
hidden byte i, j, news, ones[32];

inline follow(who, newTerm) {
  node[who].supporters = 0;
  node[who].holders = 0;
  node[who].term = newTerm
}

inline forgetAnswers(who) {
  node[who].heard = 0;
  node[who].highestTerm = 0;
  node[who].furthest = 0;
  node[who].working = 0;
  node[who].leaderHeard = false
}

/* News of a start voids the votes of that node's earlier processes, and the answers that were given without it. */
inline learn(who, told) {
  news = told & ~node[who].knows;
  node[who].knows = node[who].knows | news;
#ifndef EARLIER_VOTES_COUNT
  for (i : 0 .. NODES - 1) {
    node[who].supporters = node[who].supporters & ~(news & node[i].starts -> BIT(i) : 0)
  };
#endif
#ifndef EARLIER_ANSWERS_COUNT
  if :: news -> forgetAnswers(who) :: else fi;
#endif
  skip
}

inline settle(c) {
  if
  :: QUORUM(node[c].supporters) ->
    assert(entries[node[c].term] == 0);
    entries[node[c].term] = entries[node[c].log] | BIT(node[c].term);
    node[c].log = node[c].term;
    node[c].supporters = 0;
    node[c].holders = BIT(c)
  :: else
  fi;
  if
  :: QUORUM(node[c].holders) -> committed = committed | BIT(node[c].term); node[c].holders = ALL
  :: else
  fi;
  for (i : 1 .. TERMS) { assert(entries[i] == 0 || (committed & (BIT(i) - 1) & ~entries[i]) == 0) };
  for (j : 0 .. NODES - 1) {
    if
    :: node[j].stage == BOUND && node[j].log >= node[j].bound ->
      node[j].stage = LIFTED;
      node[j].bound = 0;
      node[j].forgetful = false;
      forgetAnswers(j)
    :: else
    fi
  };
  skip
}

inline bind(who) {
  node[who].term = MAX(node[who].term, (node[who].stage == ASKING -> node[who].highestTerm : 0));
  node[who].stage = BOUND;
  node[who].bound = node[who].furthest;
  forgetAnswers(who)
}

inline start(who, forgets) {
#ifdef TWIN
  if :: !started -> twinTerm = node[0].term; twinLog = node[0].log :: else fi;
#endif
  follow(who, (forgets -> 0 : node[who].term));
  node[who].log = (forgets -> 0 : node[who].log);
  node[who].forgetful = node[who].forgetful || forgets;
  node[who].stage = ASKING;
  node[who].bound = 0;
  node[who].starts = node[who].starts | BIT(started);
  node[who].knows = node[who].starts;
  forgetAnswers(who);
  for (i : 0 .. FAREWELLS - 1) { farewell[i].keptBy = farewell[i].keptBy & ~BIT(who) };
  started++
}

#ifdef STARTING_REPLICAS_MAKE_A_QUORUM
#define WORKS(v) true
#else
#define WORKS(v) (node[v].stage != ASKING)
#endif

inline answer(asker, peer) {
  learn(peer, node[asker].knows);
  learn(asker, node[peer].knows);
  if
  :: node[peer].term > node[asker].highestTerm ->
    node[asker].highestTerm = node[peer].term;
    node[asker].leaderHeard = false
  :: else
  fi;
  node[asker].leaderHeard = node[asker].leaderHeard || (node[peer].holders && node[peer].term == node[asker].highestTerm);
  node[asker].working = node[asker].working | (WORKS(peer) -> BIT(peer) : 0);
  node[asker].heard = node[asker].heard | BIT(peer);
  node[asker].furthest = MAX(node[asker].furthest, node[peer].log)
}

#if defined(NO_LEADER_IS_NEEDED)
#define GOES_ON_WITHOUT(n) QUORUM(node[n].working)
#elif defined(THE_ASKER_COUNTS_ITSELF)
#define GOES_ON_WITHOUT(n) (node[n].leaderHeard && QUORUM(node[n].working | BIT(n)))
#else
#define GOES_ON_WITHOUT(n) (node[n].leaderHeard && QUORUM(node[n].working))
#endif

#ifdef ANY_ANSWERS_LOWER_THE_BOUND
#define ENOUGH(n) (GOES_ON_WITHOUT(n) || (node[n].stage == BOUND && QUORUM(node[n].heard)))
#else
#define ENOUGH(n) (GOES_ON_WITHOUT(n) || (node[n].heard | BIT(n)) == ALL)
#endif

#ifdef VOTES_CARRY_NO_NEWS
#define TOLD(v) node[v].starts
#else
#define TOLD(v) node[v].knows
#endif

#ifdef BOTH_PEERS_KEEP_A_FAREWELL
#define KEEPERS(n, v) (ALL & ~BIT(n))
#else
#define KEEPERS(n, v) BIT(v)
#endif

/* Whether v knows of no start of n's since farewell k. */
#define STILL_STOPPED(n, v, k) ((node[v].knows & node[n].starts) >> farewell[k].nextStart == 0)

#ifdef A_FAREWELL_SERVES_TWICE
#define VOUCHES(n, v, k) (farewell[k].keptBy & BIT(v) && farewell[k].from == n)
#else
#define VOUCHES(n, v, k) (farewell[k].keptBy & BIT(v) && farewell[k].from == n && STILL_STOPPED(n, v, k))
#endif

#define PROMISES(n) MAX(node[n].log, node[n].bound)

#ifdef ANY_DISK_IS_VOUCHED_FOR
#define REACHES(n, k) true
#else
#define REACHES(n, k) (node[n].log >= farewell[k].log)
#endif

#ifdef A_LEADER_HEARS_THE_TWIN
#define HEARS_TWIN(n) (started && n != 0 && (node[n].holders || !(node[n].knows & 1)))
#else
#define HEARS_TWIN(n) (started && !(node[n].knows & 1))
#endif

#define MAY_ASK(n) (NODES == 3 || !node[1 - n].heard)

#define FORGETFUL(v) (v < NODES && node[v % NODES].forgetful -> BIT(v) : 0)
#define MAY_FORGET(n) (!QUORUM(BIT(n) | FORGETFUL(0) | FORGETFUL(1) | FORGETFUL(2) | FORGETFUL(3)))

/* Nodes differ only in name, so they start for the first time in order. */
#define MAY_START(n) (started < STARTS && (n == 0 || node[(n + NODES - 1) % NODES].starts))

#define RANK(n) (((node[n].term * 4 + node[n].log) * 8 + node[n].knows) * 16 + ones[node[n].supporters] + 3 * ones[node[n].holders])
#define STANDING(n) (RANK(n) * 4 + (node[0].heard >> (n) & 1) * 2 + (node[1].heard >> (n) & 1))
#define EXCHANGE_BITS(s) s = s ^ ((s ^ s >> 1) & BIT(j)) * 3

inline copy(from, to) {
  to.term = from.term;
  to.log = from.log;
  to.supporters = from.supporters;
  to.holders = from.holders;
  to.knows = from.knows
}

/* And of those that never will, one order is enough. */
inline sortNodes() {
  j = 0;
  do
  :: j == NODES - 1 || NODES == 3 -> break
  :: j < NODES - 1 && NODES > 3 && j >= STARTS && STANDING(j) < STANDING(j + 1) ->
    copy(node[j], spare);
    copy(node[j + 1], node[j]);
    copy(spare, node[j + 1]);
    for (i : 0 .. NODES - 1) {
      EXCHANGE_BITS(node[i].supporters);
      EXCHANGE_BITS(node[i].holders);
      EXCHANGE_BITS(node[i].heard);
      EXCHANGE_BITS(node[i].working)
    };
    j = (j > 0 -> j - 1 : 0)
  :: else -> j++
  od;
  skip
}

/* Each step is that of a node n, with another node or a term v, or a farewell k. */
byte n, v, k;

#define IF_POSSIBLE(condition, step) if :: d_step { condition -> step } :: else fi

init {
  d_step { for (i : 1 .. ALL) { ones[i] = ones[i >> 1] + (i & 1) }; skip };
  do
  :: atomic {
    select (n : 0 .. NODES - 1);
    select (v : 0 .. NODES - 1);
    if
    :: d_step {
         node[n].stage == LIFTED && node[n].term < v && v <= TERMS && stood < CANDIDACIES ->
         stood++;
         follow(n, v);
         node[n].supporters = BIT(n)
       }
    :: d_step {
         node[n].supporters && node[v].stage != ASKING && node[v].term < node[n].term && node[n].log >= PROMISES(v) ->
         follow(v, node[n].term);
         learn(n, TOLD(v));
         node[n].supporters = node[n].supporters | BIT(v)
       }
    :: d_step {
         n != v && node[n].holders && node[v].stage != ASKING && node[v].term <= node[n].term ->
         follow(v, node[n].term);
         node[v].log = node[n].log;
         node[n].holders = node[n].holders | BIT(v)
       }
    :: d_step { n == v && MAY_START(n) && MAY_FORGET(n) -> start(n, true) }
    :: d_step {
         n != v && node[n].stage != LIFTED && !(node[n].heard & BIT(v)) && MAY_ASK(n) ->
         answer(n, v);
         if :: ENOUGH(n) -> bind(n) :: else fi
       }
#ifdef TWIN
    :: d_step {
         v == 0 && HEARS_TWIN(n) && node[n].supporters && twinTerm < node[n].term && node[n].log >= twinLog ->
         twinTerm = node[n].term;
         node[n].supporters = node[n].supporters | 1
       }
    :: d_step {
         v == 0 && HEARS_TWIN(n) && node[n].holders && twinTerm <= node[n].term ->
         twinTerm = node[n].term;
         twinLog = node[n].log;
         node[n].holders = node[n].holders | 1
       }
#endif
#ifndef FIVE
    :: d_step { n == v && MAY_START(n) -> start(n, false) }
    :: d_step {
         n != v && MAY_START(n) && stops < FAREWELLS && node[n].stage == LIFTED ->
         farewell[stops].from = n;
         farewell[stops].nextStart = started;
         farewell[stops].sentTo = KEEPERS(n, v);
         farewell[stops].term = node[n].term;
         farewell[stops].log = node[n].log;
         stops++
       };
       if
       :: d_step { start(n, false) }
       :: d_step { MAY_FORGET(n) -> start(n, true) }
       fi
    :: select (k : 0 .. FAREWELLS - 1);
       IF_POSSIBLE(farewell[k].sentTo & BIT(v) && node[v].stage != ASKING, farewell[k].keptBy = farewell[k].keptBy | BIT(v))
    :: select (k : 0 .. FAREWELLS - 1);
       IF_POSSIBLE(node[n].stage == ASKING && VOUCHES(n, v, k) && REACHES(n, k),
                   answer(n, v);
                   node[n].highestTerm = MAX(node[n].highestTerm, farewell[k].term);
                   bind(n))
#else
    :: else
#endif
    fi;
    d_step { settle(n); sortNodes(); n = 0; v = 0; k = 0 }
  }
  od
}
