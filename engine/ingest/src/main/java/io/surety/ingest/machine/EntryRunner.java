package io.surety.ingest.machine;

import io.surety.ingest.Extract;
import io.surety.ingest.Formats;
import io.surety.ingest.RefusedRows;
import io.surety.ingest.format5.OldHolds;
import io.surety.ingest.hold.EarlyCloses;
import io.surety.ingest.hold.EarlySlide;
import io.surety.ingest.log.Command;
import io.surety.ingest.log.Entry;
import io.surety.ingest.log.LoanReply;
import io.surety.protocol.Outage;
import io.surety.protocol.StreamSchema;
import io.surety.storage.MissingSlidesException;
import io.surety.storage.block.BlockStore;
import io.surety.storage.block.Spills;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Optional;

/** What an entry and each of its commands do to a partition's state. */
final class EntryRunner {
    private final PartitionState state;
    private final BlockStore store;
    private final Spills spills;
    private final Tenure tenure;
    private final Cutoffs cutoffs;
    private final Holds holds;
    private final EarlyCloses early;
    private final Allowances allowances;
    private final AwaitedLoans loans;
    private final Judge judge;

    EntryRunner(PartitionState state) {
        this.state = state;
        store = state.store;
        spills = state.spills;
        tenure = state.tenure;
        cutoffs = state.cutoffs;
        holds = state.holds;
        early = state.early;
        allowances = state.allowances;
        loans = state.loans;
        judge = state.judge;
    }

    /** Returns a result for each command. */
    List<Object> run(long index, Entry entry) {
        List<Object> results = new ArrayList<>();
        state.formatVersion = Math.max(state.formatVersion, entry.version());
        state.closes.beginEntry();
        if (store.widen(entry.nullable())) {
            judge.followColumns();
        }
        holds.follow(entry.version());
        state.imports.followManner(Formats.mannerIn(entry.version()));
        allowances.learn(entry.terms());
        long endMs = Math.max(state.clockMs, entry.clockMs());
        followTerms(entry, endMs);
        state.occupancy.follow(entry);
        judge.follow(entry);
        if (entry.version() >= Formats.ANY_SPILLS) {
            state.spiller.makeRoom(entry.room());
        }
        loans.answeredBefore(entry.answeredBeforeMs());
        for (Command command : entry.commands()) {
            results.add(run(command, endMs));
        }
        advanceClock(entry.clockMs());
        if (store.settle()) {
            judge.recount();
        }
        if (holds.any()) {
            if (holds.old() != null) {
                oldHolds().noteGains(state.clockMs);
            }
            state.spiller.stowHeld(Math.min(cutoffs.dueThrough(state.clockMs), tenure.through()), entry);
        }
        store.raiseFloor(state.safeFloor(entry.floor()));
        if (state.table != null) {
            state.table.follow(store.floor(), entry.room().isCrowdedBy(state.occupancy.usedRoom()));
        }
        if (entry.version() >= Formats.FREED_KEYS) {
            store.keys().freeThrough(store.floor());
        }
        early.forgetOld();
        state.agreement.note(index, entry.version(), judge.savedInEntry());
        return results;
    }

    /** Does nothing at a replica that matches its leader. */
    void keepInStep(Entry entry) {
        // Some replicas have closed every slide up to the floor.
        long closed = spills.oldestSlide() <= entry.floor() ? entry.floor() : Long.MIN_VALUE;
        if (!entry.commands().isEmpty() && entry.commands().getFirst() instanceof Command.Witness witness) {
            witness.outcomes().forEach(state.agreement::compare);
            closed = Math.max(closed, witness.outcomes().getLast().closedThrough());
        }
        if (state.agreement.flaw() == null && closed > store.closedThrough()) {
            try {
                state.closes.catchUp(Math.min(closed, state.closableThrough(state.clockMs)), state.clockMs);
            } catch (MissingSlidesException missing) {
                state.agreement.part("lacks readings that only it had spilled: " + missing.getMessage());
            }
        }
    }

    private void followTerms(Entry entry, long endMs) {
        boolean heldNothing = cutoffs.isLiveWithoutOutage();
        cutoffs.follow(entry.version(), allowances.terms(), entry.wallClock(), endMs, store.closedThrough());
        Outage outage = cutoffs.timing().outage();
        if (heldNothing && outage != null && !cutoffs.oldRules() && holds.old() != null) {
            oldHolds().outageAdded(outage, endMs);
        }
    }

    private OldHolds oldHolds() {
        return Objects.requireNonNull(holds.old(), "an entry has a command of an older format");
    }

    private Object run(Command command, long endMs) {
        switch (command) {
            case Command.Ingest ingest -> {
                advanceClock(ingest.arrivalMs());
                return judge.judge(ingest, state.clockMs);
            }
            case Command.Lend lend -> {
                return allowances.lend(lend, state.occupancy::hasRoom);
            }
            case Command.Close(long through) -> cutoffs.closeThrough(through, endMs);
            case Command.CloseEarly close -> {
                if (state.mayCloseEarly(close.slide()) && close.first() == (early.present() == null)) {
                    early.closeNext(close.fallen(), close.back(), state.clockMs);
                }
            }
            case Command.ImportEarly(EarlySlide slide) -> state.imports.takeIn(slide, state.clockMs);
            case Command.Settle settle ->
                Optional.ofNullable(early.present())
                        .ifPresent(hold -> hold.settle(settle.homes(), settle.quietSinceMs()));
            case Command.Remember(RefusedRows rows) -> rows.digests().forEach(judge::remember);
            case Command.Forget(RefusedRows rows) -> cutoffs.refusals().forget(rows);
            case Command.Receive(LoanReply reply) -> allowances.receive(reply);
            case Command.AskedAll(List<Long> slides) -> slides.forEach(allowances::askedAll);
            case Command.Fence(long atLeast) -> {
                return tenure.fence(Math.max(Math.max(atLeast, newestInUse()), newestAskedFor()));
            }
            case Command.KnownFence(long slide) -> {
                // Under an earlier release it may have gone on past its fence, and no slide opens again.
                return tenure.fence(Math.max(slide, store.closedThrough()));
            }
            case Command.Inherit(long parentFence) -> {
                tenure.inherit(parentFence);
                cutoffs.refusals().inherit(endMs);
            }
            case Command.GrantKeys grant -> {
                return state.leases.grant(grant.keys(), grant.wanted());
            }
            case Command.TakeKeys(int lease) -> state.leases.take(lease);
            case Command.Answer answer -> oldHolds().hearOfParentsSilence(answer.silentThrough());
            case Command.Foresee foresee -> oldHolds().foresee(foresee.sequel(), foresee.askedAtMs(), endMs);
            case Command.Recount recount -> holds.takeIn(recount);
            case Command.Await(long through) -> holds.backlog().holdThrough(through);
            case Command.ClosedEverywhere(long through) -> holds.closedEverywhere(through);
            case Command.Import(Extract extract) -> state.imports.takeIn(extract, state.clockMs);
            case Command.Recall(List<Spills.Returned> pages) -> {
                pages.forEach(spills::takeBack);
                judge.recount();
            }
            case Command.Witness _ -> {}
            case Command.Agreed _ -> state.agreement.agreed();
            case Command.Sync _ -> {
                // Past the clock too, so that no terms are settled for a time before a partition had heard of them.
                return Math.max(newestBoundByOldTerms(), StreamSchema.slideOf(endMs));
            }
        }
        return command;
    }

    private long newestInUse() {
        return Math.max(newestDecided(), store.newestSlide());
    }

    /** Readings alone do not bind a slide, if the new terms would have saved them too. */
    private long newestBoundByOldTerms() {
        return Math.max(newestDecided(), allowances.newestPastTentativeShare());
    }

    /** The newest slide that has closed for anyone, lent, borrowed or refused. */
    private long newestDecided() {
        return Math.max(Math.max(cutoffs.newestLate(), early.through()), allowances.newestDealings());
    }

    /** A loan for a slide past the fence would be lost to everyone, and one may be on its way for any up to this. */
    private long newestAskedFor() {
        return cutoffs.oldRules()
                ? Long.MIN_VALUE
                : Math.max(loans.newest(), allowances.newestDealings() + Allowances.LOAN_SLIDES_AHEAD);
    }

    private void advanceClock(long stampMs) {
        state.clockMs = Math.max(state.clockMs, stampMs);
        cutoffs.advance(state.clockMs);
        long due =
                Math.min(Math.min(state.closableThrough(state.clockMs), loans.freeThrough()), spills.oldestSlide() - 1);
        state.closes.closeReleased(due, state.clockMs);
        holds.cameDue(Math.min(cutoffs.dueThrough(state.clockMs), tenure.through()), state.clockMs);
    }
}
