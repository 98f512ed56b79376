package io.surety.ingest.log;

import io.surety.ingest.Formats;
import io.surety.protocol.bytes.ByteReader;
import io.surety.protocol.bytes.ByteWriter;
import java.util.List;

/** What a lender has committed. It says nothing of a slide that it has closed, or whose limit it sees otherwise. */
public record LoanReply(int lender, List<Statement> statements) {
    private static final int FORMAT_VERSION = 1;

    /** The lender's readings in a slide, and all that it has given to each partition. */
    public record Statement(long slide, long saved, Tally given) {}

    public void write(ByteWriter out) {
        out.putByte(FORMAT_VERSION).putVarint(lender);
        Formats.writeList(
                out,
                statements,
                statement ->
                        statement.given.write(out.putSigned(statement.slide).putVarint(statement.saved)));
    }

    public static LoanReply read(ByteReader in) {
        Formats.requireVersion(in, FORMAT_VERSION, "a loan reply");
        return new LoanReply(
                in.getCount(Integer.MAX_VALUE),
                Formats.readList(in, _ -> new Statement(in.getSigned(), in.getVarint(), Tally.read(in))));
    }
}
