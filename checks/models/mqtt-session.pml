/*
 * One packet id of an MQTT session at QoS 2, with arrival times. A meter sends equal pulses. It may resend at any time,
 * with or without DUP, give up a connection, take another token, publish before its CONNACK, and discard its session.
 * A node may take any time over a connection that its client has left.
 *
 * The promise: whenever the meter has a PUBREC, its pulse has counted exactly once, or is kept. Before any setback,
 * none is kept.
 *
 * Between two connections the cluster may have a setback: a stop of all nodes, a return to any earlier state of the
 * session, with or without the operator's word, or the loss of most of its replicas. A return also takes back readings,
 * so it is never to before the pulse in flight was counted.
 * It assumes that the order of CONNECTs is known, and that the end of a session is committed, by its group or the
 * control group, before the next begins. If the control group has no room for it, that is a setback too.
 */
#define LINKS 3
#define PULSES 2
#define RESENDS 2

#ifdef A_SESSION_FOR_EACH_TOKEN
#define SESSION(connection) token[connection]
#else
#define SESSION(connection) 0
#endif

mtype = {PUBLISH, DUPLICATE, PUBREL, PUBREC, PUBCOMP, IDLE, SENT, RELEASED};
chan up[LINKS] = [6] of {mtype};
chan down[LINKS] = [6] of {mtype};

byte link, pulses;
bit token[LINKS];
byte counted; /* Of the latest pulse. */
bool kept;

typedef Session {
  byte owner;  /* Its connection, */
  bool held;   /* whether the id stands for a message, */
  byte holder; /* the connection that last carried that, */
  bool guessed /* and whether each send of it must be kept. */
};
Session sessions[2];

/* The messages of connections before these are in doubt, or are from before a declared return. */
byte doubted, returned;
bool lossy;

#define MINE sessions[SESSION(me)]
#define CURRENT sessions[SESSION(link)]

proctype Node(byte me) {
  mtype packet;
end_unused:
  atomic {
    link >= me;
#ifdef A_LATE_OPEN_WINS
    MINE.owner = me
#else
    MINE.owner = (me > MINE.owner -> me : MINE.owner)
#endif
  }
end:
  do
  :: atomic {
       if
       :: up[me] ? packet
#ifdef RELEASES_OVERTAKE
       :: up[me] ?? PUBREL -> packet = PUBREL
#endif
       fi;
       if
       :: MINE.owner != me -> break
       :: MINE.owner == me && packet == PUBREL -> MINE.held = false; down[me] ! PUBCOMP
       :: else ->
#ifdef A_RESEND_NEEDS_DUP
          MINE.held = MINE.held && (packet == DUPLICATE || MINE.holder != me);
#endif
#ifdef ONLY_THE_FIRST_MATCH_IS_KEPT
          MINE.guessed = false;
#endif
          if
          :: !MINE.held -> counted++; MINE.guessed = lossy && packet == DUPLICATE
          :: MINE.held && MINE.holder < returned -> counted++; MINE.guessed = true
          :: else -> MINE.guessed = MINE.guessed || MINE.holder < doubted
          fi;
          MINE.held = true;
          MINE.holder = me;
          if
          :: kept = kept || MINE.guessed; down[me] ! PUBREC
          :: MINE.guessed -> break /* There is no room to keep it. */
          fi
       fi;
       assert(counted <= 1 || kept || MINE.guessed);
       assert(doubted > 0 || returned > 0 || lossy || !MINE.guessed)
     }
  od
}

/* The session holds a message of an earlier connection, which may have been released since. */
inline goBack() {
  CURRENT.held = true;
  CURRENT.holder = link - 1;
  CURRENT.guessed = false
}

init {
  mtype state = IDLE;
  byte resends, node;
  atomic { for (node : 0 .. LINKS - 1) { run Node(node) } }
end:
  do
  :: atomic { state == IDLE && pulses < PULSES -> pulses++; counted = 0; kept = false; state = SENT; up[link] ! PUBLISH }
  :: atomic { state == SENT && resends < RESENDS -> resends++; if :: up[link] ! PUBLISH :: up[link] ! DUPLICATE fi }
  :: atomic {
       down[link] ? PUBREC;
       if
       :: state == SENT -> assert(counted == 1 || kept); state = RELEASED; up[link] ! PUBREL
       :: else
       fi
     }
  :: atomic { down[link] ? PUBCOMP; state = IDLE }
  :: atomic {
       link < LINKS - 1 -> link++;
#ifdef A_SESSION_FOR_EACH_TOKEN
       if :: token[link] = 0 :: token[link] = 1 fi; /* Nothing else reads it. */
#endif
       if
       :: skip
       :: CURRENT.owner = link; /* No connection outlasts a setback. */
          if
          :: skip /* All nodes stop. */
          :: goBack()
          :: goBack(); returned = link
          :: returned = link /* The operator's word was not needed. */
          :: if :: goBack() :: CURRENT.held = false :: skip fi; /* Most replicas are given up. */
#ifndef ONLY_MATCHES_ARE_KEPT
             lossy = true
#endif
          fi;
#ifndef AN_OLD_SESSION_IS_TRUSTED
          doubted = link
#endif
       fi;
       if
       :: state == SENT -> up[link] ! DUPLICATE
       :: state == RELEASED -> up[link] ! PUBREL
       :: state == IDLE
       :: state == RELEASED -> /* A clean start. */
          state = IDLE;
#ifndef AN_ENDING_IS_LOST
          if
          :: CURRENT.owner = link; CURRENT.held = false
          :: doubted = link
          fi
#endif
       fi
     }
  od
}
