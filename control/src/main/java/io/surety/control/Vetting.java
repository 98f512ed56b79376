package io.surety.control;

import io.surety.api.NodeAddress;
import io.surety.mesh.Async;
import io.surety.mesh.Codec;
import io.surety.mesh.Formation;
import io.surety.mesh.Links;
import io.surety.mesh.Method;
import io.surety.platform.Disk;
import io.surety.platform.Loop;
import io.surety.platform.Network;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps a directory from a history that was given up out of the cluster. Raft would take its entries for the cluster's
 * own. The controller checks each node that joins, but the control group must vote before that, so its nodes check each
 * other before they open their replicas. Used on the main loop.
 */
final class Vetting {
    private static final Logger LOG = LoggerFactory.getLogger(Vetting.class);
    private static final long ASK_PERIOD_MS = 20;
    private static final long PATIENCE_MS = 1_000;
    private static final String SET_ASIDE = "set-aside";

    /** A group of three has so many other voters, so a copy that is only moving in need not be waited for. */
    private static final int ENOUGH_WORDS = 2;

    static final long RETRY_MS = 250;
    static final String SUPERSEDED = "on a directory from after the point that the cluster has gone back to."
            + " It may hold what the others lack, so keep it. If no backup was restored, stop every node,"
            + " and start each on its latest directory."
            + " If one was restored on purpose, move this directory away, and start the node again";

    record Question(String node, Provenance directory) {}

    /**
     * @param outdated whether the directory is older than every era that the answering node knows
     * @param current whether that node has joined, so that its word is enough
     * @param unaware whether that node's own directory is from before the asking node was a member
     */
    record Verdict(boolean superseded, boolean outdated, boolean current, boolean unaware) {}

    private static final Method<Question, Verdict> VET =
            new Method<>("control.vet", Network.Lane.URGENT, Codec.json(Question.class), Codec.json(Verdict.class));

    private final Links links;
    private final Loop loop;
    private final Formation formation;
    private final ControlView control;
    private final ProvenanceFile file;
    private final Predicate<String> givenUp;
    private final Set<String> asking = new HashSet<>();
    private final Set<String> content = new HashSet<>();
    private final Set<String> objecting = new HashSet<>();

    /** Those of the content nodes that have not heard of this one. They are asked again, until they have joined. */
    private final Set<String> unaware = new TreeSet<>();

    private Runnable onPassed = () -> {};
    private boolean vouchedFor;
    private boolean passed;

    Vetting(Links links, Formation formation, ControlView control, ProvenanceFile file, Predicate<String> givenUp) {
        this.links = links;
        this.loop = links.platform().mainLoop();
        this.formation = formation;
        this.control = control;
        this.file = file;
        this.givenUp = givenUp;
        this.passed = file.found() == null;
        links.rpc().serve(VET, question -> CompletableFuture.completedFuture(judge(question)));
    }

    void start(Runnable whenPassed) {
        onPassed = whenPassed;
        ask();
    }

    /** Whether this node may open its replica of the control group before it has joined. */
    boolean passed() {
        return passed;
    }

    /** What the controller is to check. A directory of an earlier release is past doubting once it has voted. */
    @Nullable
    Provenance toBeJudged() {
        Provenance found = file.found();
        return found != null && (found.isDated() || !passed) ? found : null;
    }

    @Nullable
    String waitingFor() {
        if (passed || !isController()) {
            return null;
        }
        if (objecting.isEmpty() && isNewerThanTheOthers()) {
            return "not known to " + NodeAddress.named(unaware.stream())
                    + ", whose directories are from before it was added."
                    + " If a backup was restored on purpose, start the rest of its nodes."
                    + " If not, keep this directory, stop every node, and start each on its latest one";
        }
        return !objecting.isEmpty()
                ? SUPERSEDED
                : "control group: word from " + NodeAddress.named(unheard().stream())
                        + ", in case this node's disk is an old copy;"
                        + " `surety remove NODE` declares a node lost for good";
    }

    /**
     * Takes the controller's word that this directory is superseded. Returns whether it has been set aside, which cannot
     * be done once this process has acted on its data.
     */
    boolean refused(boolean mayBeSetAside) {
        formation.setWithheld(true);
        if (!mayBeSetAside || passed) {
            return false;
        }
        setAside();
        return true;
    }

    /** Moves the data to a folder that nothing reads or deletes, so that the node is refilled as an empty one. */
    private void setAside() {
        Disk disk = links.platform().disk();
        String folder = SET_ASIDE + "/" + links.peers().generation().value();
        LOG.warn(
                "This directory is from after a backup that the cluster has gone back to, or is too old to tell."
                        + " Its data is moved to {},"
                        + " which may be deleted, and the node is refilled from the others",
                folder);
        formation.copyTo(folder);
        // The provenance goes last, so that a crash leaves nothing here that could pass for the cluster's own.
        for (String name : List.of("feeds", "kept", "raft", ProvenanceFile.FILE)) {
            disk.move(name, folder + "/" + name);
        }
        links.consensus().reload();
        file.load();
        pass();
    }

    private Verdict judge(Question question) {
        if (control.joined()) {
            return new Verdict(
                    Provenance.isSupersededInControl(question.directory, question.node, control.state()),
                    question.directory.isOlderThan(control.map().eras()),
                    true,
                    false);
        }
        // Only a controller can tell whether the cluster does without a directory of an earlier release.
        Provenance own = question.directory.isDated() ? file.found() : null;
        return new Verdict(
                own != null && own.supersedes(question.directory, question.node, own.beganAfter(question.directory)),
                own != null && question.directory.isOlderThan(own.eras()),
                false,
                file.found() != null && formation.isNewerThanDirectory(question.node));
    }

    private void ask() {
        Provenance found = file.found();
        if (passed || found == null || control.joined()) {
            return;
        }
        // Until the directory has noted this process, its own join would look like a run on another.
        if (isController() && file.store(links.peers().generation().value())) {
            objecting.retainAll(unheard());
            unaware.removeIf(givenUp);
            if (!isDoubted()
                    && (vouchedFor
                            || content.size() >= ENOUGH_WORDS
                            || unheard().isEmpty())) {
                pass();
                return;
            }
            Stream.concat(unheard().stream(), unaware.stream())
                    .filter(asking::add)
                    .toList()
                    .forEach(node -> ask(node, found));
        }
        loop.schedule(isDoubted() ? RETRY_MS : ASK_PERIOD_MS, this::ask);
    }

    private void ask(String node, Provenance found) {
        Async.when(
                loop,
                Async.within(loop, PATIENCE_MS, node, links.rpc().call(node, VET, new Question(links.self(), found))),
                verdict -> {
                    asking.remove(node);
                    content.remove(node);
                    unaware.remove(node);
                    if (verdict.superseded && verdict.outdated) {
                        setAsideIfJudged(found);
                    } else if (verdict.superseded) {
                        objecting.add(node);
                    } else {
                        objecting.remove(node);
                        content.add(node);
                        vouchedFor |= verdict.current;
                        if (verdict.unaware) {
                            unaware.add(node);
                        }
                    }
                    formation.setWithheld(!objecting.isEmpty());
                },
                _ -> asking.remove(node));
    }

    private boolean isDoubted() {
        return !objecting.isEmpty() || isNewerThanTheOthers();
    }

    /**
     * A node is given a replica only while two others run, and so hear of it. If neither remembers that, both have gone
     * back, as in a restore. No era shows that yet, and this replica would refill them.
     */
    private boolean isNewerThanTheOthers() {
        return unaware.size() >= ENOUGH_WORDS && unaware.containsAll(content);
    }

    /** No survey can be waited for: the others may need this node's word before they have a controller. */
    private void setAsideIfJudged(Provenance judged) {
        if (!passed
                && !control.joined()
                && judged.asked().contains(links.peers().generation().value())) {
            setAside();
        }
    }

    private void pass() {
        passed = true;
        formation.setVetted();
        onPassed.run();
    }

    private boolean isController() {
        return formation.identity().controllers().contains(links.self());
    }

    private List<String> unheard() {
        return formation.identity().controllers().stream()
                .filter(node -> !node.equals(links.self()) && !content.contains(node) && !givenUp.test(node))
                .toList();
    }
}
