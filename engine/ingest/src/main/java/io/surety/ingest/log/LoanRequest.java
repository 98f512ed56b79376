package io.surety.ingest.log;

import io.surety.ingest.Formats;
import io.surety.protocol.bytes.ByteReader;
import io.surety.protocol.bytes.ByteWriter;
import java.util.List;

/**
 * One partition's request for some of another's allowance.
 *
 * @param urgent whether the lender should give even what it expects to need
 */
public record LoanRequest(int borrower, boolean urgent, List<Ask> asks) {
    private static final int FORMAT_VERSION = 1;

    /**
     * The request for one slide.
     *
     * @param limit the slide's max_rate as the borrower knows it
     * @param total how much the lender should have given in all, so that a repeat gives no more
     * @param credits what others are known to have given the lender, which it may never have heard
     */
    public record Ask(long slide, long limit, long total, Tally credits) {}

    public void write(ByteWriter out) {
        out.putByte(FORMAT_VERSION).putVarint(borrower).putBoolean(urgent);
        Formats.writeList(
                out,
                asks,
                ask -> ask.credits.write(
                        out.putSigned(ask.slide).putVarint(ask.limit).putVarint(ask.total)));
    }

    public static LoanRequest read(ByteReader in) {
        Formats.requireVersion(in, FORMAT_VERSION, "a loan request");
        return new LoanRequest(
                in.getCount(Integer.MAX_VALUE),
                in.getBoolean(),
                Formats.readList(in, _ -> new Ask(in.getSigned(), in.getVarint(), in.getVarint(), Tally.read(in))));
    }
}
