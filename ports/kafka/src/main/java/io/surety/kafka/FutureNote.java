package io.surety.kafka;

import java.util.Base64;
import java.util.BitSet;
import java.util.NavigableSet;
import java.util.TreeSet;
import java.util.regex.Pattern;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;

/**
 * The records past a committed offset that were refused as `future`, in that offset's metadata. Each is given by its
 * distance. If there are many, a distance may have a bitmap of those that follow it closely.
 */
final class FutureNote {
    /** So many fit however far apart they are, with those of several crashes, in the 4,096 characters that a broker allows. */
    static final int FEW = 100;
    /** Any number fit that lie within so many offsets. */
    static final int SPAN = 6_000;

    /** Over a longer gap, a distance is shorter than the bits. */
    private static final int CLOSE = 24;

    private static final String MARK = "future";
    private static final Pattern NOTE = Pattern.compile(MARK + "( \\d{1,18}(:[\\w-]{2,}+)?+)++");

    private FutureNote() {}

    static OffsetAndMetadata write(long committed, NavigableSet<Long> refused) {
        StringBuilder note = new StringBuilder(refused.isEmpty() ? "" : MARK);
        NavigableSet<Long> left = new TreeSet<>(refused);
        while (!left.isEmpty()) {
            long first = left.removeFirst();
            BitSet following = new BitSet();
            while (refused.size() > FEW && !left.isEmpty() && left.first() - first - following.length() <= CLOSE) {
                following.set((int) (left.removeFirst() - first - 1));
            }
            note.append(' ').append(first - committed);
            if (!following.isEmpty()) {
                note.append(':')
                        .append(Base64.getUrlEncoder().withoutPadding().encodeToString(following.toByteArray()));
            }
        }
        return new OffsetAndMetadata(committed, note.toString());
    }

    /** Empty if the metadata is anything else. */
    static NavigableSet<Long> read(OffsetAndMetadata committed) {
        NavigableSet<Long> refused = new TreeSet<>();
        if (NOTE.matcher(committed.metadata()).matches()) {
            for (String item : committed.metadata().substring(MARK.length() + 1).split(" ", -1)) {
                String[] parts = (item + ":").split(":", -1);
                long first = committed.offset() + Long.parseLong(parts[0]);
                refused.add(first);
                BitSet.valueOf(Base64.getUrlDecoder().decode(parts[1])).stream()
                        .forEach(bit -> refused.add(first + 1 + bit));
            }
        }
        return refused;
    }
}
