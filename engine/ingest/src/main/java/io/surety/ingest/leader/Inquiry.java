package io.surety.ingest.leader;

import io.surety.ingest.PartitionContext;
import io.surety.ingest.hold.Debts;
import io.surety.ingest.hold.HoldRule;
import io.surety.ingest.hold.Roll;
import io.surety.ingest.hold.RollCall;
import io.surety.ingest.machine.PartitionMachine;
import io.surety.ingest.machine.Tenure;
import io.surety.platform.Loop;
import io.surety.protocol.StreamSchema;
import io.surety.protocol.SuretyException;
import it.unimi.dsi.fastutil.longs.Long2LongOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.IntStream;

/** A leader's side of finding out whether a second is short. What the partition cannot tell by itself, it asks others. */
public final class Inquiry {
    /** Keys are spread by a hash, so a share of so many is within half a percent or so of the whole stream's. */
    private static final int KEYS_THAT_TELL = 20_000;

    private static final int MOST_PEERS = 32;

    /** Bounds a question to the heirs. Further keys are taken to have fared as these have. */
    private static final int MOST_SOUGHT = 8_192;

    /** A second is then judged by those that have answered. */
    private static final int PATIENCE_MS = 250;

    private static final int HEIRS_PATIENCE_MS = 1_000;
    private static final int PASSED_OVER_MS = 2_000;

    /** A sender that is only slow does not keep a second waiting so far past the lateness, or past SLOW_MS. */
    private static final int LONG_HOLD_SLIDES = 3;

    private static final int SLOW_MS = 5_000;

    /**
     * @param own the partition's own roll
     * @param all with those of the others that it has asked
     * @param sure false if it may be short only for want of an heir's answer
     */
    record Outcome(Roll own, Roll all, boolean mayLack, boolean isShort, boolean sure) {}

    private final Loop loop;
    private final PartitionContext context;
    private final PartitionMachine machine;
    private final Rolls rolls;

    /** Peers that have let a question wait. For a while they are still asked, but not waited for. */
    private final Set<Integer> slow = new HashSet<>();

    /** By fingerprint, the first readings that heirs have reported. A reading that was there stays there. */
    private final Long2LongOpenHashMap seenAtHeirs = new Long2LongOpenHashMap();

    private long filledAtHeirs = Long.MAX_VALUE;
    private boolean askingAhead;

    public Inquiry(Loop loop, PartitionContext context, PartitionMachine machine, Rolls rolls) {
        this.loop = loop;
        this.context = context;
        this.machine = machine;
        this.rolls = rolls;
    }

    /** Whether a second is not short, and nobody need be asked. */
    boolean isPlainlyWhole(Debts debts, Roll own, double below) {
        return debts.soughtAtHeirs().length == 0
                && (!HoldRule.mayLack(own, debts.second(), below)
                        || (peers(debts, own).isEmpty() && !isShort(debts, own, below)));
    }

    /** Whether the partition has keys enough to tell a second by, and no heirs. */
    boolean judgesAlone() {
        return machine.store().keys().size() > KEYS_THAT_TELL && machine.tenure().through() == Tenure.UNDECIDED;
    }

    /** Replaced keys only make up for what a second lacks. So a large partition that lacks nothing need not look for them. */
    boolean needsReplacements(Debts debts, double below) {
        if (machine.store().keys().size() <= KEYS_THAT_TELL || debts.second().fence() != Tenure.UNDECIDED) {
            return true;
        }
        Roll own = rolls.of(debts);
        return !isPlainlyWhole(debts, own, below) || HoldRule.isShortAlone(own, own, debts.second(), below);
    }

    /** The outcome comes at once unless others must be asked. */
    void judge(Debts debts, double below, Consumer<Outcome> then) {
        Roll own = rolls.of(debts);
        boolean mayGoOnAtHeirs = debts.second().fence() != Tenure.UNDECIDED
                && own.nextFilled() == Long.MAX_VALUE
                && HoldRule.mayLack(own, debts.second(), below);
        if (debts.soughtAtHeirs().length == 0 && !mayGoOnAtHeirs) {
            judgeWithPeers(debts, own, below, true, then);
            return;
        }
        List<Integer> heirs = context.heirs();
        askHeirs(heirs, debts, HEIRS_PATIENCE_MS, answers -> {
            boolean sure = !heirs.isEmpty() && answers.size() == heirs.size();
            Roll known = own.with(debts.count()).plus(Roll.ofHeir(filledAtHeirs, Long.MIN_VALUE));
            judgeWithPeers(debts, sum(known, answers), below, sure, then);
        });
    }

    /** Whether a second is not short, and has readings somewhere. A stream with little history finds no second short. */
    void isFilled(Debts debts, double below, Consumer<Boolean> then) {
        judge(debts, below, outcome -> {
            if (outcome.isShort() || outcome.all().readings() > 0) {
                then.accept(!outcome.isShort());
            } else {
                Roll own = outcome.own();
                List<Integer> peers = peers(debts, own);
                new Round(
                                peers,
                                peers,
                                call(debts, LongList.of()),
                                answers -> then.accept(sum(own, answers).readings() > 0))
                        .start(PATIENCE_MS);
            }
        });
    }

    /** Asks the heirs about the gaps that reach the fence before it is due, when they may have no leaders. */
    void askAhead(long nowMs) {
        long fence = machine.tenure().through();
        if (askingAhead
                || StreamSchema.slideOf(nowMs) <= fence
                || machine.timetable().dueAtMs(fence) <= nowMs) {
            return;
        }
        Debts debts = rolls.debtsIfOpen(fence, nowMs);
        if (debts != null && debts.soughtAtHeirs().length > 0) {
            askingAhead = true;
            askHeirs(context.heirs(), debts, HEIRS_PATIENCE_MS, _ -> askingAhead = false);
        }
    }

    /** Answers another's inquiry, within its patience. That comes at once unless a gap reaches this partition's fence. */
    public void answer(RollCall call, long clockMs, Consumer<RollCall.Answer> then) {
        Debts debts = rolls.debtsIfOpen(call.slide(), clockMs);
        if (debts == null || debts.soughtAtHeirs().length == 0) {
            then.accept(rolls.answer(call, debts));
        } else {
            askHeirs(context.heirs(), debts, PATIENCE_MS / 2, _ -> then.accept(rolls.answer(call, debts)));
        }
    }

    /** Tells the debts where their gaps end. One that no heir ends in time is taken to go on. */
    private void askHeirs(List<Integer> heirs, Debts debts, int patienceMs, Consumer<List<RollCall.Answer>> then) {
        long[] sought = debts.soughtAtHeirs();
        LongList asked = LongList.of(Arrays.copyOf(sought, Math.min(sought.length, MOST_SOUGHT)));
        new Round(heirs, heirs, call(debts, asked), answers -> {
                    remember(asked, answers);
                    debts.hearOfHeirs(IntStream.range(0, sought.length)
                            .mapToLong(index -> seenAtHeirs.get(sought[index % MOST_SOUGHT]))
                            .toArray());
                    then.accept(answers);
                })
                .start(patienceMs);
    }

    private void remember(LongList asked, List<RollCall.Answer> answers) {
        for (int index = 0; index < asked.size(); index++) {
            seenAtHeirs.mergeLong(asked.getLong(index), earliest(answers, index), Math::min);
        }
        answers.forEach(
                answer -> filledAtHeirs = Math.min(filledAtHeirs, answer.roll().nextFilled()));
    }

    private void judgeWithPeers(Debts debts, Roll own, double below, boolean sure, Consumer<Outcome> then) {
        boolean mayLack = HoldRule.mayLack(own, debts.second(), below);
        if (!mayLack || (!HoldRule.mayBeReplaced(own) && HoldRule.isShortAlone(own, own, debts.second(), below))) {
            then.accept(new Outcome(own, own, mayLack, mayLack, sure));
            return;
        }
        List<Integer> peers = peers(debts, own);
        List<Integer> awaited =
                peers.stream().filter(peer -> !slow.contains(peer)).toList();
        new Round(peers, awaited, call(debts, LongList.of()), answers -> {
                    Roll all = sum(own, answers);
                    // One that has not answered may have allowance to lend.
                    all = answers.size() < peers.size() ? all.withRoom() : all;
                    then.accept(
                            HoldRule.isShortAlone(own, all, debts.second(), below)
                                    ? new Outcome(own, own, true, true, sure)
                                    : new Outcome(own, all, true, isShort(debts, all, below), sure));
                })
                .start(PATIENCE_MS);
    }

    private boolean isShort(Debts debts, Roll roll, double below) {
        long slide = debts.second().slide();
        long slowMs = Math.max(SLOW_MS, machine.timetable().latenessMs(slide));
        boolean inLongHold = machine.holds().backlog().heldThrough() >= slide + slowMs / 1000 + LONG_HOLD_SLIDES;
        return HoldRule.isShort(roll, debts.second(), below, inLongHold);
    }

    /** Those that follow it in number, round the ring, so that each partition is asked by as many. */
    private List<Integer> peers(Debts debts, Roll own) {
        long wanted = own.hasRoom()
                ? Math.min(MOST_PEERS, KEYS_THAT_TELL / (own.fleet().keys() + 1))
                : MOST_PEERS;
        if (wanted == 0) {
            return List.of();
        }
        int self = machine.spec().partition();
        List<Integer> all =
                new ArrayList<>(context.partitionsAfter(debts.second().slide() - 1));
        Collections.rotate(all, -all.indexOf(self));
        return all.stream().filter(peer -> peer != self).limit(wanted).toList();
    }

    private static RollCall call(Debts debts, LongList sought) {
        return new RollCall(debts.second().slide(), debts.second().since(), sought);
    }

    private static Roll sum(Roll own, List<RollCall.Answer> answers) {
        return answers.stream().map(RollCall.Answer::roll).reduce(own, Roll::plus);
    }

    private static long earliest(List<RollCall.Answer> answers, int index) {
        return answers.stream()
                .mapToLong(answer -> answer.nextSlides().getLong(index))
                .min()
                .orElse(Long.MAX_VALUE);
    }

    /** One question to each of some partitions. */
    private final class Round {
        private final List<Integer> asked;
        private final Set<Integer> awaited;
        private final RollCall call;
        private final Consumer<List<RollCall.Answer>> then;
        private final List<RollCall.Answer> answers = new ArrayList<>();
        private boolean over;

        Round(List<Integer> asked, List<Integer> awaited, RollCall call, Consumer<List<RollCall.Answer>> then) {
            this.asked = asked;
            this.awaited = new HashSet<>(awaited);
            this.call = call;
            this.then = then;
        }

        void start(int patienceMs) {
            for (int partition : asked) {
                loop.when(
                        context.callRoll(partition, call),
                        answer -> {
                            answers.add(answer);
                            slow.remove(partition);
                            heard(partition);
                        },
                        failure -> {
                            if (!(failure instanceof SuretyException)) {
                                throw new IllegalStateException("a roll call met a defect", failure);
                            }
                            heard(partition);
                        });
            }
            if (awaited.isEmpty()) {
                finish();
            } else {
                loop.schedule(patienceMs, this::finish);
            }
        }

        private void heard(int partition) {
            if (awaited.remove(partition) && awaited.isEmpty()) {
                finish();
            }
        }

        private void finish() {
            if (!over) {
                over = true;
                List<Integer> silent = List.copyOf(awaited);
                if (slow.addAll(silent)) {
                    loop.schedule(PASSED_OVER_MS, () -> silent.forEach(slow::remove));
                }
                then.accept(List.copyOf(answers));
            }
        }
    }
}
