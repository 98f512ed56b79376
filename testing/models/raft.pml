/*
 * Raft as RaftCore has it: a term has one leader, and no two leaders commit different entries at one index.
 *
 * No message is modelled. A node may take any entry that a leader ever wrote, and a vote or an acceptance may be counted at
 * any later time, so loss, delay, repetition and reordering are all covered. A crash only makes a node stop leading or
 * standing, since what it has promised is on its disk, and any node here may go silent so. Snapshots and old disks are
 * left out. Commands are too, since a term's first entry is replicated just as they are.
 *
 * All of it at once has too many states. With -DMOVES the members change, and each election is one step.
 * Each other -D flag takes out one part of a rule. testing/models/check shows that each part is needed.
 */
#ifdef MOVES
#define NODES 4
#define TERMS 3
#define LENGTH 3
#else
#define NODES 3
#define TERMS 4
#define LENGTH 3
#endif

/* Members are a bit for each voter. While one voter replaces another, the high four bits name those two. */
#ifndef FOUNDERS
#define FOUNDERS 7
#endif
#define BIT(n) (1 << (n))
#define VOTERS(m) ((m) & 15)
#define PAIR(m) ((m) >> 4)
#define COUNT(s) (((s) & 1) + ((s) >> 1 & 1) + ((s) >> 2 & 1) + ((s) >> 3 & 1))
#define MAJORITY(m, s) (2 * COUNT(VOTERS(m) & (s)) > COUNT(VOTERS(m)))
#define HALF(m, s) (2 * COUNT(VOTERS(m) & (s)) == COUNT(VOTERS(m)))
#define QUORUM(m, s) (MAJORITY(m, s) || (PAIR(m) && HALF(m, (s) & ~PAIR(m))))

#ifdef HALF_MAY_COMMIT
#define COMMITS(m, s) (QUORUM(m, s) || HALF(m, s))
#else
#define COMMITS(m, s) QUORUM(m, s)
#endif

/* Index 0 holds the founders. Every entry names the members that are in force once it is in a log. */
typedef Log {
  byte last;
  byte term[LENGTH + 1];
  byte members[LENGTH + 1]
}

typedef Node {
  byte term;
  bool vote;
  byte supporters;
  bool leads;
  byte commit; /* only while it leads */
  byte saved[NODES];
  Log log
}

Node node[NODES];
Log written[TERMS + 1]; /* by each term's leader */
Log committed;
hidden byte i, set, best, voter;

#define LAST(n) node[n].log.last
#define MEMBERS(n) node[n].log.members[LAST(n)]
#define POSITION(n) (node[n].log.term[LAST(n)] * 8 + LAST(n))
/* The founders are alike, so the first of them may as well be the first to stand. */
#define MAY_STAND(n) (MEMBERS(n) & BIT(n) && node[n].term < TERMS && LAST(n) < LENGTH && (n == 0 || node[0].term))

#ifdef ANY_LOG_GETS_A_VOTE
#define CURRENT(c, v) true
#else
#define CURRENT(c, v) (POSITION(c) >= POSITION(v))
#endif

#ifdef VOTES_TWICE
#define FREE(c, v) (node[v].term <= node[c].term)
#else
#define FREE(c, v) (node[v].term < node[c].term || (node[v].term == node[c].term && !node[v].vote))
#endif

inline follow(who, newTerm) {
  node[who].leads = false;
  node[who].supporters = 0;
  node[who].commit = 0;
  for (i : 0 .. NODES - 1) { node[who].saved[i] = 0 }
  node[who].vote = (newTerm > node[who].term -> 0 : node[who].vote);
  node[who].term = newTerm
}

inline add(holder, inTerm, inForce) {
  LAST(holder)++;
  node[holder].log.term[LAST(holder)] = inTerm;
  MEMBERS(holder) = inForce
}

inline propose(leader, next) {
  set = next;
  add(leader, node[leader].term, set);
  written[node[leader].term].last = LAST(leader);
  for (i : 0 .. LENGTH) {
    written[node[leader].term].term[i] = node[leader].log.term[i];
    written[node[leader].term].members[i] = node[leader].log.members[i]
  };
  skip
}

inline stand(n) {
  best = node[n].term + 1;
  follow(n, best);
  node[n].vote = 1;
  node[n].supporters = BIT(n)
}

inline voteFor(c, v) {
  follow(v, node[c].term);
  node[v].vote = 1;
  node[c].supporters = node[c].supporters | BIT(v)
}

inline lead(n) {
  assert(written[node[n].term].last == 0);
  node[n].supporters = 0;
  node[n].leads = true;
  propose(n, MEMBERS(n))
}

#ifdef OLD_TERMS_ARE_OBEYED
#define OBEYS(n, t) true
#else
#define OBEYS(n, t) (t >= node[n].term)
#endif

#ifdef PREVIOUS_IS_NOT_COMPARED
#define MATCHES(n, t, k) (k <= LAST(n))
#else
#define MATCHES(n, t, k) (k <= LAST(n) && node[n].log.term[k] == written[t].term[k])
#endif

inline accept(n, t, k) {
  best = (t > node[n].term -> t : node[n].term);
  follow(n, best);
  if
  :: k > LAST(n) || node[n].log.term[k] != written[t].term[k] ->
    for (i : k .. LENGTH) { node[n].log.term[i] = 0; node[n].log.members[i] = 0 }
    LAST(n) = k - 1;
    add(n, written[t].term[k], written[t].members[k])
  :: else
  fi;
  for (i : 0 .. k) { assert(node[n].log.term[i] == written[t].term[i]) }
  for (i : 0 .. NODES - 1) {
    node[i].saved[n] = (node[i].leads && node[i].term == t && k > node[i].saved[n] -> k : node[i].saved[n])
  };
  skip
}

#define HOLDS(n, v, k) (v < NODES && (v == n || node[n].saved[v % NODES] >= k) -> BIT(v) : 0)
#define HOLDERS(n, k) (HOLDS(n, 0, k) | HOLDS(n, 1, k) | HOLDS(n, 2, k) | HOLDS(n, 3, k))

#ifdef OLD_ENTRIES_ARE_COUNTED
#define OWN(n, k) true
#else
#define OWN(n, k) (node[n].log.term[k] == node[n].term)
#endif

inline commitThrough(n, k) {
  node[n].commit = k;
  for (i : 1 .. k) {
    assert(committed.term[i] == 0 || committed.term[i] == node[n].log.term[i]);
    committed.term[i] = node[n].log.term[i]
  };
  skip
}

#if defined(CHANGES_OVERLAP)
#define SETTLED(n) (node[n].log.term[node[n].commit] == node[n].term)
#elif defined(CHANGES_BEFORE_A_COMMIT)
#define SETTLED(n) (node[n].log.members[node[n].commit] == MEMBERS(n))
#else
#define SETTLED(n) (node[n].commit == LAST(n))
#endif

#ifdef ANY_CHANGE_ENDS_A_SWAP
#define MAY_TOGGLE(m, v) true
#else
#define MAY_TOGGLE(m, v) (!PAIR(m) || PAIR(m) & BIT(v))
#endif

#define MAY_CHANGE(n) (node[n].leads && SETTLED(n) && LAST(n) < LENGTH)

#define ALLOWS(v) (!(s & BIT(v)) || v == n || (node[v].term <= node[n].term && CURRENT(n, v)))

/* Each step is that of a node n, with another node v, a term t, an index k or a set of nodes s. */
byte n, v, t, k, s;

#define IF_POSSIBLE(condition, step) if :: d_step { condition -> step } :: else fi

init {
  for (i : 0 .. NODES - 1) { node[i].log.members[0] = FOUNDERS };
  for (i : 0 .. TERMS) { written[i].members[0] = FOUNDERS };
  do
  :: atomic {
    select (n : 0 .. NODES - 1);
    if
    :: select (t : 1 .. TERMS);
       select (k : 1 .. LENGTH);
       IF_POSSIBLE(k <= written[t].last && !(node[n].leads && node[n].term == t) && OBEYS(n, t) && MATCHES(n, t, k - 1),
                   accept(n, t, k))
    :: node[n].leads;
       select (k : 1 .. LENGTH);
       IF_POSSIBLE(k > node[n].commit && k <= LAST(n) && OWN(n, k) && COMMITS(MEMBERS(n), HOLDERS(n, k)),
                   commitThrough(n, k))
#ifdef MOVES
    :: MAY_STAND(n);
       select (s : 1 .. 14);
       IF_POSSIBLE(s & BIT(n) && QUORUM(MEMBERS(n), s) && ALLOWS(0) && ALLOWS(1) && ALLOWS(2) && ALLOWS(3),
                   stand(n);
                   for (voter : 0 .. NODES - 1) { if :: s & BIT(voter) && voter != n -> voteFor(n, voter) :: else fi };
                   lead(n))
    :: MAY_CHANGE(n);
       select (v : 0 .. NODES - 1);
       IF_POSSIBLE(v != n && MAY_TOGGLE(MEMBERS(n), v), propose(n, (VOTERS(MEMBERS(n)) ^ BIT(v))))
    :: MAY_CHANGE(n) && COUNT(MEMBERS(n)) % 2;
       select (s : 3 .. 12);
       IF_POSSIBLE(COUNT(s) == 2 && COUNT(s & MEMBERS(n)) == 1, propose(n, (MEMBERS(n) | s | s << 4)))
    :: d_step { MAY_CHANGE(n) && PAIR(MEMBERS(n)) -> propose(n, VOTERS(MEMBERS(n))) }
#else
    :: d_step { MAY_STAND(n) -> stand(n) }
    :: node[n].supporters;
       select (v : 0 .. NODES - 1);
       IF_POSSIBLE(v != n && FREE(n, v) && CURRENT(n, v), voteFor(n, v))
    :: d_step { QUORUM(MEMBERS(n), node[n].supporters) -> lead(n) }
#endif
    fi;
    n = 0; v = 0; t = 0; k = 0; s = 0
  }
  od
}
