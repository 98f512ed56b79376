package io.surety.consensus.replica;

import io.surety.platform.Platform;
import io.surety.platform.Stalls;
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
    private static final int FORGET_MS = 600_000;

    /** The spells of many streams can join up. */
    private static final int LONGEST_DEFERRAL_MS = 500;

    private static final int LEAST_SLACK_MS = 20;
    private static final int FIRST_SLACK_MS = 30;

    /** Together these let a node overrun its slack about once in 40 s, and most overruns fall outside a spell. */
    private static final int SLACK_STEP_MS = 10;

    private static final double SLACK_DECAY = 1 / 4_000.0;

    /** The slack stays this far above a lateness that keeps coming, where it would decay until that set off an election. */
    private static final int NEAR_MISS_MS = 5;

    /** A busy node's next stall is often this much longer than one that it has had twice. */
    private static final int STALL_MARGIN = 2;

    /** Past this, a node soon counts as cut off anyway. */
    private static final int MOST_PATIENCE_MS = 1_000;

    /** Starved nodes beat more slowly, but not below this rate over all their peers. With few peers there is little to save. */
    private static final int MOST_BEAT_MS_A_PEER = 8;

    private static final int SLOWEST_BEAT_MS = 4 * Ticker.BEAT_MS;

    private final Platform platform;
    private final Ticker ticker;
    private final Mail mail;
    private final Collection<Replica<?>> replicas;
    private final Map<String, Peer> peers = new HashMap<>();
    private List<String> cold = List.of();
    private long untilMs;
    private long sinceMs;
    private long tickedAtMs;
    private boolean watching;

    /** A node that has led a group of this one's, or is busy. */
    private static final class Peer {
        long heardAtMs;
        long beatAtMs = Long.MIN_VALUE / 2;

        boolean quick;
        long stallMs;
        double slackMs = FIRST_SLACK_MS;

        void learn(long nowMs) {
            if ((double) overdueMs(nowMs) <= slackMs) {
                long leastMs = Math.max(LEAST_SLACK_MS, overdueMs(nowMs) + NEAR_MISS_MS);
                slackMs = Math.max((double) leastMs, slackMs - SLACK_DECAY * (double) (nowMs - heardAtMs));
            } else if (nowMs - beatAtMs < Elections.TIMEOUT_MS) {
                slackMs += SLACK_STEP_MS;
            }
        }

        long overdueMs(long nowMs) {
            return nowMs - heardAtMs - (quick ? QUICK_BEAT_MS : Ticker.BEAT_MS);
        }
    }

    /** @param replicas a live view of this node's */
    public LeaderWatch(Platform platform, Ticker ticker, Mail mail, Collection<Replica<?>> replicas) {
        this.platform = platform;
        this.ticker = ticker;
        this.mail = mail;
        this.replicas = replicas;
    }

    public void watchFor(long durationMs) {
        if (ticker.isSlowed()) {
            return;
        }
        untilMs = watching ? Math.max(untilMs, nowMs() + durationMs) : nowMs() + durationMs;
        if (!watching) {
            peers.values().removeIf(peer -> nowMs() - peer.beatAtMs > FORGET_MS && peer.stallMs == 0);
            watching = true;
            sinceMs = nowMs();
            tickedAtMs = nowMs();
            tick();
        }
    }

    public void setCold(List<String> longestRunningFirst) {
        cold = longestRunningFirst;
    }

    /** Orders nodes by how lately they have started. Negative for one that is not known to be cold. */
    int coldness(String node) {
        return cold.indexOf(node);
    }

    /** Whether a change of leader that can wait should do so. */
    boolean resultsAreDue() {
        return watching && nowMs() - sinceMs < LONGEST_DEFERRAL_MS;
    }

    /** Called before the envelope's letters are delivered. */
    public void heard(String node, Mail.Envelope envelope) {
        long nowMs = nowMs();
        Peer peer = peers.get(node);
        // Otherwise the node led nothing here, and had promised nothing, or the lateness may be this node's own.
        if (peer != null
                && peer.heardAtMs - peer.beatAtMs < Elections.TIMEOUT_MS
                && ticker.stallMs() == 0
                && !ticker.justStalled()) {
            peer.learn(nowMs);
        }
        if (envelope.hasBeat || envelope.stallMs > 0) {
            peer = peers.computeIfAbsent(node, _ -> new Peer());
            peer.beatAtMs = envelope.hasBeat ? nowMs : peer.beatAtMs;
        }
        if (peer != null) {
            peer.heardAtMs = nowMs;
            peer.quick = envelope.quick;
            peer.stallMs = envelope.stallMs;
        }
        // A second witness needs less proof. Otherwise whoever looked first would be refused, and both would wait.
        if (watching && envelope.asksForVote) {
            suspectOverdue(0.5);
        }
    }

    /** How long a node has been silent, for the log. */
    long silentMs(String node) {
        Peer peer = peers.get(node);
        return peer == null ? 0 : nowMs() - peer.heardAtMs;
    }

    /** How long a node may be silent at other times. */
    long timeoutMs(String node) {
        Peer peer = peers.get(node);
        return Math.max(Elections.TIMEOUT_MS, peer == null ? 0 : 2 * Ticker.BEAT_MS + (long) slackMs(node, peer));
    }

    /**
     * The delay that says nothing against either node, since both are busy. Where only one of them is, the other would
     * lead better, and a fault must cost no more than usual.
     */
    long patienceMs(String node) {
        Peer peer = peers.get(node);
        return peer == null ? 0 : Math.min(MOST_PATIENCE_MS, STALL_MARGIN * Math.min(peer.stallMs, ticker.stallMs()));
    }

    private double slackMs(String node, Peer peer) {
        return Math.max(peer.slackMs, (double) ticker.fromRealMs(patienceMs(node)));
    }

    /**
     * Among many nodes, beats and their answers are half of all messages. So where most are starved, all beat more slowly,
     * within the patience that they have for each other. One that is starved alone keeps the pace, or is replaced.
     */
    public void setPace() {
        long starvationMs = Stalls.starvationMs(ticker.stallMs());
        long[] theirsMs = starvationMs == 0
                ? new long[0]
                : peers.values().stream()
                        .filter(peer -> nowMs() - peer.heardAtMs < 2 * MOST_PATIENCE_MS)
                        .mapToLong(peer -> Stalls.starvationMs(peer.stallMs))
                        .sorted()
                        .toArray();
        long sharedMs = theirsMs.length == 0 ? 0 : Math.min(starvationMs, theirsMs[theirsMs.length / 2]);
        long slowestMs = Math.clamp((long) MOST_BEAT_MS_A_PEER * theirsMs.length, Ticker.BEAT_MS, SLOWEST_BEAT_MS);
        ticker.setBeatMs(Math.min(Ticker.BEAT_MS + sharedMs, slowestMs));
    }

    /** Called whenever the ticker wakes. */
    public void tick() {
        mail.setStallMs(ticker.stallMs());
        if (!watching) {
            return;
        }
        long nowMs = nowMs();
        // After a pause of this node's own, the leaders' messages may be waiting unread.
        boolean punctual = nowMs - tickedAtMs < 2 * QUICK_BEAT_MS;
        tickedAtMs = nowMs;
        watching = nowMs < untilMs;
        mail.setQuick(watching);
        replicas.forEach(Replica::touchFollowers);
        if (watching) {
            ticker.wakeWithin(punctual ? suspectOverdue(1) : QUICK_BEAT_MS);
        }
    }

    /** Returns how soon to look again. */
    private long suspectOverdue(double shareOfSlack) {
        long nowMs = nowMs();
        long waitMs = QUICK_BEAT_MS;
        for (Map.Entry<String, Peer> peer : peers.entrySet()) {
            long leftMs = (long) (shareOfSlack * slackMs(peer.getKey(), peer.getValue()))
                    - peer.getValue().overdueMs(nowMs);
            if (leftMs < 0) {
                replicas.forEach(replica -> replica.suspect(peer.getKey()));
            } else {
                waitMs = Math.min(waitMs, leftMs + 1);
            }
        }
        return waitMs;
    }

    private long nowMs() {
        return platform.clock().monotonicMs();
    }
}
