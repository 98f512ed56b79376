/*
 * One packet id of an MQTT session at QoS 2, with arrival times. A meter sends equal pulses. It may resend at any time,
 * with or without DUP, give up a connection, publish before its CONNACK, and discard its session. A node may take
 * any time over a connection that its client has left.
 *
 * The promise: whenever the meter has a PUBREC, as many pulses count as it has made.
 * The disks may go back to before a release, while no message is in flight.
 * It assumes that the order of CONNECTs is known, and that the end of a session is committed, by its group or the
 * control group, before the next begins.
 */
#define LINKS 3
#define PULSES 2
#define RESENDS 2

mtype = {PUBLISH, DUPLICATE, PUBREL, PUBREC, PUBCOMP, IDLE, SENT, RELEASED};
chan up[LINKS] = [6] of {mtype};
chan down[LINKS] = [6] of {mtype};

byte link, pulses, counted;
byte owner;  /* The replicated session: its connection, */
bool held;   /* whether the id stands for a message, */
byte holder; /* and the connection that last carried that. */

proctype Node(byte me) {
  mtype packet;
end_unused:
  atomic {
    link >= me;
#ifdef A_LATE_OPEN_WINS
    owner = me
#else
    owner = (me > owner -> me : owner)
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
       :: owner != me -> break
       :: owner == me && packet == PUBREL -> held = false; down[me] ! PUBCOMP
       :: else ->
#ifdef A_RESEND_NEEDS_DUP
          held = held && (packet == DUPLICATE || holder != me);
#endif
          counted = (held -> counted : counted + 1);
          held = true;
          holder = me;
          down[me] ! PUBREC
       fi;
       assert(counted <= pulses)
     }
  od
}

init {
  mtype state = IDLE;
  byte resends, node;
  atomic { for (node : 0 .. LINKS - 1) { run Node(node) } }
end:
  do
  :: atomic { state == IDLE && pulses < PULSES -> pulses++; state = SENT; up[link] ! PUBLISH }
  :: atomic { state == SENT && resends < RESENDS -> resends++; if :: up[link] ! PUBLISH :: up[link] ! DUPLICATE fi }
  :: atomic {
       down[link] ? PUBREC;
       if
       :: state == SENT -> assert(counted == pulses); state = RELEASED; up[link] ! PUBREL
       :: else
       fi
     }
  :: atomic { down[link] ? PUBCOMP; state = IDLE }
  :: atomic {
       link < LINKS - 1 -> link++;
       if
       :: state == SENT -> up[link] ! DUPLICATE
       :: state == RELEASED -> up[link] ! PUBREL
       :: state == IDLE
       :: state == IDLE && pulses > 0 -> /* All nodes start on copies from before the last release. */
          owner = link;
#ifdef AN_OLD_SESSION_IS_TRUSTED
          held = true
#else
          held = false
#endif
       :: state == RELEASED ->
          state = IDLE;
#ifndef AN_ENDING_IS_LOST
          owner = link;
          held = false
#endif
       fi
     }
  od
}
