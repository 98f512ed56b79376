package io.surety.ingest.replica;

import io.surety.ingest.machine.PartitionMachine;
import io.surety.platform.Loop;
import io.surety.protocol.SuretyException;
import io.surety.protocol.bytes.ByteReader;
import io.surety.protocol.bytes.ByteWriter;
import io.surety.storage.SlideLog;
import io.surety.storage.Span;
import io.surety.storage.block.Spills;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** Keeps a replica's copy of its {@link Spills} whole, with the help of its peers, and frees those that are no longer needed. */
final class SpillKeeper {
    private static final long TICK_MS = 1_000;
    private static final int SCRUB_BYTES = 1 << 20;
    private static final int MOST_BYTES_A_REPLY = 1 << 20;

    private final Loop loop;
    private final SpillPlace place;
    private final PartitionMachine machine;
    private final Spills spills;
    private boolean cut;
    private boolean repairing;
    private boolean stopped;

    SpillKeeper(Loop loop, SpillPlace place, PartitionMachine machine) {
        this.loop = loop;
        this.place = place;
        this.machine = machine;
        this.spills = machine.spills();
        loop.schedule(TICK_MS, this::tick);
    }

    /**
     * Copies and forces the spills that another replica's snapshot names, since this one will count towards commits as if it
     * had them. False if no peer can supply one just now.
     */
    CompletableFuture<Boolean> secure(Spills.Range named, String sender) {
        if (stopped || named.after() == named.through()) {
            return CompletableFuture.completedFuture(!stopped);
        }
        if (!cut) {
            // No replay will check what an earlier run left, and it may be of a history that was abandoned.
            place.log().cutAfter(machine.ownSpillsThrough());
            cut = true;
        }
        CompletableFuture<Boolean> secured = new CompletableFuture<>();
        copy(named, sender, secured);
        return secured;
    }

    /** Gives the first few of the spills that a peer wants, or throws. */
    byte[] supply(byte[] request) {
        Spills.Range wanted = Spills.Range.read(new ByteReader(request));
        long through = Math.min(wanted.through(), spills.needed().through());
        if (stopped || wanted.after() >= through) {
            throw SuretyException.unavailable("this replica has yet to make spill " + (wanted.after() + 1));
        }
        Span span = place.log().read(wanted.after(), through, MOST_BYTES_A_REPLY);
        ByteWriter out = new ByteWriter();
        span.write(out);
        return out.toBytes();
    }

    /** Why its copy is not whole, or null. */
    @Nullable
    String waitingFor() {
        Spills.Range needed = spills.needed();
        return stopped
                        || needed.after() == needed.through()
                        || place.log().heldThrough(needed.after()) >= needed.through()
                ? null
                : "copying held readings from a peer";
    }

    void stop() {
        stopped = true;
    }

    private void tick() {
        if (stopped) {
            return;
        }
        Spills.Range needed = spills.needed();
        if (needed.through() > 0) {
            if (!place.isPinned()) {
                place.log().dropThrough(machine.spillsUnnamedThrough());
            }
            place.log().scrub(SCRUB_BYTES);
        }
        if (!repairing && waitingFor() != null) {
            repairing = true;
            CompletableFuture<Boolean> repaired = new CompletableFuture<>();
            loop.when(repaired, _ -> repairing = false);
            copy(needed, null, repaired);
        }
        loop.schedule(TICK_MS, this::tick);
    }

    private void copy(Spills.Range range, @Nullable String first, CompletableFuture<Boolean> done) {
        SlideLog log = place.log();
        long held = log.heldThrough(range.after());
        if (held >= range.through()) {
            loop.when(log.force(), _ -> done.complete(true));
            return;
        }
        Spills.Range hole = new Spills.Range(held, Math.min(log.holeEnd(held), range.through()));
        loop.when(
                place.ask(first, hole.write(new ByteWriter()).toBytes()),
                reply -> {
                    if (stopped) {
                        done.complete(false);
                        return;
                    }
                    Span span = Span.read(new ByteReader(reply));
                    log.append(span);
                    copy(new Spills.Range(span.through(), range.through()), first, done);
                },
                // The pause keeps a leader from offering one snapshot after another.
                _ -> loop.schedule(TICK_MS, () -> done.complete(false)));
    }
}
