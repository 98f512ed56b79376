package io.surety.ingest.replica;

import io.surety.consensus.Group;
import io.surety.consensus.ReplicatedMachine;
import io.surety.ingest.Extract;
import io.surety.ingest.Hold;
import io.surety.ingest.PartitionContext;
import io.surety.ingest.PartitionListener;
import io.surety.ingest.PartitionSpec;
import io.surety.ingest.Receipt;
import io.surety.ingest.RefusedRows;
import io.surety.ingest.Room;
import io.surety.ingest.Stamp;
import io.surety.ingest.hold.EarlySlide;
import io.surety.ingest.hold.RollCall;
import io.surety.ingest.leader.Borrower;
import io.surety.ingest.leader.Closer;
import io.surety.ingest.leader.Inquiry;
import io.surety.ingest.leader.Intake;
import io.surety.ingest.leader.Proposer;
import io.surety.ingest.leader.Rolls;
import io.surety.ingest.leader.UpgradeCheck;
import io.surety.ingest.log.Command;
import io.surety.ingest.log.LoanReply;
import io.surety.ingest.log.LoanRequest;
import io.surety.ingest.machine.PartitionMachine;
import io.surety.ingest.machine.TableExtracts;
import io.surety.ingest.machine.TableHistory;
import io.surety.ingest.past.PageRows;
import io.surety.ingest.past.Place;
import io.surety.ingest.past.ReadingScan;
import io.surety.ingest.past.TableScan;
import io.surety.ingest.past.Wanted;
import io.surety.platform.Loop;
import io.surety.platform.Platform;
import io.surety.protocol.ErrorCode;
import io.surety.protocol.HashRange;
import io.surety.protocol.ReadingBatch;
import io.surety.protocol.SuretyException;
import io.surety.protocol.bytes.ByteReader;
import io.surety.protocol.bytes.ByteWriter;
import io.surety.protocol.bytes.MalformedBytesException;
import io.surety.storage.MissingSlidesException;
import io.surety.storage.SlideLog;
import io.surety.storage.block.Block;
import io.surety.storage.block.BlockSource;
import io.surety.storage.block.EarlyBlocks;
import io.surety.storage.block.HashKeyTable;
import it.unimi.dsi.fastutil.longs.LongList;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.ObjLongConsumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * One replica of one partition of a stream. Constructed on the main loop, then used only on its own loop. Futures fail
 * with a retryable {@link SuretyException} when the outcome is unknown or this replica does not lead.
 */
public final class Partition {
    private final PartitionSpec spec;
    private final Loop loop;
    private final PartitionContext context;
    private final PartitionMachine machine;
    private final Group<Object> group;
    private final Proposer proposer;
    private final Borrower borrower;
    private final Intake intake;
    private final UpgradeCheck upgradeCheck;
    private final Closer closer;
    private final SpillKeeper spillKeeper;
    private final Map<Long, CompletableFuture<?>> unanswered = new LinkedHashMap<>();
    private long requests;
    private boolean stopped;

    /** Starts a replica. {@code blocks} is called only on the partition's loop, and gives the log for closed slides. */
    public Partition(
            Platform platform,
            Loop loop,
            PartitionSpec spec,
            PartitionContext context,
            Supplier<SlideLog> blocks,
            SpillPlace spills,
            PartitionListener listener,
            Function<ReplicatedMachine<Object>, Group<Object>> openGroup) {
        this.spec = spec;
        this.loop = loop;
        this.context = context;
        machine = new PartitionMachine(
                spec, blocks, spills::log, listener, platform.random().nextLong());
        spillKeeper = new SpillKeeper(loop, spills, machine);
        machine.secureSpillsBy(spillKeeper::secure);
        group = openGroup.apply(machine);
        proposer = new Proposer(loop, platform.clock(), group, context, machine);
        borrower = new Borrower(loop, context, machine, proposer);
        intake = new Intake(loop, machine, proposer, borrower);
        upgradeCheck = new UpgradeCheck(loop, group, machine, proposer);
        closer = new Closer(loop, group, context, machine, proposer);
        group.onLeaderChange(closer::leaderChanged);
        loop.execute(closer::leaderChanged);
    }

    /** Safe on any loop. */
    public Group<?> group() {
        return group;
    }

    /** Gives every reading of an encoded {@link ReadingBatch} its verdict. The bytes come straight from a client. */
    public CompletableFuture<Receipt> ingest(byte[] batch) {
        return ingest(batch, Stamp.NOW);
    }

    /** For a batch that may have been held up since it was stamped. Rows that were in the future then, and no longer are, are handed back. */
    public CompletableFuture<Receipt> ingest(byte[] batch, Stamp stamp) {
        return ingest(batch, stamp, false);
    }

    /** If it teaches, the receipt has a {@link Receipt.Lesson}. */
    public CompletableFuture<Receipt> ingest(byte[] batch, Stamp stamp, boolean teaches) {
        if (upgradeCheck.isDue()) {
            return withClock((reply, _) -> upgradeCheck.await(
                    batch.length,
                    () -> loop.when(ingest(batch, stamp, teaches), reply::complete, reply::completeExceptionally),
                    reply::completeExceptionally));
        }
        return withClock((reply, clockMs) -> intake.accept(batch, context.nullable(), stamp, clockMs, teaches, reply));
    }

    /**
     * Lets a batch of rows that were sent back be saved the next time. Call it only once nothing but their sender can send
     * them again. That is why sending back does not do it: a node that lost the reply would try again by itself.
     */
    public CompletableFuture<?> forgetRefusals(byte[] batch) {
        return withColumnsOf(
                List.of(batch),
                () -> forgetRefusals(ReadingBatch.decode(spec.schema().withCoded(context.nullable()), batch)));
    }

    private CompletableFuture<Object> forgetRefusals(ReadingBatch rows) {
        long[] digests = new long[rows.size()];
        Arrays.setAll(
                digests, row -> RefusedRows.digestOf(rows, row, machine.store().keys(), HashKeyTable.ABSENT));
        return commit(new Command.Forget(new RefusedRows(LongList.of(digests))));
    }

    /** What its children must {@link #remember} before they inherit. Call it once the fence is committed. */
    public CompletableFuture<RefusedRows> refusedPastFence() {
        return sync().thenApply(_ -> machine.refusedPastFence());
    }

    public CompletableFuture<?> remember(RefusedRows rows) {
        return commit(new Command.Remember(rows));
    }

    /** Commits the context's present clock and terms. Completes with the newest slide that earlier ones can have affected. */
    public CompletableFuture<Long> sync() {
        return commit(new Command.Sync()).thenApply(Long.class::cast);
    }

    /** After a {@link #sync}, it has every reading that was acknowledged before that. */
    public PartitionImage image() {
        if (stopped) {
            throw unavailable("has stopped on this node");
        }
        return PartitionImage.of(machine);
    }

    /** Answers another partition's {@link PartitionContext#borrow}. */
    public CompletableFuture<byte[]> lend(byte[] request) {
        return withClock((reply, _) -> {
            try {
                proposer.hurry(
                        borrower.lend(LoanRequest.read(new ByteReader(request))),
                        result -> {
                            ByteWriter out = new ByteWriter();
                            ((LoanReply) result).write(out);
                            reply.complete(out.toBytes());
                        },
                        reply::completeExceptionally);
            } catch (MalformedBytesException malformed) {
                reply.completeExceptionally(new SuretyException(
                        ErrorCode.BAD_REQUEST, "the loan request is malformed: " + malformed.getMessage()));
            }
        });
    }

    /**
     * Gives up the slides past some slide, for good, and completes with that slide. It is no earlier than {@code
     * atLeast} or any that is in use here, unless an earlier call has fixed it.
     */
    public CompletableFuture<Long> fence(long atLeast) {
        return commit(new Command.Fence(atLeast)).thenApply(Long.class::cast);
    }

    /** Lets a child take readings for the slides past its parent's fence. */
    public CompletableFuture<?> inherit(long parentFence) {
        return commit(new Command.Inherit(parentFence));
    }

    /** How many new keys a child should ask its parent for, or 0 if it has enough. */
    public int wantedKeys() {
        return machine.leases().wanted();
    }

    /** Completes with what the child may {@link #takeKeys take}. */
    public CompletableFuture<Integer> grantKeys(Command.GrantKeys request) {
        return commit(request).thenApply(Integer.class::cast);
    }

    public CompletableFuture<?> takeKeys(int lease) {
        return commit(new Command.TakeKeys(lease));
    }

    /** Answers another partition's {@link PartitionContext#callRoll}. */
    public CompletableFuture<RollCall.Answer> answer(RollCall call) {
        return withClock((reply, clockMs) -> new Inquiry(loop, context, machine, new Rolls(context, machine))
                .answer(call, clockMs, reply::complete));
    }

    /**
     * The next of its closed slides up to {@code limit}, for some keys. See {@link Extract#of}.
     *
     * @param withBase whether a table also gives its rows as of {@code after}
     */
    public Extract extract(HashRange keys, long after, int skipped, long limit, int mostBytes, boolean withBase) {
        TableHistory table = machine.table();
        if (table == null) {
            return Extract.of(blocks(), keys, after, skipped, limit, mostBytes)
                    .withWrittenOff(machine.holds().habits().rhythms().writtenOffThrough());
        }

        return new TableExtracts(table, spec.schema(), keys, mostBytes).next(after, skipped, limit, withBase);
    }

    /** Fills a page of a read of closed slides past the floor, and says where the next page starts. */
    public Place readBack(Wanted wanted, Place start, PageRows rows) {
        TableHistory table = machine.table();
        return table == null
                ? new ReadingScan(
                                blocks(), id -> machine.store().keys().hasReadingPast(id, start.after()), wanted, rows)
                        .fill(start)
                : new TableScan(table, wanted, rows).fill(start);
    }

    /** Whether it can number the keys of an extract with its own columns. */
    public boolean hasIdsFor(Extract extract) {
        return machine.store().hasIdsFor(extract.batches());
    }

    /** The most heap that its keys take. */
    public long keyBytes() {
        return Room.bytesOf(spec.schema(), machine.store().keys().weight(), 0);
    }

    public int keysInUse() {
        return machine.store().keys().size();
    }

    /** What the next extract that a child takes in must skip. */
    public int imported() {
        return machine.imported();
    }

    /** Closes its next slides with a parent's readings or a vertex's rows. Refuses as overloaded if it cannot number their keys. */
    public CompletableFuture<?> takeIn(Extract extract) {
        return withColumnsOf(extract.batches(), () -> commitImport(extract.batches(), new Command.Import(extract)));
    }

    /** One of its held slides, for the child that has some keys. Throws unless it has closed early, and fits in an entry. */
    public EarlySlide extractEarly(HashRange keys, long slide) {
        EarlySlide early = machine.early().forChild(slide, blocks -> Extract.wholeSlide(blocks, keys, slide));
        if (early == null || early.heapBytes() > 2L * Extract.MAX_BYTES) {
            throw unavailable("cannot give slide " + slide + " before it closes");
        }
        return early;
    }

    /** The slide of its parent's that a child would take in next, though it has only closed early. */
    public OptionalLong nextEarlyImport() {
        return machine.wantsEarlyImport() && machine.timing().closesEarly()
                ? OptionalLong.of(machine.early().through() + 1)
                : OptionalLong.empty();
    }

    public CompletableFuture<?> takeInEarly(EarlySlide slide) {
        return withColumnsOf(slide.batches(), () -> commitImport(slide.batches(), new Command.ImportEarly(slide)));
    }

    /** The last slide that is this partition's, or Long.MAX_VALUE if it has no fence. */
    public long ownsThrough() {
        return machine.tenure().through();
    }

    /** The last slide that is its parent's; Long.MAX_VALUE until it inherits, and Long.MIN_VALUE if it has no parent. */
    public long ownsAfter() {
        return machine.tenure().after();
    }

    public long closedThrough() {
        return machine.store().closedThrough();
    }

    /** See {@link PartitionMachine#finalThrough}. */
    public long finalThrough() {
        return machine.finalThrough();
    }

    /** At the leader, the slides that are kept open for their backlog, if there are any. */
    public @Nullable Hold hold() {
        return closer.hold();
    }

    /** When a slide closes, unless it is held. */
    public long closesAtMs(long slide) {
        return machine.timetable().closesAtMs(slide);
    }

    /** The committed floor: key ids in blocks up to it may have been reused. It trails the clock by {@code remember} or more. */
    public long floor() {
        return machine.store().floor();
    }

    public BlockSource blocks() {
        return machine.store();
    }

    public EarlyBlocks earlyBlocks() {
        return machine.early();
    }

    /** The readings saved so far in an open slide, or null if it has none. */
    public @Nullable Block openSlide(long slide) {
        try {
            return machine.spills().preview(slide);
        } catch (MissingSlidesException missing) {
            throw unavailable("is repairing its held readings: " + missing.getMessage());
        }
    }

    /** Answers another replica's {@link SpillPlace#ask}, or throws if this one cannot. */
    public byte[] supplySpills(byte[] request) {
        return spillKeeper.supply(request);
    }

    /** What it lacks of the readings that it holds on disk, or null. */
    public @Nullable String waitingFor() {
        return spillKeeper.waitingFor();
    }

    public int readingsIn(long openSlide) {
        return machine.store().rowsIn(openSlide);
    }

    /** The heap that its open readings count as, which is the same at every replica. */
    public long openBytes() {
        return machine.openBytes();
    }

    /** Gives up its caches, unless readings have come or closed since the last call. */
    public void shrinkIfIdle() {
        machine.shrinkIfIdle();
    }

    /** Stops timers and fails what is waiting. The caller deletes the group and the block log. */
    public void stop() {
        stopped = true;
        machine.stop();
        proposer.stop();
        borrower.stop();
        closer.stop();
        spillKeeper.stop();
        List.copyOf(unanswered.values())
                .forEach(reply -> reply.completeExceptionally(unavailable("has stopped on this node")));
    }

    /** For batches from another node, which may have heard of a new column first. They are then to be sent again, and are not malformed. */
    public <T> CompletableFuture<T> withColumnsOf(List<byte[]> batches, Supplier<CompletableFuture<T>> work) {
        int known = spec.schema().columns().size() + context.nullable().size();
        for (byte[] batch : batches) {
            if (ReadingBatch.columnCount(batch) > known) {
                return CompletableFuture.failedFuture(unavailable("has heard of only " + known + " columns"));
            }
        }
        return work.get();
    }

    private CompletableFuture<Object> commitImport(List<byte[]> batches, Command command) {
        return machine.store().hasIdsFor(batches)
                ? commit(command)
                : CompletableFuture.failedFuture(new SuretyException(
                        ErrorCode.OVERLOADED,
                        "partition " + spec.partition() + " would have over " + HashKeyTable.MAX_KEYS
                                + " keys in use"));
    }

    private CompletableFuture<Object> commit(Command command) {
        return withClock((reply, _) -> proposer.hurry(command, reply::complete, reply::completeExceptionally));
    }

    /** Starts a leader's work, unless this replica cannot do it now. */
    @SuppressWarnings("FutureReturnValueIgnored") // The callback cannot fail, and runs on this loop.
    private <T> CompletableFuture<T> withClock(ObjLongConsumer<CompletableFuture<T>> work) {
        if (stopped || !group.leads()) {
            return CompletableFuture.failedFuture(unavailable("is not led by this node"));
        }
        long clockMs = context.clockMs();
        // A manual clock that is behind the log is old news: the stream may even have gone live since.
        if (clockMs == Long.MIN_VALUE || (!context.wallClock() && clockMs < machine.clockMs())) {
            return CompletableFuture.failedFuture(unavailable("does not know the stream's time yet"));
        }
        CompletableFuture<T> reply = new CompletableFuture<>();
        long number = requests++;
        unanswered.put(number, reply);
        // The caller gets another future, so that its time-out cannot complete this one on another thread.
        CompletableFuture<T> answer = new CompletableFuture<>();
        reply.whenComplete((value, failure) -> {
            unanswered.remove(number);
            if (failure == null) {
                answer.complete(value);
            } else {
                answer.completeExceptionally(failure);
            }
        });
        work.accept(reply, clockMs);
        return answer;
    }

    private SuretyException unavailable(String why) {
        return SuretyException.unavailable("partition " + spec.partition() + " " + why);
    }
}
