package io.surety.control.lineage;

import io.surety.api.NodeAddress;
import io.surety.consensus.model.AwaitedWord;
import io.surety.control.catalog.Part;
import io.surety.control.catalog.Token;
import io.surety.mesh.Async;
import io.surety.mesh.Codec;
import io.surety.mesh.Formation;
import io.surety.mesh.Links;
import io.surety.mesh.Method;
import io.surety.platform.Loop;
import io.surety.platform.Network;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiPredicate;
import org.jspecify.annotations.Nullable;

/**
 * The control group votes before any controller can check its nodes' directories. So each compares its own with the
 * others' before it opens its replica, in both directions: a directory must have the token that the other holds for it.
 * The rule is checked in {@code checks/models/control-directories.pml}. Used on the main loop.
 */
final class Comparison {
    private static final long ASK_PERIOD_MS = 20;
    private static final long ASK_AGAIN_MS = 250;
    private static final long PATIENCE_MS = 1_000;

    /**
     * @param askersToken what the answering node holds for the asking one, whether or not it takes that for a control node
     * @param knowsAsker false if its directory is from before the asking node was added
     * @param sawAskerLeave whether it has run since the asking node last took part, so that no other history can have begun
     * @param sealBroken whether it started with a broken {@link Seal}, and has yet to join
     * @param joined whether its present process has
     */
    record Word(
            @Nullable Lineage directory,
            Token askersToken,
            boolean knowsAsker,
            boolean sawAskerLeave,
            boolean sealBroken,
            boolean joined) {}

    private static final Method<String, Word> COMPARE =
            new Method<>("control.compare", Network.Lane.URGENT, Codec.STRING, Codec.json(Word.class));

    private final Links links;
    private final Loop loop;
    private final Formation formation;
    private final DataDirectory directory;
    private final Joining.Control control;
    private final boolean sealWasBroken;
    private final Set<String> asking = new HashSet<>();

    /** This node's own too. */
    private final Map<String, Word> words = new TreeMap<>();

    /** The nodes that have ever answered. */
    private final Set<String> compared = new HashSet<>();

    private Runnable onPassed = () -> {};
    private boolean passed;
    private volatile boolean returnIsDeclared;
    private volatile boolean allHaveStarted;

    Comparison(Links links, Formation formation, DataDirectory directory, Joining.Control control) {
        this.links = links;
        this.loop = links.platform().mainLoop();
        this.formation = formation;
        this.directory = directory;
        this.control = control;
        this.sealWasBroken = Seal.isBroken(links.platform().disk());
        this.returnIsDeclared = sealWasBroken;
        links.consensus().setAcquainted(node -> !awaitsSealOf(node));
        links.rpc().serve(COMPARE, asker -> CompletableFuture.completedFuture(wordFor(asker)));
    }

    void start(Runnable whenPassed) {
        onPassed = whenPassed;
        round();
    }

    /** Whether this node may open its replica of the control group before it has joined. */
    boolean passed() {
        return passed;
    }

    /** Safe on any loop. */
    boolean returnIsDeclared() {
        return returnIsDeclared;
    }

    /** Safe on any loop. */
    boolean allHaveStarted() {
        return allHaveStarted;
    }

    @Nullable
    String waitingFor() {
        if (passed || !isController()) {
            return null;
        }
        String conflict = conflict();
        List<String> unheard =
                others().stream().filter(node -> !words.containsKey(node)).toList();
        return conflict != null ? conflict : "control group: " + AwaitedWord.from(unheard, links.peers()::reachable);
    }

    private Word wordFor(String asker) {
        Lineage own = directory.lineage();
        return new Word(
                // One that has never joined passes as an empty one, and so would never give way.
                own != null && own.hasJoined() ? own : null,
                control.joined() ? control.state().map().tokenOf(asker) : tokenIn(own, asker),
                own == null || formation.identity().hasMember(asker),
                links.consensus().sawLeave(Part.CONTROL, asker),
                sealWasBroken && !links.peers().generation().joined(),
                links.peers().generation().joined());
    }

    private void round() {
        decide();
        if (control.joined() || (passed && others().stream().noneMatch(this::awaitsSealOf))) {
            return;
        }
        if (isController()) {
            others().stream()
                    .filter(node -> !passed || awaitsSealOf(node))
                    .filter(asking::add)
                    .forEach(this::ask);
        }
        loop.schedule(passed || conflict() == null ? ASK_PERIOD_MS : ASK_AGAIN_MS, this::round);
    }

    /**
     * After a stop of all, a replica needs every other voter's word of its log before it can lead. It takes none from a node
     * that it has not compared with. So the controller knows of every broken seal before it commits anything.
     */
    private boolean awaitsSealOf(String node) {
        return allHaveStarted
                && !control.joined()
                && !isFounding()
                && !compared.contains(node)
                && isController()
                && others().contains(node);
    }

    /** Whether no directory that was compared has ever joined. A cluster with no past has none to return to. */
    private boolean isFounding() {
        return words.values().stream().allMatch(word -> word.directory == null);
    }

    private void ask(String node) {
        Async.when(
                loop,
                Async.within(loop, PATIENCE_MS, node, links.rpc().call(node, COMPARE, links.self())),
                word -> {
                    asking.remove(node);
                    words.put(node, word);
                    compared.add(node);
                    if (word.sealBroken) {
                        returnIsDeclared = true;
                    }
                    decide();
                },
                _ -> {
                    asking.remove(node);
                    words.remove(node);
                });
    }

    private void decide() {
        if (passed || !isController() || !directory.isAtRest()) {
            return;
        }
        List<String> others = others();
        words.keySet().retainAll(others);
        // Any two majorities of the others share a node, and a copy that is only moving in need not be waited for.
        boolean heardEnough = 2 * words.size() > others.size() || others.isEmpty();
        boolean vouchedFor = words.values().stream().anyMatch(Word::sawAskerLeave);
        words.put(links.self(), wordFor(links.self()));
        boolean agreed = conflict() == null;
        formation.setWithheld(!knowingLater().isEmpty() || !havingGoneBack().isEmpty());
        if (directory.startedEmpty()
                || links.peers().generation().joined()
                || ((heardEnough || vouchedFor) && agreed)) {
            passed = true;
            allHaveStarted = words.values().stream().noneMatch(Word::joined);
            onPassed.run();
        } else if (heardEnough && mayGiveWay(others.size() + 1)) {
            directory.setAside();
        }
    }

    /** Only if it is merely older, and the others can refill it. Otherwise nobody can tell which copies were meant. */
    private boolean mayGiveWay(int controllers) {
        List<String> unsound = nodesWhose((node, word) ->
                word.directory == null || words.values().stream().anyMatch(other -> lacks(word, heldBy(other, node))));
        return !knowingLater().isEmpty()
                && older().isEmpty()
                && havingGoneBack().isEmpty()
                && 2 * unsound.size() <= controllers;
    }

    private @Nullable String conflict() {
        List<String> goneBack = havingGoneBack();
        if (!goneBack.isEmpty()) {
            return Joining.GONE_BACK + ", by the word of " + NodeAddress.named(goneBack.stream()) + Joining.REMEDY;
        }
        List<String> later = knowingLater();
        if (!later.isEmpty()) {
            return "on an older directory than it has run on since, by the word of " + NodeAddress.named(later.stream())
                    + Joining.REMEDY;
        }
        List<String> older = older();
        if (!older.isEmpty()) {
            return "on a directory that has seen " + NodeAddress.named(older.stream())
                    + " run on later directories than they have now" + Joining.REMEDY;
        }
        List<String> unaware = unaware();
        return unaware.isEmpty()
                ? null
                : "not known to " + NodeAddress.named(unaware.stream())
                        + ", whose directories are from before it was added" + Joining.REMEDY;
    }

    List<String> unaware() {
        return nodesWhose((node, word) -> !word.knowsAsker && !node.equals(links.self()));
    }

    /** The nodes that hold a token of this one which its directory lacks. */
    private List<String> knowingLater() {
        Word own = wordFor(links.self());
        return nodesWhose((_, word) -> lacks(own, word.askersToken));
    }

    /** The nodes whose history has gone on from before what this directory has seen. */
    private List<String> havingGoneBack() {
        Lineage own = directory.lineage();
        return nodesWhose((_, word) ->
                own != null && word.directory != null && word.directory.seen().hasGivenUp(own.seen()));
    }

    /** The nodes whose directories lack the token that this one holds for them. */
    private List<String> older() {
        return nodesWhose((node, word) -> lacks(word, tokenIn(directory.lineage(), node)));
    }

    private Token heldBy(Word holder, String node) {
        return node.equals(links.self()) ? holder.askersToken : tokenIn(holder.directory, node);
    }

    private static boolean lacks(Word word, Token held) {
        return word.directory != null && !word.directory.includes(held);
    }

    private static Token tokenIn(@Nullable Lineage holder, String node) {
        return holder == null ? Token.NONE : holder.seen().controllers().getOrDefault(node, Token.NONE);
    }

    private List<String> nodesWhose(BiPredicate<String, Word> test) {
        return words.entrySet().stream()
                .filter(said -> test.test(said.getKey(), said.getValue()))
                .map(Map.Entry::getKey)
                .toList();
    }

    private boolean isController() {
        return formation.identity().controllers().contains(links.self());
    }

    private List<String> others() {
        return formation.identity().controllers().stream()
                .filter(node -> !node.equals(links.self()) && !control.isRemoved(node))
                .toList();
    }
}
