package io.surety.ingest.leader;

import io.surety.ingest.PartitionContext;
import io.surety.ingest.PartitionSpec;
import io.surety.ingest.log.Command;
import io.surety.ingest.log.LoanReply;
import io.surety.ingest.log.LoanRequest;
import io.surety.ingest.log.Tally;
import io.surety.ingest.machine.Allowances;
import io.surety.ingest.machine.PartitionMachine;
import io.surety.platform.Loop;
import io.surety.protocol.StreamSchema;
import io.surety.protocol.SuretyException;
import io.surety.protocol.bytes.ByteReader;
import io.surety.protocol.bytes.ByteWriter;
import io.surety.storage.block.BlockStore;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Queue;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * A leader's side of sharing max_rate. Rows past the allowance wait for a round of borrowing, and are then proposed
 * again, in the same entry as the loans, so that nobody can borrow those back first. Nothing here is replicated, or
 * needed for safety.
 */
public final class Borrower {
    /**
     * How hard a round tries.
     *
     * @param urgent whether lenders give even what they expect to need
     * @param last whether every lender is asked for the whole shortfall, after which rows may be refused
     */
    private record Effort(int lenders, boolean urgent, boolean last) {}

    private static final int FEW_LENDERS = 3;
    private static final int LAST_ROUNDS = 5;
    private static final int ROUND_TIMEOUT_MS = 250;

    /** Bounds a round's messages and entries, and the time that they keep a loop. */
    public static final int SLIDES_A_ROUND = 1_024;

    /** Each reply tells of a slide's gifts again. */
    private static final int SLIDES_OF_GIFTS = 4 * SLIDES_A_ROUND;

    private record Waiter(Map<Long, Long> rowsBySlide, int attempt, Runnable retry) {}

    private final Loop loop;
    private final PartitionContext context;
    private final PartitionMachine machine;
    private final PartitionSpec spec;
    private final BlockStore store;
    private final Allowances allowances;
    private final Proposer proposer;

    /** By slide and receiver, the gifts that lenders have told of. A receiver whose reply was lost hears of it from us. */
    private final NavigableMap<Long, Map<Integer, Tally>> gifts = new TreeMap<>();

    private final NavigableMap<Long, Long> askedAhead = new TreeMap<>();
    private final Queue<Waiter> waiters = new ArrayDeque<>();
    private boolean busy;
    private int lenderOffset;
    private boolean stopped;

    public Borrower(Loop loop, PartitionContext context, PartitionMachine machine, Proposer proposer) {
        this.loop = loop;
        this.context = context;
        this.machine = machine;
        this.proposer = proposer;
        spec = machine.spec();
        store = machine.store();
        allowances = machine.allowances();
    }

    /** Runs {@code retry} after a round of borrowing for these rows, however it went. */
    void borrow(Map<Long, Long> rowsBySlide, int attempt, Runnable retry) {
        waiters.add(new Waiter(rowsBySlide, attempt, retry));
        if (!busy) {
            busy = true;
            loop.execute(this::startRound);
        }
    }

    /** How many rounds a request may wait for: enough to widen to every lender, and then a few more. */
    int maxRounds() {
        return LAST_ROUNDS
                + (Integer.SIZE - Integer.numberOfLeadingZeros(lenders().size() + 1)) / 2;
    }

    /** If a slide has outgrown its share, the next ones probably will: asks for them before any row has to wait. */
    void borrowAhead(long slide) {
        // The fence of a split allows for what is asked past the newest dealings, and no more.
        if (slide <= store.closedThrough()
                || slide > allowances.newestDealings()
                || store.rowsIn(slide) <= allowances.share(slide)) {
            return;
        }
        // A slide that takes no readings yet may still have its limit changed.
        long last = Math.min(
                slide + Allowances.LOAN_SLIDES_AHEAD,
                StreamSchema.slideOf(machine.clockMs() + machine.timing().aheadMs()));
        Map<Long, Long> amounts = new TreeMap<>();
        for (long next = slide + 1; next <= last && machine.tenure().owns(next); next++) {
            long expected = expectedRows(next);
            if (expected > allowances.allowance(next) && expected > askedAhead.getOrDefault(next, 0L)) {
                askedAhead.put(next, withMargin(expected));
                amounts.put(next, withMargin(expected) - allowances.allowance(next));
            }
        }
        if (!amounts.isEmpty()) {
            ask(amounts, effort(amounts, 0), this::commit);
        }
    }

    /** The command that answers another partition's request. */
    public Command.Lend lend(LoanRequest request) {
        List<Long> keep = request.asks().stream()
                .map(ask -> request.urgent() ? 0 : withMargin(expectedRows(ask.slide())))
                .toList();
        return new Command.Lend(request, keep);
    }

    public void stop() {
        stopped = true;
    }

    private long expectedRows(long slide) {
        long recent = Math.max(store.rowsIn(slide - 1), Math.max(store.rowsIn(slide - 2), store.rowsIn(slide - 3)));
        return Math.max(
                store.rowsIn(slide),
                slide - 3 <= store.closedThrough() ? Math.max(recent, store.lastClosedRows()) : recent);
    }

    private static long withMargin(long rows) {
        return rows + rows / 8;
    }

    private void startRound() {
        busy = !waiters.isEmpty() && !stopped;
        if (busy) {
            List<Waiter> served = new ArrayList<>();
            Set<Long> slides = new HashSet<>();
            while (!waiters.isEmpty() && slides.size() < SLIDES_A_ROUND) {
                slides.addAll(waiters.element().rowsBySlide.keySet());
                served.add(waiters.remove());
            }
            new Round(served).start();
        }
    }

    private List<Integer> lenders() {
        return context.partitionsAfter(store.closedThrough()).stream()
                .filter(number -> number != spec.partition())
                .toList();
    }

    /** Each attempt asks four times as many lenders as the one before. */
    private Effort effort(Map<Long, Long> amounts, int attempt) {
        int others = lenders().size();
        long shares = amounts.entrySet().stream()
                .mapToLong(amount -> amount.getValue() / Math.max(1, allowances.share(amount.getKey())))
                .max()
                .orElse(0);
        int lenders = (int) Math.min(others, Math.min(others, FEW_LENDERS + 2 * shares) << (2 * attempt));
        return new Effort(lenders, attempt > 0, attempt > 0 && lenders == others);
    }

    /** Each lender's reply, or null, comes to the callback. */
    private void ask(Map<Long, Long> amounts, Effort effort, Consumer<@Nullable LoanReply> onReply) {
        gifts.headMap(store.closedThrough(), true).clear();
        askedAhead.headMap(store.closedThrough(), true).clear();
        // One silent lender does not leave the round short.
        int parts = effort.last ? 1 : Math.max(1, effort.lenders - 1);
        List<Integer> lenders = lenders();
        for (int i = 0; i < effort.lenders; i++) {
            int lender = lenders.get((spec.partition() + lenderOffset) % lenders.size());
            lenderOffset = (lenderOffset + 1) % lenders.size();
            List<LoanRequest.Ask> asks = new ArrayList<>();
            amounts.forEach((slide, amount) -> asks.add(askOf(lender, slide, Math.ceilDiv(amount, parts))));
            ByteWriter request = new ByteWriter();
            new LoanRequest(spec.partition(), effort.urgent, asks).write(request);
            loop.when(
                    context.borrow(lender, request.toBytes()),
                    reply -> onReply.accept(noteGifts(LoanReply.read(new ByteReader(reply)))),
                    failure -> {
                        if (!(failure instanceof SuretyException)) {
                            throw new IllegalStateException("a loan request met a defect", failure);
                        }
                        onReply.accept(null);
                    });
        }
    }

    private LoanRequest.Ask askOf(int lender, long slide, long amount) {
        Tally credits = new Tally().merge(gifts.getOrDefault(slide, Map.of()).getOrDefault(lender, new Tally()));
        credits.raise(spec.partition(), allowances.givenTo(slide, lender));
        return new LoanRequest.Ask(
                slide, allowances.lowestLimit(slide), allowances.receivedFrom(slide, lender) + amount, credits);
    }

    private LoanReply noteGifts(LoanReply reply) {
        for (LoanReply.Statement statement : reply.statements()) {
            statement
                    .given()
                    .forEach((receiver, amount) -> gifts.computeIfAbsent(statement.slide(), _ -> new HashMap<>())
                            .computeIfAbsent(receiver, _ -> new Tally())
                            .raise(reply.lender(), amount));
        }
        while (gifts.size() > SLIDES_OF_GIFTS) {
            gifts.pollFirstEntry();
        }
        return reply;
    }

    /** A failure strands nothing: the lender's next reply states the same total. */
    private void commit(@Nullable LoanReply reply) {
        if (reply != null) {
            proposer.hurry(new Command.Receive(reply), _ -> {}, _ -> {});
        }
    }

    /** One request to each lender, for the rows that were waiting when it began. */
    private final class Round {
        private final List<Waiter> served;
        private final Map<Long, Long> shortfalls = new TreeMap<>();
        private final List<LoanReply> replies = new ArrayList<>();
        private boolean last;
        private int unanswered;
        private boolean over;

        Round(List<Waiter> served) {
            this.served = served;
        }

        void start() {
            served.forEach(
                    waiter -> waiter.rowsBySlide.forEach((slide, rows) -> shortfalls.merge(slide, rows, Long::sum)));
            shortfalls.replaceAll((slide, rows) -> slide <= store.closedThrough() || allowances.isRefusing(slide)
                    ? 0
                    : rows - (allowances.allowance(slide) - store.rowsIn(slide)));
            shortfalls.values().removeIf(rows -> rows <= 0);
            if (!shortfalls.isEmpty()) {
                Map<Long, Long> amounts = new TreeMap<>(shortfalls);
                amounts.replaceAll(this::withHeadroom);
                Effort effort = effort(
                        amounts, served.stream().mapToInt(Waiter::attempt).max().orElse(0));
                last = effort.last;
                unanswered = effort.lenders;
                ask(last ? shortfalls : amounts, effort, this::answered);
            }
            if (unanswered == 0) {
                finish();
            } else {
                loop.schedule(ROUND_TIMEOUT_MS, this::finish);
            }
        }

        /** Growing by half each time keeps a slide's rounds few. */
        private long withHeadroom(long slide, long shortfall) {
            return Math.max(
                    shortfall + store.rowsIn(slide) / 2, withMargin(expectedRows(slide)) - allowances.allowance(slide));
        }

        private void answered(@Nullable LoanReply reply) {
            if (over) {
                commit(reply);
                return;
            }
            if (reply != null) {
                replies.add(reply);
                for (LoanReply.Statement statement : reply.statements()) {
                    long known = allowances.receivedFrom(statement.slide(), reply.lender());
                    long gain = Math.max(0, statement.given().get(spec.partition()) - known);
                    shortfalls.computeIfPresent(statement.slide(), (_, rows) -> rows > gain ? rows - gain : null);
                }
            }
            if (--unanswered == 0 || shortfalls.isEmpty()) {
                finish();
            }
        }

        private void finish() {
            if (over) {
                return;
            }
            over = true;
            replies.forEach(Borrower.this::commit);
            List<Long> unmet = last ? List.copyOf(shortfalls.keySet()) : List.of();
            proposer.hurry(
                    new Command.AskedAll(unmet), _ -> loop.execute(Borrower.this::startRound), _ -> startRound());
            served.forEach(waiter -> waiter.retry.run());
        }
    }
}
