package io.surety.control.controller;

import io.surety.control.ControlMachine;
import io.surety.control.catalog.ControlState;
import io.surety.control.catalog.Draft;
import io.surety.dataflow.load.BackgroundPace;
import io.surety.mesh.Async;
import io.surety.mesh.Defects;
import io.surety.platform.Loop;
import io.surety.platform.Platform;
import io.surety.protocol.ErrorCode;
import io.surety.protocol.SuretyException;
import io.surety.storage.MissingSlidesException;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** The controller's changes to the control state, committed one at a time. Used on the control replica's loop. */
final class Edits {
    private static final int MAX_WAITING = 4_096;

    /**
     * From this many nodes or feeds, a plan and a map's bytes take tens of milliseconds, and hundreds in a cold JVM. The replica's
     * loop also decides results, and a leader whose loop stalls hands over. So that work goes to another loop.
     */
    private static final int NODES_TO_WORK_ASIDE = 24;

    private static final int FEEDS_TO_WORK_ASIDE = 200;

    /** Every control node's loop takes up to 200 ms to decode and follow a longer command. So it keeps that far from a close. */
    private static final int LONG_COMMAND_BYTES = 64 << 10;

    private static final long LONG_COMMAND_MS = 200;

    /** A change, made on the replica's loop. It returns the rest of its work, which must use nothing else of that loop's. */
    interface Change {
        Runnable begin(Draft draft);

        /** How many feeds the rest of its work may add. */
        default int growth() {
            return 0;
        }

        default Change growingBy(int feeds) {
            Change change = this;
            return new Change() {
                @Override
                public Runnable begin(Draft draft) {
                    return change.begin(draft);
                }

                @Override
                public int growth() {
                    return feeds;
                }
            };
        }

        static Change of(Consumer<Draft> whole) {
            return draft -> {
                whole.accept(draft);
                return () -> {};
            };
        }
    }

    private record Drafted(byte[] command, long version) {
        static Drafted of(ControlState base, ControlState later) {
            return new Drafted(ControlMachine.change(base, later), later.version());
        }
    }

    private record Edit(Supplier<Draft> base, Change change, CompletableFuture<Long> version) {}

    private final ControlReplica replica;
    private final Loop loop;
    private final Platform platform;
    private final BackgroundPace pace;
    private final BooleanSupplier holdsResults;
    private final Deque<Edit> waiting = new ArrayDeque<>();
    private boolean committing;
    private boolean stopped;

    /** @param holdsResults whether no result may be decided until the present change is committed */
    Edits(ControlReplica replica, Platform platform, BackgroundPace pace, BooleanSupplier holdsResults) {
        this.pace = pace;
        this.holdsResults = holdsResults;
        this.replica = replica;
        this.loop = replica.loop();
        this.platform = platform;
    }

    /** Commits a change, even an empty one, which proves that this node still leads. Completes with its version. */
    CompletableFuture<Long> add(Supplier<Draft> base, Change change) {
        if (waiting.size() >= MAX_WAITING) {
            throw new SuretyException(ErrorCode.OVERLOADED, "the controller has too many changes waiting");
        }
        Edit edit = new Edit(base, change, new CompletableFuture<>());
        waiting.add(edit);
        commitNext();
        return edit.version;
    }

    void stop() {
        stopped = true;
        commitNext();
    }

    /** An exception refuses the change. Were it to halt this node, the caller's retry would halt the next controller. */
    <T> T drafting(Supplier<T> work) {
        try {
            return work.get();
        } catch (SuretyException refusal) {
            throw refusal;
        } catch (MissingSlidesException hole) {
            throw SuretyException.unavailable(String.valueOf(hole.getMessage()));
        } catch (RuntimeException defect) {
            throw Defects.contain(platform, "the controller's draft of a change", defect);
        }
    }

    private void commitNext() {
        while (!committing && !waiting.isEmpty()) {
            Edit edit = waiting.remove();
            if (stopped) {
                edit.version.completeExceptionally(changingOver());
            } else {
                committing = true;
                commit(edit, replica.state());
            }
        }
    }

    /** Refusals wait for a commit too: a deposed leader must not refuse from a stale state. */
    private void commit(Edit edit, ControlState base) {
        loop.when(
                update(edit, base),
                drafted -> proposeInGoodTime(drafted, edit.version),
                refusal -> propose(
                        Drafted.of(
                                base,
                                new ControlState(
                                        base.version() + 1,
                                        base.map(),
                                        base.clocks(),
                                        base.marks(),
                                        base.attendance(),
                                        base.settled(),
                                        base.closed(),
                                        base.webhooks())),
                        edit.version,
                        Async.expected(refusal)));
    }

    private CompletableFuture<Drafted> update(Edit edit, ControlState base) {
        try {
            Draft draft = edit.base.get();
            Runnable rest = drafting(() -> edit.change.begin(draft));
            boolean small = base.map().nodes().size() < NODES_TO_WORK_ASIDE
                    && draft.map().feeds().size() + edit.change.growth() < FEEDS_TO_WORK_ASIDE;
            Loop where = small ? loop : platform.controllerLoop();
            return Async.call(
                    where,
                    () -> drafting(() -> {
                        rest.run();
                        return CompletableFuture.completedFuture(Drafted.of(base, draft.state()));
                    }));
        } catch (SuretyException refusal) {
            return CompletableFuture.failedFuture(refusal);
        }
    }

    private void proposeInGoodTime(Drafted drafted, CompletableFuture<Long> reply) {
        long endsInMs = pace.outsideQuiet(LONG_COMMAND_MS);
        long restMs = endsInMs > LONG_COMMAND_MS ? endsInMs : pace.outsideQuiet(0);
        if (restMs == 0 || drafted.command.length < LONG_COMMAND_BYTES || holdsResults.getAsBoolean()) {
            propose(drafted, reply, null);
        } else {
            loop.schedule(restMs, () -> {
                if (stopped) {
                    finish(drafted.version, reply, changingOver());
                } else {
                    propose(drafted, reply, null);
                }
            });
        }
    }

    private static SuretyException changingOver() {
        return SuretyException.unavailable("the controller is changing over");
    }

    private void propose(Drafted drafted, CompletableFuture<Long> reply, @Nullable SuretyException refusal) {
        loop.when(
                replica.group().propose(drafted.command),
                taken -> finish(
                        drafted.version,
                        reply,
                        taken ? refusal : SuretyException.unavailable("another change came first")),
                failure -> finish(drafted.version, reply, failure));
    }

    private void finish(long version, CompletableFuture<Long> reply, @Nullable Throwable failure) {
        committing = false;
        if (failure == null) {
            reply.complete(version);
        } else {
            reply.completeExceptionally(failure);
        }
        commitNext();
    }
}
