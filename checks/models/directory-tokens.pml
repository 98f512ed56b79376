/*
 * One node joins its cluster again and again. The code is in Lineage, Standing, Doorkeeper and Joining.
 *
 * The node may lose power at any step, and its last request may be committed after that. While it is stopped, its
 * directory may be copied, emptied, or exchanged for the copy. The control state may be copied then too, and go back.
 *
 * Each time that the node acts is an event, which its directory and the cluster's history both remember. The promises:
 *   - a directory never acts with an event that the cluster's history lacks;
 *   - one that was ever whole acts only if it has every event of the last that was listed as whole;
 *   - while the cluster has not gone back, the node's last whole directory is always let in.
 *
 * Each -D flag below takes out one part of the rule. checks/models/check shows that each part is needed.
 */
#define TOKENS 3
#define EVENTS 3
#define NONE 255
#define RESUMPTIONS 2
#define BIT(n) (1 << (n))

typedef Directory {
  byte tokens;      /* a set; empty if the directory is */
  byte newest, confirmed;
  byte resumption, version;   /* the last that it has seen */
  bool unlisted;     /* it is not whole, or the map is not known to say so */
  byte events;
  bool wasWhole;
  bool isLatest     /* not stored: it is the one that was last listed, and no copy */
}

typedef Control {
  byte listed;
  byte resumptions, last, version;
  byte events, owed
}

Directory own, spare;
hidden Directory swap;
Control control, backup;
byte number[TOKENS + 1];
byte afterVersion[RESUMPTIONS + 1];
byte tokens, events, resumptions;
byte askedWith;
byte asked = NONE;        /* the token of a request that is on its way */
bool wentBack, copied;

mtype = { STOPPED, ASKING, RENEWED, COMMITTED, JOINED, ACTED, LISTING, LISTED, WHOLE };
mtype stage = STOPPED;

inline assign(to, from) {
  to.tokens = from.tokens; to.version = from.version; to.newest = from.newest; to.confirmed = from.confirmed;
  to.resumption = from.resumption; to.unlisted = from.unlisted; to.events = from.events; to.isLatest = from.isLatest;
  to.wasWhole = from.wasWhole
}

inline assignControl(to, from) {
  to.listed = from.listed; to.resumptions = from.resumptions; to.last = from.last;
  to.version = from.version; to.events = from.events; to.owed = from.owed
}

#define INCLUDES ((own.tokens & BIT(control.listed)) || number[control.listed] < number[own.confirmed])

#ifdef OLDER_IS_LET_IN
#define REPLACED false
#else
#define REPLACED (!INCLUDES)
#endif

#ifdef A_LATER_TOKEN_IS_LET_IN
#define JOINED_ELSEWHERE false
#else
#define JOINED_ELSEWHERE (number[control.listed] <= number[own.confirmed] && control.listed != own.confirmed)
#endif

#ifdef RESUMPTIONS_ARE_IGNORED
#define FOREIGN false
#define SAW_MORE false
#else
#define FOREIGN (!(control.resumptions & BIT(own.resumption)))
#define MISSED(r) (own.resumption < r && (control.resumptions & BIT(r)))
#define SAW_MORE (MISSED(1) -> own.version > afterVersion[1] : MISSED(2) && own.version > afterVersion[2])
#endif

/* Old resumptions are dropped from the map, so here a directory is judged by them only until it is listed. */
#define FITS (!REPLACED && !JOINED_ELSEWHERE && !(own.unlisted && (FOREIGN || SAW_MORE)))

/* The code keeps some earlier tokens too. Keeping none shows that their number does not matter. */
inline confirm(token) {
  if
  :: own.tokens & BIT(token) ->
    own.unlisted = own.unlisted && token != own.newest;
    own.confirmed = token;
    own.tokens = own.tokens & ~(BIT(token) - 1)
  :: else
  fi
}

inline note() {
  own.unlisted = true;
  own.resumption = control.last; own.version = control.version
}

inline renew() {
  confirm(control.listed);
  tokens++;
  number[tokens] = number[own.newest] + 1;
#ifdef ONLY_THE_NEWEST_TOKEN_IS_KEPT
  own.tokens = 0;
#endif
  own.tokens = own.tokens | BIT(tokens);
  own.newest = tokens
}

init {
  own.tokens = 1; own.isLatest = true; own.wasWhole = true;
  control.resumptions = 1; backup.resumptions = 1;
end:
  do
  :: d_step { stage != STOPPED -> stage = STOPPED }
  :: d_step { stage == STOPPED -> stage = ASKING }

  /* What an operator does, or a machine. */
  :: d_step { stage == STOPPED && !copied -> copied = true; assign(spare, own); spare.isLatest = false }
  :: d_step { stage == STOPPED -> assign(swap, own); assign(own, spare); assign(spare, swap) }
  :: d_step { stage == STOPPED -> assignControl(backup, control) }
  :: d_step {
      stage == STOPPED && resumptions < RESUMPTIONS ->
      assignControl(control, backup);
      wentBack = true; asked = NONE;
      resumptions++;
      afterVersion[resumptions] = control.version;
      control.last = resumptions;
      control.resumptions = control.resumptions | BIT(resumptions)
    }

  /* An empty directory stands in for the listed one. */
  :: d_step {
      stage == ASKING && own.tokens == 0 ->
      own.tokens = BIT(control.listed);
      own.newest = control.listed; own.confirmed = control.listed;
      own.unlisted = true
    }
  :: d_step {
      stage == ASKING && own.tokens != 0 && FITS && tokens < TOKENS ->
#ifndef TOKEN_IS_NOT_RENEWED
      renew();
#endif
      stage = RENEWED
    }
  /* Its generation is listed, which refuses the requests of earlier processes. */
  :: d_step { stage == RENEWED && FITS && control.version < TOKENS -> asked = NONE; control.version++; stage = COMMITTED }
  :: d_step {
      stage == ASKING && own.tokens != 0 && !FITS ->
      assert(wentBack || !own.isLatest);
      if
      :: REPLACED ->
        own.tokens = 0; own.version = 0; own.newest = 0; own.confirmed = 0;
        own.resumption = 0; own.unlisted = false; own.events = 0; own.isLatest = false; own.wasWhole = false
      :: else
      fi
    }
  /* Nothing that the controller judges by has changed since it was asked for, or it would have been refused. */
  :: d_step {
      asked != NONE ->
      control.listed = asked;
      control.owed = askedWith;
      own.isLatest = (own.tokens & BIT(asked)) != 0;
      spare.isLatest = !own.isLatest && (spare.tokens & BIT(asked));
      asked = NONE;
      if
      :: stage == LISTING -> stage = LISTED
      :: else
      fi
    }
  :: d_step {
      stage == COMMITTED ->
#ifndef ACTS_BEFORE_NOTING
      note();
#endif
      stage = JOINED
    }
  :: d_step {
      stage == JOINED && events < EVENTS ->
      assert((own.events & ~control.events) == 0);
      assert(!own.wasWhole || (control.owed & ~own.events) == 0);
      own.events = own.events | BIT(events);
      control.events = control.events | BIT(events);
      events++;
      stage = ACTED
    }
  :: d_step {
      stage == ACTED ->
#ifndef LISTED_BEFORE_IT_IS_WHOLE
      own.events = own.events | control.owed;
#endif
      own.wasWhole = true;
      asked = own.newest; askedWith = own.events | control.owed; stage = LISTING
    }
  :: d_step { stage == LISTED -> confirm(control.listed); stage = WHOLE }
#ifdef ACTS_BEFORE_NOTING
  :: d_step { stage == ACTED -> note() }
#endif
  od
}
