package io.surety.dataflow.host;

import io.surety.dataflow.feed.FeedId;
import io.surety.dataflow.host.CrossCheck.Claim;
import io.surety.platform.Loop;
import io.surety.platform.Platform;
import io.surety.storage.Span;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.SortedMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * Holds one replica's output against its peers'. Only what a replica has computed is a vote, and each judges only itself.
 * The output is noted on its own loop, and judged on the main loop.
 */
final class Examination {
    /** The replica, which is told on its own loop. */
    interface Subject {
        /**
         * Its slides past this one are not to be kept.
         *
         * @param why null if it had only copied them
         */
        void outvoted(long agreedThrough, @Nullable String why);

        /** It or a peer is wrong, and nothing says which. Null once that is over. */
        void disputed(@Nullable String why);

        /** Readers may have had other slides than they would get now. */
        void differs(Difference difference);
    }

    private record Output(Span digests, boolean computed) {
        static final Output NONE = new Output(Digests.NONE, false);
    }

    /** With the run of the peer that claimed something else. */
    private record Dispute(long slide, long run) {}

    private final Platform platform;
    private final Loop loop;
    private final FeedId feed;
    private final String title;
    private final Subject subject;
    private final SortedMap<String, Dispute> disputes = new TreeMap<>();
    private volatile Output output = Output.NONE;
    private volatile boolean givingUp;
    private long run;
    private long agreedThrough = Long.MIN_VALUE;

    Examination(Platform platform, Loop loop, FeedId feed, String title, Subject subject) {
        this.platform = platform;
        this.loop = loop;
        this.feed = feed;
        this.title = title;
        this.subject = subject;
        this.run = 1 + platform.random().nextLong(Integer.MAX_VALUE);
    }

    FeedId feed() {
        return feed;
    }

    void note(Span slides, boolean computed) {
        Output before = output;
        if (slides.through() > slides.after()) {
            output = new Output(
                    Digests.with(before.computed == computed ? before.digests : Digests.NONE, slides), computed);
        }
    }

    /** For when the slides so far may be of a history that was given up. */
    void forget() {
        output = Output.NONE;
    }

    boolean isDue() {
        Span own = output.digests;
        return !disputes.isEmpty() || own.through() > Math.max(own.after(), agreedThrough);
    }

    CrossCheck.Question question() {
        return new CrossCheck.Question(feed, Math.max(agreedThrough, output.digests.after()));
    }

    Claim claimAfter(long after) {
        Output own = output;
        return new Claim(run, own.computed && !givingUp ? own.digests.slice(after, Long.MAX_VALUE) : Digests.NONE);
    }

    /** Takes the feed's other hosts, and the claims of those that answered. */
    void judge(List<String> peers, SortedMap<String, Claim> claims) {
        if (givingUp) {
            return;
        }
        Output own = output;
        String before = whyDisputed();
        long disputedBefore = firstDisputed();
        disputes.entrySet().removeIf(dispute -> {
            Claim claim = claims.get(dispute.getKey());
            return !peers.contains(dispute.getKey()) || (claim != null && claim.run() != dispute.getValue().run);
        });
        long reached = Long.MAX_VALUE;
        for (Map.Entry<String, Claim> peer : claims.entrySet()) {
            Span theirs = peer.getValue().digests();
            OptionalLong difference = Digests.firstDifference(own.digests, theirs);
            if (difference.isEmpty()) {
                reached = theirs.equals(Digests.NONE) ? reached : Math.min(reached, theirs.through());
                continue;
            }
            long slide = difference.getAsLong();
            List<String> against = agreeing(claims, slide, theirs);
            int forOwn = agreeing(claims, slide, own.digests).size() + (own.computed ? 1 : 0);
            if (against.size() > Math.max(1, forOwn)) {
                giveUp(own, slide, against);
                return;
            }
            reached = Math.min(reached, slide - 1);
            if (forOwn > against.size()) {
                disputes.remove(peer.getKey());
            } else if (own.computed) {
                disputes.putIfAbsent(
                        peer.getKey(), new Dispute(slide, peer.getValue().run()));
            }
        }
        agreedThrough = reached == Long.MAX_VALUE ? agreedThrough : Math.min(reached, own.digests.through());
        String why = whyDisputed();
        if (before == null && why != null) {
            report(why);
        }
        // At its end, readers may still hold the slides of the side that has gone.
        if ((before == null) != (why == null)) {
            long after = Math.min(disputedBefore, firstDisputed()) - 1;
            loop.execute(() -> subject.differs(new Difference(after, true)));
        }
        if (before != null || why != null) {
            loop.execute(() -> subject.disputed(why));
        }
    }

    private static List<String> agreeing(SortedMap<String, Claim> claims, long slide, Span digests) {
        return claims.entrySet().stream()
                .filter(claim -> Digests.agreeOn(slide, claim.getValue().digests(), digests))
                .map(Map.Entry::getKey)
                .toList();
    }

    private void giveUp(Output own, long slide, List<String> against) {
        long keptThrough = Math.min(slide - 1, Math.max(agreedThrough, own.digests.after()));
        String why = differs(slide, against) + ", which agree. This replica now copies theirs, and computes no more"
                + " until its node is restarted. If its release is new, go back to the earlier one";
        if (own.computed) {
            report(why);
        }
        run++;
        givingUp = true;
        disputes.clear();
        agreedThrough = keptThrough;
        loop.execute(() -> {
            forget();
            subject.disputed(null);
            subject.outvoted(keptThrough, own.computed ? why : null);
            subject.differs(new Difference(keptThrough, false));
            givingUp = false;
        });
    }

    private long firstDisputed() {
        return disputes.values().stream().mapToLong(Dispute::slide).min().orElse(Long.MAX_VALUE);
    }

    private @Nullable String whyDisputed() {
        if (disputes.isEmpty()) {
            return null;
        }
        return differs(disputes.firstEntry().getValue().slide, List.copyOf(disputes.keySet()))
                + ", and no third replica says which is right, so neither goes on. If none can, start the node that"
                + " you trust less on an empty directory, and on the earlier release if its own is new";
    }

    private String differs(long slide, List<String> peers) {
        return "at slide " + slide + ", this node computed " + title + " (" + feed + ") otherwise than "
                + String.join(", ", peers);
    }

    private void report(String why) {
        platform.reportDefect("error that may have made results wrong: " + why, new IllegalStateException(why));
    }
}
