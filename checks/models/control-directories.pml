/*
 * The control nodes vote before any controller can check their directories, so they compare them with each other's.
 * The code is in Comparison. One step here is a whole run of the cluster, in which every node joins.
 *
 * Between runs, all directories may be backed up, twice, and any of them emptied or put back from either backup. Power
 * may fail, once, between the election and the nodes' noting each other's new tokens. The promises:
 *   - directories of two histories never vote together;
 *   - a directory never votes beside one that has seen its node run on a later one;
 *   - nothing is set aside unless the others hold all that it has, and no two are;
 *   - one old or empty directory never keeps the cluster from running.
 *
 * TWO_HISTORIES_GO_UNNOTED shows the rule's limit. Each other -D flag takes out one part of the rule, and checks/models/check
 * shows that each part is needed.
 */
#define N 3
#define RUNS 4
#define BIT(n) (1 << (n))

typedef Directory {
  byte tokens;   /* a set, each named after its run; empty if the directory is */
  byte peers;    /* the run whose tokens it holds for the others */
  byte log       /* the runs whose entries it has */
}

Directory disk[3 * N];   /* the nodes' own, and the two backups */
byte runs, backups, swapped, current = 1;
bool wentBack, failed;

inline assign(to, from) {
  disk[to].tokens = disk[from].tokens; disk[to].peers = disk[from].peers; disk[to].log = disk[from].log
}

#define EMPTY(a) (disk[a].tokens == 0)
#define LACKS(a, b) (!EMPTY(a) && !EMPTY(b) && !(disk[a].tokens & BIT(disk[b].peers)))
#define NEXT(a) (((a) + 1) % N)
#define LAST(a) (((a) + 2) % N)
#define IS_OLDER(a) (LACKS(a, NEXT(a)) || LACKS(a, LAST(a)))
#define SEES_OLDER(a) (LACKS(NEXT(a), a) || LACKS(LAST(a), a))
#define UNSOUND(a) (EMPTY(a) || IS_OLDER(a))

#if defined(NOBODY_COMPARES)
#define PASSES(a) true
#elif defined(ONE_WORD_IS_ENOUGH)
#define AGREE(a, b) (!LACKS(a, b) && !LACKS(b, a))
#define PASSES(a) (AGREE(a, NEXT(a)) || AGREE(a, LAST(a)))
#else
#define PASSES(a) (!IS_OLDER(a) && !SEES_OLDER(a))
#endif

#if defined(NOTHING_IS_SET_ASIDE)
#define GIVES_WAY(a) false
#elif defined(ANY_OLDER_ONE_GIVES_WAY)
#define GIVES_WAY(a) IS_OLDER(a)
#else
#define GIVES_WAY(a) (IS_OLDER(a) && !SEES_OLDER(a) && 2 * (UNSOUND(0) + UNSOUND(1) + UNSOUND(2)) <= N)
#endif

#define ONE_HISTORY(a, b) ((disk[a].log & ~disk[b].log) == 0 || (disk[b].log & ~disk[a].log) == 0)
#define ALL_PASS (PASSES(0) && PASSES(1) && PASSES(2))
#define EMPTIES (EMPTY(0) + EMPTY(1) + EMPTY(2))

inline clear(a) {
  disk[a].tokens = 0; disk[a].peers = 0; disk[a].log = 0
}

inline touch(a) {
  if
  :: d_step { backups > 0 -> assign(a, N + a); swapped = swapped | BIT(a) }
  :: d_step { backups > 1 -> assign(a, 2 * N + a); swapped = swapped | BIT(a) }
  :: d_step { clear(a); swapped = swapped | BIT(a) }
  :: d_step {
      GIVES_WAY(a) ->
      assert(EMPTIES == 0);
      assert(wentBack || (disk[a].log & ~(disk[NEXT(a)].log | disk[LAST(a)].log)) == 0);
      clear(a)
    }
  fi
}

/* The guard lets no two empty replicas vote. A refilled directory counts as having had every token of its history. */
inline runAll(unnoted) {
  d_step {
    ALL_PASS && EMPTIES < 2 && runs < RUNS && !(unnoted && failed) ->
#ifndef TWO_HISTORIES_GO_UNNOTED
    failed = failed || unnoted;
#endif
    assert(ONE_HISTORY(0, 1) && ONE_HISTORY(1, 2) && ONE_HISTORY(0, 2));
    assert(!IS_OLDER(0) && !IS_OLDER(1) && !IS_OLDER(2));
    wentBack = wentBack || current != (disk[0].log | disk[1].log | disk[2].log);
    runs++;
    current = disk[0].log | disk[1].log | disk[2].log | BIT(runs);
    for (node : 0 .. N - 1) {
      disk[node].log = current;
      disk[node].tokens = current;
      disk[node].peers = (unnoted & BIT(node) -> disk[node].peers : runs)
    }
    node = 0; swapped = 0
  }
}

init {
  byte node;
  d_step { disk[0].tokens = 1; disk[0].log = 1; assign(1, 0); assign(2, 0) }
end:
  do
  :: touch(0)
  :: touch(1)
  :: touch(2)
  :: d_step {
      backups < 2 && swapped == 0 ->
      backups++;
      assign(backups * N, 0); assign(backups * N + 1, 1); assign(backups * N + 2, 2)
    }
  :: runAll(0)
  :: runAll(1)
  :: runAll(3)
  :: runAll(7)
  :: d_step {
      !wentBack && (swapped == 0 || swapped == 1 || swapped == 2 || swapped == 4) ->
      assert(ALL_PASS || GIVES_WAY(0) || GIVES_WAY(1) || GIVES_WAY(2))
    }
  od
}
