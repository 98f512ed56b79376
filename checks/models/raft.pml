/*
 * Raft as RaftCore has it: a term has one leader, and no two leaders commit different entries at one index.
 *
 * No message is modelled. A node may take any entry that a leader ever wrote, and a vote or an acceptance may be counted at
 * any later time, so loss, delay, repetition and reordering are all covered. A crash only makes a node stop leading or
 * standing, since what it has promised is on its disk, and any node here may go silent so. Snapshots and old disks are
 * left out. Commands are too, since a term's first entry is replicated just as they are.
 *
 * All of it at once has too many states. With -DMOVES the members change, and each election is one step.
 * With -DFIVE too, five voters found the group, and a sixth node may join them or take the place of one. -DONLY_SWAPS
 * leaves out the other changes, and -DTERMS and -DLENGTH set how far the search goes.
 * Each other -D flag takes out one part of a rule. checks/models/check shows that each part is needed.
 */
#if defined(FIVE)
#define NODES 6
#elif defined(MOVES)
#define NODES 4
#else
#define NODES 3
#define TERMS 4
#endif
#ifndef TERMS
#define TERMS 3
#endif
#ifndef LENGTH
#define LENGTH 3
#endif

/* Members are a bit for each voter. While one voter replaces another, the higher bits name those two. */
#ifndef FOUNDERS
#define FOUNDERS (NODES == 6 -> 31 : 7)
#endif
#define BIT(n) (1 << (n))
#define ALL (BIT(NODES) - 1)
#define VOTERS(m) ((m) & ALL)
#define PAIR(m) ((m) >> NODES)
#define COUNT(s) ones[s]
#define MAJORITY(m, s) (2 * COUNT(VOTERS(m) & (s)) > COUNT(VOTERS(m)))
#define HALF(m, s) (2 * COUNT(VOTERS(m) & (s)) == COUNT(VOTERS(m)))

#ifdef ANY_HALF_OF_A_SWAP_DECIDES
#define STAYING(m, s) (s)
#else
#define STAYING(m, s) ((s) & ~PAIR(m))
#endif
#define QUORUM(m, s) (MAJORITY(m, s) || (PAIR(m) && HALF(m, STAYING(m, s))))

#ifdef HALF_MAY_COMMIT
#define COMMITS(m, s) (QUORUM(m, s) || HALF(m, s))
#else
#define COMMITS(m, s) QUORUM(m, s)
#endif

/* Index 0 holds the founders. Every entry names the members that are in force once it is in a log. */
typedef Log {
  byte last;
  byte term[LENGTH + 1];
  short members[LENGTH + 1]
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
hidden Node spare;
hidden byte i, j, a, best, voter, ones[64];
hidden short set;

#define LAST(n) node[n].log.last
#define MEMBERS(n) node[n].log.members[LAST(n)]
#define POSITION(n) (node[n].log.term[LAST(n)] * 8 + LAST(n))
#define MAY_STAND(n) (MEMBERS(n) & BIT(n) && node[n].term < TERMS && LAST(n) < LENGTH)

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
#define HOLDERS(n, k) (HOLDS(n, 0, k) | HOLDS(n, 1, k) | HOLDS(n, 2, k) | HOLDS(n, 3, k) | HOLDS(n, 4, k) | HOLDS(n, 5, k))

#ifdef OLD_ENTRIES_ARE_COUNTED
#define OWN(n, k) true
#else
#define OWN(n, k) (node[n].log.term[k] == node[n].term)
#endif

/* A later commit would only allow less. Answers up to a commit are not read again. */
inline commitAll() {
  for (a : 0 .. NODES - 1) {
    for (j : node[a].commit + 1 .. (node[a].leads -> LAST(a) : 0)) {
      node[a].commit = (OWN(a, j) && COMMITS(MEMBERS(a), HOLDERS(a, j)) -> j : node[a].commit)
    };
    for (i : 1 .. node[a].commit) {
      assert(committed.term[i] == 0 || committed.term[i] == node[a].log.term[i]);
      committed.term[i] = node[a].log.term[i]
    };
    for (i : 0 .. NODES - 1) { node[a].saved[i] = (node[a].saved[i] > node[a].commit -> node[a].saved[i] : 0) }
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

#define ALLOWS(v) (v < NODES && node[v % NODES].term <= node[n].term && CURRENT(n, v % NODES) -> BIT(v) : 0)
#define WILLING (MEMBERS(n) & (ALLOWS(0) | ALLOWS(1) | ALLOWS(2) | ALLOWS(3) | ALLOWS(4) | ALLOWS(5)))

#ifdef ONLY_SWAPS
#define TOGGLES(m) PAIR(m)
#else
#define TOGGLES(m) true
#endif

#define ROLE(m, n) ((m >> (n) & 1) * 2 + (PAIR(m) >> (n) & 1))
#define LATEST(t) written[t].members[written[t].last]
#define PROGRESS(n) (((node[n].term * 2 + node[n].leads) * 64 + POSITION(n)) * 2 + (written[0].members[0] >> (n) & 1))
#define RANK(n) ((PROGRESS(n) * 4 + ROLE(LATEST(1), n)) * 4 + ROLE(LATEST(2), n))
#define EXCHANGE_BITS(m) m = m ^ ((m ^ m >> 1) & (BIT(a) | BIT(a + NODES))) * 3

inline copy(from, to) {
  to.term = from.term;
  to.leads = from.leads;
  to.commit = from.commit;
  for (i : 0 .. NODES - 1) { to.saved[i] = from.saved[i] };
  for (i : 0 .. LENGTH) { to.log.term[i] = from.log.term[i]; to.log.members[i] = from.log.members[i] };
  to.log.last = from.log.last
}

/* Nodes differ only in name, so one order of them is enough. And where an election is one step, no vote is read again. */
inline sortNodes() {
#ifdef MOVES
  for (i : 0 .. NODES - 1) { node[i].vote = 0 };
  a = 0;
  do
  :: a == NODES - 1 -> break
  :: a < NODES - 1 && RANK(a) < RANK(a + 1) ->
    copy(node[a], spare);
    copy(node[a + 1], node[a]);
    copy(spare, node[a + 1]);
    for (i : 0 .. NODES - 1) { j = node[i].saved[a]; node[i].saved[a] = node[i].saved[a + 1]; node[i].saved[a + 1] = j };
    for (j : 0 .. LENGTH) {
      for (i : 0 .. NODES - 1) { EXCHANGE_BITS(node[i].log.members[j]) };
      for (i : 0 .. TERMS) { EXCHANGE_BITS(written[i].members[j]) }
    };
    a = (a > 0 -> a - 1 : 0)
  :: else -> a++
  od;
#endif
  skip
}

/* Each step is that of a node n, with other nodes v and w, a term t, an index k or a set of nodes s. */
byte n, v, w, t, k, s;
bool stepped;

#define IF_POSSIBLE(condition, step) if :: d_step { condition -> step; stepped = true } :: else fi

init {
  d_step {
    for (i : 1 .. ALL) { ones[i] = ones[i >> 1] + (i & 1) };
    for (i : 0 .. NODES - 1) { node[i].log.members[0] = FOUNDERS };
    for (i : 0 .. TERMS) { written[i].members[0] = FOUNDERS };
    skip
  };
  do
  :: atomic {
    select (n : 0 .. NODES - 1);
    if
    :: select (t : 1 .. TERMS);
       select (k : 1 .. (OBEYS(n, t) -> written[t].last : 1));
       IF_POSSIBLE(k <= written[t].last && !(node[n].leads && node[n].term == t) && OBEYS(n, t) && MATCHES(n, t, k - 1),
                   accept(n, t, k))
#ifdef MOVES
    :: d_step { MAY_STAND(n) && QUORUM(MEMBERS(n), WILLING) -> w = WILLING & ~BIT(n); s = w };
       do :: break :: d_step { s -> s = (s - 1) & w } od;
       IF_POSSIBLE(QUORUM(MEMBERS(n), s | BIT(n)),
                   stand(n);
                   for (voter : 0 .. NODES - 1) { if :: s & BIT(voter) -> voteFor(n, voter) :: else fi };
                   lead(n))
    :: MAY_CHANGE(n) && TOGGLES(MEMBERS(n));
       select (v : 0 .. NODES - 1);
       IF_POSSIBLE(v != n && MAY_TOGGLE(MEMBERS(n), v), propose(n, (VOTERS(MEMBERS(n)) ^ BIT(v))))
    :: MAY_CHANGE(n) && COUNT(VOTERS(MEMBERS(n))) % 2;
       select (v : 0 .. NODES - 1);
       select (w : 0 .. NODES - 1);
       IF_POSSIBLE(MEMBERS(n) & BIT(v) && !(MEMBERS(n) & BIT(w)),
                   propose(n, (MEMBERS(n) | BIT(w) | (BIT(v) | BIT(w)) << NODES)))
    :: MAY_CHANGE(n);
       IF_POSSIBLE(PAIR(MEMBERS(n)), propose(n, VOTERS(MEMBERS(n))))
#else
    :: d_step { MAY_STAND(n) -> stand(n) }
    :: node[n].supporters;
       select (v : 0 .. NODES - 1);
       IF_POSSIBLE(v != n && FREE(n, v) && CURRENT(n, v), voteFor(n, v))
    :: d_step { QUORUM(MEMBERS(n), node[n].supporters) -> lead(n) }
#endif
    fi;
    d_step {
      if :: stepped -> commitAll(); sortNodes() :: else fi;
      n = 0; v = 0; w = 0; t = 0; k = 0; s = 0; stepped = false
    }
  }
  od
}
