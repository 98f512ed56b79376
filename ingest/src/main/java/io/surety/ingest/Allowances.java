package io.surety.ingest;

import io.surety.protocol.bytes.ByteReader;
import io.surety.protocol.bytes.ByteWriter;
import io.surety.storage.block.BlockStore;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.stream.LongStream;

/**
 * How many readings this partition may save in each open slide: its keys' share of max_rate, plus what it has received,
 * less what it has given. A gift is committed before anyone hears of it, so allowances never sum to more than the limit.
 * Replicated.
 */
final class Allowances {
    static final long UNLIMITED = Long.MAX_VALUE;

    /** The dealings over one slide. Most slides have none. */
    private static final class Account {
        final Tally given = new Tally();
        final Tally received = new Tally();
        final Tally savedElsewhere = new Tally();
        boolean askedAll;
        boolean refusing;
    }

    private static final Account NO_DEALINGS = new Account();

    private final PartitionSpec spec;
    private final BlockStore store;
    private final Tenure tenure;
    private final Holds holds;
    private final NavigableMap<Long, Account> accounts = new TreeMap<>();
    private List<Terms> terms = List.of();

    Allowances(PartitionSpec spec, BlockStore store, Tenure tenure, Holds holds) {
        this.holds = holds;
        this.tenure = tenure;
        this.spec = spec;
        this.store = store;
    }

    List<Terms> terms() {
        return terms;
    }

    void learn(List<Terms> known) {
        if (Terms.isNewer(known, terms)) {
            terms = known;
        }
    }

    /** The highest max_rate that the slide may turn out to have, or 0 if it may have none. Refusals go by this. */
    long limit(long slide) {
        List<Long> rates = Terms.ratesAt(terms, slide);
        return rates.contains(0L) ? 0 : Collections.max(rates);
    }

    /** The lowest, or 0 if it is sure to have none. */
    long lowestLimit(long slide) {
        return limits(slide).min().orElse(0);
    }

    /** The least under any limit that the slide may have. Shares are rounded, so that may be the higher limit's. */
    long share(long slide) {
        return limits(slide).map(spec.keys()::shareOf).min().orElse(UNLIMITED);
    }

    private LongStream limits(long slide) {
        return Terms.ratesAt(terms, slide).stream().mapToLong(Long::longValue).filter(rate -> rate > 0);
    }

    long allowance(long slide) {
        long share = share(slide);
        Account account = view(slide);
        return share == UNLIMITED ? UNLIMITED : share + account.received.sum() - account.given.sum();
    }

    long givenTo(long slide, int partition) {
        return view(slide).given.get(partition);
    }

    long receivedFrom(long slide, int partition) {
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
            account(slide).refusing = true;
            return true;
        }
        return known.refusing;
    }

    /** A slide that has closed here lends too, for as long as another partition may hold it. */
    LoanReply lend(Command.Lend command) {
        LoanRequest request = command.request();
        List<LoanReply.Statement> statements = new ArrayList<>();
        for (int i = 0; i < request.asks().size(); i++) {
            LoanRequest.Ask ask = request.asks().get(i);
            long slide = ask.slide();
            if (slide > holds.countedAfter()
                    && tenure.owns(slide)
                    && ask.limit() > 0
                    && ask.limit() == lowestLimit(slide)) {
                Account account = account(slide);
                account.received.merge(ask.credits());
                long saved = holds.readingsIn(slide);
                long keep = slide > store.closedThrough() ? command.keep().get(i) : 0;
                long spare = allowance(slide) - Math.max(saved, keep);
                account.given.raise(
                        request.borrower(), Math.min(ask.total(), account.given.get(request.borrower()) + spare));
                statements.add(new LoanReply.Statement(slide, saved, new Tally().merge(account.given)));
            }
        }
        return new LoanReply(spec.partition(), statements);
    }

    void receive(LoanReply reply) {
        for (LoanReply.Statement statement : reply.statements()) {
            if (statement.slide() > store.closedThrough()) {
                Account account = account(statement.slide());
                account.received.raise(reply.lender(), statement.given().get(spec.partition()));
                account.savedElsewhere.raise(reply.lender(), statement.saved());
            }
        }
    }

    void askedAll(long slide) {
        if (slide > store.closedThrough()) {
            account(slide).askedAll = true;
        }
    }

    /** Whether the slide has refused a reading, and so takes no more, whatever allowance it gets later. */
    boolean isRefusing(long slide) {
        return view(slide).refusing;
    }

    /** The newest slide whose allowance may have been lent or refused. Children start from their plain shares. */
    long newestDealings() {
        return accounts.isEmpty() ? Long.MIN_VALUE : accounts.lastKey();
    }

    void forgetClosed() {
        accounts.headMap(holds.countedAfter(), true).clear();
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
        for (int left = in.getCount(in.remaining()); left > 0; left--) {
            Account account = account(in.getSigned());
            account.askedAll = in.getBoolean();
            account.refusing = in.getBoolean();
            account.given.merge(Tally.read(in));
            account.received.merge(Tally.read(in));
            account.savedElsewhere.merge(Tally.read(in));
        }
    }

    private Account view(long slide) {
        return accounts.getOrDefault(slide, NO_DEALINGS);
    }

    private Account account(long slide) {
        return accounts.computeIfAbsent(slide, _ -> new Account());
    }
}
