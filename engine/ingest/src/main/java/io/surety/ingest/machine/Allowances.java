package io.surety.ingest.machine;

import io.surety.ingest.Formats;
import io.surety.ingest.PartitionSpec;
import io.surety.ingest.Terms;
import io.surety.ingest.log.Command;
import io.surety.ingest.log.LoanReply;
import io.surety.ingest.log.LoanRequest;
import io.surety.ingest.log.Tally;
import io.surety.protocol.bytes.ByteReader;
import io.surety.protocol.bytes.ByteWriter;
import io.surety.storage.block.BlockStore;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.NavigableSet;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.stream.LongStream;

/**
 * How many readings this partition may save in each open slide: its keys' share of max_rate, plus what it has received,
 * less what it has given. A gift is committed before anyone hears of it, so allowances never sum to more than the limit.
 * Replicated.
 */
public final class Allowances {
    /** How many slides a loan may cover after the one that needs it. */
    public static final int LOAN_SLIDES_AHEAD = 2;

    static final long UNLIMITED = Long.MAX_VALUE;

    /** The dealings over one slide. Most slides have none. */
    private static final class Account {
        final Tally given = new Tally();
        final Tally received = new Tally();
        final Tally savedElsewhere = new Tally();
        boolean askedAll;
        boolean refusing;

        /** With its place in the map. */
        int heapBytes() {
            return 184 + given.heapBytes() + received.heapBytes() + savedElsewhere.heapBytes();
        }
    }

    /** So many are kept however full the heap is, since the oldest held slides may need a loan to close. */
    private static final int ALWAYS_ROOM_FOR = 1_024;

    private static final Account NO_DEALINGS = new Account();

    private final PartitionSpec spec;
    private final BlockStore store;
    private final Tenure tenure;
    private final Holds holds;
    private final NavigableMap<Long, Account> accounts = new TreeMap<>();
    private final Cutoffs cutoffs;
    private List<Terms> terms = List.of();
    private long heapBytes;

    Allowances(PartitionSpec spec, BlockStore store, Tenure tenure, Holds holds, Cutoffs cutoffs) {
        this.cutoffs = cutoffs;
        this.holds = holds;
        this.tenure = tenure;
        this.spec = spec;
        this.store = store;
    }

    public List<Terms> terms() {
        return terms;
    }

    long heapBytes() {
        return heapBytes;
    }

    void learn(List<Terms> known) {
        if (Terms.isNewer(known, terms)) {
            terms = known;
        }
    }

    /** The highest max_rate that the slide may turn out to have, or 0 if it may have none. Refusals go by this. */
    public long limit(long slide) {
        List<Long> rates = Terms.ratesAt(terms, slide);
        return rates.contains(0L) ? 0 : Collections.max(rates);
    }

    /** The lowest, or 0 if it is sure to have none. */
    public long lowestLimit(long slide) {
        return limits(slide).min().orElse(0);
    }

    /** The least under any limit that the slide may have. Shares are rounded, so that may be the higher limit's. */
    public long share(long slide) {
        long least = UNLIMITED;
        for (long rate : Terms.ratesAt(terms, slide)) {
            least = rate > 0 ? Math.min(least, spec.keys().shareOf(rate)) : least;
        }
        return least;
    }

    private LongStream limits(long slide) {
        return Terms.ratesAt(terms, slide).stream().mapToLong(Long::longValue).filter(rate -> rate > 0);
    }

    public long allowance(long slide) {
        long share = share(slide);
        Account account = view(slide);
        return share == UNLIMITED ? UNLIMITED : share + account.received.sum() - account.given.sum();
    }

    /** By slide, what it has received less what it has given. */
    public SortedMap<Long, Long> netLoans() {
        SortedMap<Long, Long> net = new TreeMap<>();
        accounts.forEach((slide, account) -> net.put(slide, account.received.sum() - account.given.sum()));
        return net;
    }

    public long givenTo(long slide, int partition) {
        return view(slide).given.get(partition);
    }

    public long receivedFrom(long slide, int partition) {
        return view(slide).received.get(partition);
    }

    /**
     * Decides whether a reading past the allowance is refused, or waits for a loan. Refusal needs proof that the slide
     * holds 80% of its limit. It then lasts, so that a delayed copy of a refused reading cannot be saved after all.
     */
    boolean refuses(long slide) {
        long limit = limit(slide);
        long saved = store.rowsIn(slide);
        Account known = view(slide);
        boolean full = saved >= limit || (known.askedAll && saved + known.savedElsewhere.sum() >= limit - limit / 5);
        if (limit > 0 && full) {
            change(slide, account -> account.refusing = true);
            return true;
        }
        return known.refusing;
    }

    /** A slide that has closed here lends too, until every partition has closed it. With no room for another account, it says nothing of the slide. */
    LoanReply lend(Command.Lend command, BooleanSupplier hasRoom) {
        LoanRequest request = command.request();
        List<LoanReply.Statement> statements = new ArrayList<>();
        for (int i = 0; i < request.asks().size(); i++) {
            LoanRequest.Ask ask = request.asks().get(i);
            long slide = ask.slide();
            if (slide > holds.lendsAfter()
                    && tenure.owns(slide)
                    && ask.limit() > 0
                    && ask.limit() == lowestLimit(slide)) {
                long saved = holds.habits().readingsIn(slide);
                long keep = Math.max(
                        saved, slide > store.closedThrough() ? command.keep().get(i) : 0);
                boolean opens = !cutoffs.oldRules() && !accounts.containsKey(slide);
                if (opens && ask.credits().sum() == 0 && allowance(slide) <= keep) {
                    // With nothing to give, it needs no account.
                    statements.add(new LoanReply.Statement(slide, saved, new Tally()));
                } else if (!opens || accounts.size() < ALWAYS_ROOM_FOR || hasRoom.getAsBoolean()) {
                    change(slide, account -> {
                        account.received.merge(ask.credits());
                        long most = account.given.get(request.borrower()) + allowance(slide) - keep;
                        account.given.raise(request.borrower(), Math.min(ask.total(), most));
                    });
                    statements.add(new LoanReply.Statement(slide, saved, new Tally().merge(view(slide).given)));
                }
            }
        }
        return new LoanReply(spec.partition(), statements);
    }

    void receive(LoanReply reply) {
        for (LoanReply.Statement statement : reply.statements()) {
            if (statement.slide() > store.closedThrough()) {
                change(statement.slide(), account -> {
                    account.received.raise(reply.lender(), statement.given().get(spec.partition()));
                    account.savedElsewhere.raise(reply.lender(), statement.saved());
                });
            }
        }
    }

    void askedAll(long slide) {
        if (slide > store.closedThrough()) {
            change(slide, account -> account.askedAll = true);
        }
    }

    /** Whether the slide has refused a reading, and so takes no more, whatever allowance it gets later. */
    public boolean isRefusing(long slide) {
        return view(slide).refusing;
    }

    /** Both ends are included. */
    public NavigableSet<Long> refusingBetween(long first, long last) {
        NavigableSet<Long> refusing =
                new TreeSet<>(accounts.subMap(first, last + 1).keySet());
        refusing.removeIf(slide -> !isRefusing(slide));
        return refusing;
    }

    /** The newest slide whose allowance may have been lent or refused. Children start from their plain shares. */
    public long newestDealings() {
        return accounts.isEmpty() ? Long.MIN_VALUE : accounts.lastKey();
    }

    /** The newest slide that has more readings than tentative terms would give it room for, or Long.MIN_VALUE. */
    long newestPastTentativeShare() {
        LongStream.Builder slides = LongStream.builder();
        terms.stream()
                .filter(Terms::tentative)
                .findFirst()
                .ifPresent(first -> store.forEachOpen(first.fromSlide() - 1, store.newestSlide(), (readings, slide) -> {
                    if (readings.size() > share(slide)) {
                        slides.add(slide);
                    }
                }));
        return slides.build().max().orElse(Long.MIN_VALUE);
    }

    void forgetClosed() {
        Map<Long, Account> closed = accounts.headMap(holds.lendsAfter(), true);
        closed.values().forEach(account -> heapBytes -= account.heapBytes());
        closed.clear();
    }

    void write(ByteWriter out) {
        Formats.writeTerms(out, terms);
        out.putVarint(accounts.size());
        accounts.forEach((slide, account) -> {
            out.putSigned(slide).putBoolean(account.askedAll).putBoolean(account.refusing);
            account.given.write(out);
            account.received.write(out);
            account.savedElsewhere.write(out);
        });
    }

    void restore(ByteReader in, int version) {
        terms = Formats.readTerms(in, version);
        accounts.clear();
        heapBytes = 0;
        for (int left = in.getCount(in.remaining()); left > 0; left--) {
            change(in.getSigned(), account -> {
                account.askedAll = in.getBoolean();
                account.refusing = in.getBoolean();
                account.given.merge(Tally.read(in));
                account.received.merge(Tally.read(in));
                account.savedElsewhere.merge(Tally.read(in));
            });
        }
    }

    private Account view(long slide) {
        return accounts.getOrDefault(slide, NO_DEALINGS);
    }

    private void change(long slide, Consumer<Account> change) {
        Account account = accounts.get(slide);
        if (account == null) {
            account = new Account();
            accounts.put(slide, account);
        } else {
            heapBytes -= account.heapBytes();
        }
        change.accept(account);
        heapBytes += account.heapBytes();
    }
}
