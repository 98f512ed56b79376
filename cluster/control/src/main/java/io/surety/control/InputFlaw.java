package io.surety.control;

import io.surety.control.catalog.Doubt;
import io.surety.mesh.Codec;
import io.surety.protocol.HashRange;
import io.surety.protocol.bytes.ByteReader;
import io.surety.protocol.bytes.ByteWriter;
import io.surety.protocol.bytes.MalformedBytesException;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * How some result that a task has read fell short, and the task's last slide whose window holds that result. Each header
 * lists those that still hold, so a new root need not look at a whole window's inputs again.
 *
 * @param task a user's, never an inner one
 */
public record InputFlaw(String task, Kind kind, long through) {
    static final Codec<List<InputFlaw>> LIST = new Codec<InputFlaw>(
                    (out, flaw) -> flaw.kind.write(out.putString(flaw.task)).putSigned(flaw.through),
                    in -> new InputFlaw(in.getString(), Kind.read(in), in.getSigned()))
            .list();

    /** What was wrong with it. */
    public sealed interface Kind {
        private ByteWriter write(ByteWriter out) {
            return switch (this) {
                case Approximate _ -> out.putByte(0);
                case Withheld(HashRange keys, double coverage) ->
                    keys.write(out.putByte(1)).putLong(Double.doubleToLongBits(coverage));
                case Failed(String cause) -> out.putByte(2).putString(cause);
                case Gap(long from, long to) -> out.putByte(3).putSigned(from).putSigned(to);
                case Global(String name, String json) ->
                    out.putByte(4).putString(name).putString(json);
                case Doubted(Doubt.Cause cause, String source, long from, long to) ->
                    out.putByte(5)
                            .putString(cause.name())
                            .putString(source)
                            .putSigned(from)
                            .putSigned(to);
            };
        }

        private static Kind read(ByteReader in) {
            return switch (in.getCount(5)) {
                case 0 -> new Approximate();
                case 1 -> new Withheld(HashRange.read(in), Double.longBitsToDouble(in.getLong()));
                case 2 -> new Failed(in.getString());
                case 3 -> new Gap(in.getSigned(), in.getSigned());
                case 4 -> new Global(in.getString(), in.getString());
                default -> new Doubted(causeNamed(in.getString()), in.getString(), in.getSigned(), in.getSigned());
            };
        }
    }

    /** It rests on a quantile that was not exact. No bound is known for what is made of it. */
    public record Approximate() implements Kind {}

    /**
     * It lacked rows.
     *
     * @param keys whole partitions of the reading task, with every row that those might have gone into
     */
    public record Withheld(HashRange keys, double coverage) implements Kind {}

    /** Its query failed. */
    public record Failed(String cause) implements Kind {}

    /** Its window overlaps the time that a restore gave up. */
    public record Gap(long from, long to) implements Kind {}

    /**
     * It has a {@link Doubt}, or the task's own result does.
     *
     * @param source the stream or table that it is about; empty if there is none
     */
    public record Doubted(Doubt.Cause cause, String source, long from, long to) implements Kind {}

    /** Its rows lack this global aggregate, which its reader shows. */
    public record Global(String name, String json) implements Kind {}

    public static Map<String, String> globalsIn(List<InputFlaw> flaws) {
        return ofKind(Global.class, flaws).collect(Collectors.toMap(Global::name, Global::json, (first, _) -> first));
    }

    public boolean degrades() {
        return kind instanceof Approximate || kind instanceof Withheld;
    }

    public static <K extends Kind> Stream<K> ofKind(Class<K> wanted, List<InputFlaw> flaws) {
        return flaws.stream().map(InputFlaw::kind).filter(wanted::isInstance).map(wanted::cast);
    }

    private static Doubt.Cause causeNamed(String name) {
        return Stream.of(Doubt.Cause.values())
                .filter(cause -> cause.name().equals(name))
                .findFirst()
                .orElseThrow(() -> new MalformedBytesException("a result's header has the unknown doubt " + name));
    }
}
