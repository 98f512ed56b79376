package io.surety.consensus.replica;

import io.surety.platform.Platform;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Replaces a silent leader within tens of milliseconds, during the short spells in which results wait for commits.
 * Leaders then beat more often, and followers allow only the lateness that each node has shown to be usual for it. Being
 * this hasty at all times would cost many messages and needless elections. Used on the main loop.
 */
public final class LeaderWatch {
    private static final int QUICK_BEAT_MS = 10;
    private static final int LEAST_SLACK_MS = 20;
    private static final int FIRST_SLACK_MS = 30;

    /** Together these let a node overrun its slack about once in 40 s, and most overruns fall outside a spell. */
    private static final int SLACK_STEP_MS = 10;

    private static final double SLACK_DECAY = 1 / 4_000.0;

    private final Platform platform;
    private final String self;
    private final Mail mail;
    private final Collection<Replica<?>> replicas;
    private final Map<String, Peer> peers = new HashMap<>();
    private long untilMs;
    private long tickedAtMs;
    private boolean watching;

    /** A node that has led a group of this one's. */
    private static final class Peer {
        long heardAtMs;
        long beatAtMs;
        boolean quick;
        double slackMs = FIRST_SLACK_MS;

        long overdueMs(long nowMs) {
            return nowMs - heardAtMs - (quick ? QUICK_BEAT_MS : Ticker.BEAT_MS);
        }
    }

    /** @param replicas a live view of this node's */
    public LeaderWatch(Platform platform, String self, Mail mail, Collection<Replica<?>> replicas) {
        this.platform = platform;
        this.self = self;
        this.mail = mail;
        this.replicas = replicas;
    }

    public void watchFor(long durationMs) {
        untilMs = watching ? Math.max(untilMs, nowMs() + durationMs) : nowMs() + durationMs;
        if (!watching) {
            watching = true;
            tickedAtMs = nowMs();
            tick();
        }
    }

    /** Called before the envelope's letters are delivered. */
    public void heard(String node, Mail.Envelope envelope) {
        long nowMs = nowMs();
        Peer peer = peers.get(node);
        // A longer gap was a fault, or a time in which the node led nothing here.
        if (peer != null && nowMs - peer.beatAtMs < Elections.TIMEOUT_MS) {
            peer.slackMs = (double) peer.overdueMs(nowMs) > peer.slackMs
                    ? peer.slackMs + SLACK_STEP_MS
                    : Math.max(LEAST_SLACK_MS, peer.slackMs - SLACK_DECAY * (double) (nowMs - peer.heardAtMs));
        }
        if (envelope.hasBeat()) {
            peer = peers.computeIfAbsent(node, _ -> new Peer());
            peer.beatAtMs = nowMs;
        }
        if (peer != null) {
            peer.heardAtMs = nowMs;
            peer.quick = envelope.quick();
        }
        // A second witness needs less proof. Otherwise whoever looked first would be refused, and both would wait.
        if (watching && envelope.asksForVote()) {
            withOverdueLeader(0.5).forEach(LeaderWatch::suspectLeader);
        }
    }

    private void tick() {
        long nowMs = nowMs();
        // After a pause of this node's own, the leaders' messages may be waiting unread.
        boolean punctual = nowMs - tickedAtMs < 2 * QUICK_BEAT_MS;
        tickedAtMs = nowMs;
        watching = nowMs < untilMs;
        mail.setQuick(watching);
        for (Replica<?> replica : replicas) {
            if (self.equals(replica.status().leader())) {
                replica.status().members().stream()
                        .filter(node -> !node.equals(self))
                        .forEach(mail::touch);
            }
        }
        if (watching) {
            if (punctual) {
                withOverdueLeader(1).forEach(replica -> {
                    suspectLeader(replica);
                    replica.tick(false);
                });
            }
            platform.mainLoop().schedule(QUICK_BEAT_MS, this::tick);
        }
    }

    private List<Replica<?>> withOverdueLeader(double shareOfSlack) {
        long nowMs = nowMs();
        return replicas.stream()
                .filter(replica -> {
                    Peer leader = peers.get(replica.status().leader());
                    return leader != null
                            && !replica.isDeleted()
                            && (double) leader.overdueMs(nowMs) > shareOfSlack * leader.slackMs;
                })
                .toList();
    }

    private static void suspectLeader(Replica<?> replica) {
        String leader = replica.status().leader();
        if (leader != null) {
            replica.suspect(leader);
        }
    }

    private long nowMs() {
        return platform.clock().monotonicMs();
    }
}
